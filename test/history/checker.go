// Package history checks twindisk's promises from the outside. Guests record what they
// submit and receive, and a Checker holds that record against every read and against the
// raw images. It shares no code with the product's data path or its verify.
//
// Each sector is a register. A write supersedes the writes that ended before it was
// submitted, from the moment that it is acknowledged. A failed write supersedes nothing,
// and may or may not have taken effect before it ended. A superseded version is forgotten
// once its successor is durable, so memory depends on the number of sectors written and
// not on the length of the run.
package history

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"twindisk/internal/tools/guest/client"
)

// Tick is a position in one volume's total order of events. 0 means "never".
type Tick uint64

// Session is one attachment of a guest to one node.
type Session struct {
	node     string
	openedAt Tick
	// firstServedAt is when a read or write first succeeded.
	firstServedAt Tick
	// fencedAt is when the other node proved to have a later tenure as primary.
	fencedAt  Tick
	lastFlush Tick
	closed    bool
}

// Request describes an operation. Offset and Length are multiples of SectorSize.
type Request struct {
	Op             client.Op
	Offset, Length int64
	FUA            bool
	// Mutated declares that the guest changes the payload's markers in flight.
	Mutated bool
}

func (r Request) isZeroing() bool { return r.Op == client.OpDiscard || r.Op == client.OpWriteZeroes }
func (r Request) isUpdate() bool  { return r.Op == client.OpWrite || r.isZeroing() }

// Operation is a submitted Request.
type Operation struct {
	Request
	session                  *Session
	submittedAt, completedAt Tick
	acknowledged             bool
	// candidates holds, for each sector of a read, its versions at submission.
	candidates [][]*version
}

func (o *Operation) String() string {
	return fmt.Sprintf("%s %d (node %s, session %d, completed at %d, acknowledged %t)",
		o.Op, o.submittedAt, o.session.node, o.session.openedAt, o.completedAt, o.acknowledged)
}

// hasEndedBefore reports that the operation cannot take effect after tick.
func (o *Operation) hasEndedBefore(tick Tick) bool {
	return o.completedAt != 0 && o.completedAt < tick || o.session.fencedAt != 0 && o.session.fencedAt < tick
}

func (o *Operation) isAcknowledgedBefore(tick Tick) bool {
	return o.acknowledged && o.completedAt < tick
}

// Counts summarizes the operations of a volume.
type Counts struct {
	Writes   int64 `json:"acknowledged_writes"`
	Reads    int64 `json:"checked_reads"`
	Flushes  int64 `json:"acknowledged_flushes"`
	Failures int64 `json:"failed_requests"`
	// FencedRequests were submitted to a node after its peer had taken over.
	FencedRequests int64 `json:"fenced_requests"`
}

// Add adds other to c.
func (c *Counts) Add(other Counts) {
	c.Writes += other.Writes
	c.Reads += other.Reads
	c.Flushes += other.Flushes
	c.Failures += other.Failures
	c.FencedRequests += other.FencedRequests
}

// Checker holds the record of one volume, which must initially be all zeros. It is safe
// for concurrent use.
type Checker struct {
	volume  string
	codec   codec
	log     *LogWriter
	getTime func() int64

	mutex sync.Mutex
	clock Tick
	// time is the Unix time of the latest event, in microseconds.
	time     int64
	blocks   map[int64]*[sectorsPerBlock]sectorState
	sessions []*Session
	// unflushed holds the acknowledged updates that a flush can still cover.
	unflushed []*Operation
	// retention is nil outside Retain and Release.
	retention *retention
	// lastAcknowledged is the latest submission of an acknowledged update.
	lastAcknowledged Tick
	counts           Counts
	violations       []Violation
}

// NewChecker returns the checker of volume. It appends every event to log, unless that is nil.
func NewChecker(volume string, log *LogWriter) *Checker {
	return &Checker{
		volume: volume, codec: newCodec(volume), log: log, clock: initialWrite.completedAt,
		getTime: func() int64 { return time.Now().UnixMicro() },
		blocks:  map[int64]*[sectorsPerBlock]sectorState{},
	}
}

// recordEvent advances the clock, and returns the event's tick.
func (c *Checker) recordEvent(event Event) Tick {
	c.clock++
	c.time = c.getTime()
	if c.log != nil {
		event.Tick, event.Time = c.clock, c.time
		c.log.appendEvent(event)
	}
	return c.clock
}

// OpenSession records a new attachment to node "a" or "b". Call it once connected.
func (c *Checker) OpenSession(node string) *Session {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	session := &Session{node: node, openedAt: c.recordEvent(Event{Kind: OpenEvent, Node: node})}
	c.sessions = append(c.sessions, session)
	return session
}

// CloseSession records the end of a session whose operations have all completed.
func (c *Checker) CloseSession(session *Session) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordEvent(Event{Kind: CloseEvent, Subject: session.openedAt})
	session.closed = true
	c.sessions = slices.DeleteFunc(c.sessions, func(open *Session) bool { return open == session })
}

// IsFenced reports that the other node has taken over since session was first served.
func (c *Checker) IsFenced(session *Session) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return session.fencedAt != 0
}

// GetTick returns the tick of the latest event.
func (c *Checker) GetTick() Tick {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.clock
}

// HasAcknowledgedSince reports that an update submitted after tick has been acknowledged.
func (c *Checker) HasAcknowledgedSince(tick Tick) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lastAcknowledged > tick
}

// GetCounts returns the counts so far.
func (c *Checker) GetCounts() Counts {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.counts
}

// Submit records request before it is sent, and fills payload for a write. The requests of
// one session must be sent in the order of these calls.
func (c *Checker) Submit(session *Session, request Request, payload []byte) *Operation {
	operation, content := c.recordSubmission(session, request)
	if request.Op == client.OpWrite {
		for offset := 0; offset < len(payload); offset += SectorSize {
			c.codec.encodeSector(payload[offset:], (request.Offset+int64(offset))/SectorSize, content)
		}
	}
	return operation
}

func (c *Checker) recordSubmission(session *Session, request Request) (*Operation, Content) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	tick := c.recordEvent(Event{Kind: SubmitEvent, Subject: session.openedAt, Request: request})
	operation := &Operation{Request: request, session: session, submittedAt: tick}
	content := Content{Write: tick, Barrier: session.lastFlush}
	if request.Mutated {
		content.Flags |= flagMutated
	}
	if session.fencedAt != 0 {
		content.Flags |= flagFenced
		c.counts.FencedRequests++
	}
	switch {
	case request.Op == client.OpFlush:
		session.lastFlush = tick
	case request.Op == client.OpRead:
		c.saveCandidates(operation)
	case session.fencedAt == 0:
		c.addVersions(operation)
	}
	return operation, content
}

// Complete records the result of operation after it arrived. For a read that succeeded,
// payload holds the data.
func (c *Checker) Complete(operation *Operation, succeeded bool, payload []byte) {
	var contents []Content
	if succeeded && operation.Op == client.OpRead {
		contents = make([]Content, len(payload)/SectorSize)
		for index := range contents {
			contents[index] = c.codec.decodeSector(payload[index*SectorSize:], operation.Offset/SectorSize+int64(index))
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	operation.completedAt = c.recordEvent(Event{Kind: CompleteEvent, Subject: operation.submittedAt, Succeeded: succeeded})
	operation.acknowledged = succeeded
	switch {
	case !succeeded:
		c.counts.Failures++
		return
	case operation.Op == client.OpFlush:
		c.counts.Flushes++
		c.applyFlush(operation)
		return
	case operation.Op == client.OpRead:
		c.counts.Reads++
		c.checkRead(operation, contents)
	default:
		c.counts.Writes++
		c.lastAcknowledged = max(c.lastAcknowledged, operation.submittedAt)
		c.checkSingleWriter(operation)
		c.supersedeVersions(operation)
	}
	if operation.session.firstServedAt == 0 {
		operation.session.firstServedAt = c.clock
	}
}

// checkSingleWriter relies on an attachment belonging to one tenure as primary. Once the
// other node has acknowledged an update that was submitted after a session was served,
// that session's tenure is over.
func (c *Checker) checkSingleWriter(update *Operation) {
	if fencedAt := update.session.fencedAt; fencedAt != 0 && fencedAt < update.submittedAt {
		c.addViolation(TwoWriters, "%v was submitted after the other node acknowledged a write at %d", update, fencedAt)
	}
	for _, other := range c.sessions {
		if other.node != update.session.node && other.fencedAt == 0 && other.firstServedAt != 0 && other.firstServedAt < update.submittedAt {
			other.fencedAt = c.clock
		}
	}
}

func (c *Checker) reportProtocolError(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addViolation(ProtocolError, "%v", err)
}
