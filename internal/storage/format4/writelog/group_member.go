package writelog

import (
	"slices"
	"sync"
	"sync/atomic"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

// groupMember connects one log to the group. A commit does not wait for the previous one.
type groupMember struct {
	group           *Group
	volumeID, logID uint64
	sharedTail
	// backgroundEnd is the offset up to which at least the group's first file durably holds the log. Any goroutine may read it.
	backgroundEnd atomic.Uint64
	// state and hasRecord belong to the group's executor. Until hasRecord, state is that of an earlier process.
	state     *groupState
	hasRecord bool

	// The other fields belong to the log's executor.
	log      *Log
	executor eventloop.Executor
	stall    *store.StallMeter
	// hasJoined means that the group reads the tail.
	hasJoined bool
	// committed is durable, started is being committed, and requested is what the next commit must reach.
	committed, started, requested Offset
	// payloads and release wait for the next commit, and release needs the entries before releaseEnd.
	payloads   []*Payload
	release    payloadRelease
	releaseEnd Offset
	// isStarting means that the next commit waits for the end of the turn, or for the log's files.
	isStarting   bool
	runningCount int

	free             []*groupCommit
	onStart          func()
	onFilesCommitted func(error)
}

// sharedTail lets the group read a log's new entries without a message.
type sharedTail struct {
	// end and mirroredEnd hold the latest results of GetEnd and GetCommittedByBoth.
	end, mirroredEnd atomic.Uint64
	// tailMutex guards tail, which is nil once the log is closed, and the headers of its pages except for their lengths.
	tailMutex sync.Mutex
	tail      []byte
}

// groupCommit is one request on its way to the group, whose executor owns it until finish. It is reused.
type groupCommit struct {
	member           *groupMember
	end              Offset
	payloads         []*Payload
	release          payloadRelease
	err              error
	stallToken       uint32
	onSubmit, onDone func()
}

func newGroupMember(log *Log, storage Storage) *groupMember {
	m := &groupMember{
		group: storage.Group, volumeID: storage.VolumeID, logID: log.layout.ID,
		log: log, executor: storage.Executor, stall: storage.Stall,
	}
	m.tail, m.onStart, m.onFilesCommitted = storage.Tail, m.start, m.handleFilesCommitted
	return m
}

func (m *groupMember) isBusy() bool { return m.isStarting || m.runningCount > 0 }

func (m *groupMember) publishEnd(end Offset) {
	m.end.Store(uint64(end))
	if m.hasJoined {
		m.group.requestTick()
	}
}

// publishMirroredEnd follows a commit of a file.
func (m *groupMember) publishMirroredEnd() {
	m.mirroredEnd.Store(uint64(m.log.GetCommittedByBoth()))
	if m.log.hasCommittedBoth() {
		m.join()
	}
}

// join lets the group read the tail. Both files must hold all entries of earlier processes, because the group then forgets those.
func (m *groupMember) join() {
	if m.hasJoined {
		return
	}
	g := m.group
	m.hasJoined = true
	m.mirroredEnd.Store(uint64(m.log.GetCommittedByBoth()))
	m.end.Store(uint64(m.log.GetEnd()))
	g.Post(func() {
		g.members = slices.DeleteFunc(g.members, func(other *groupMember) bool { return other.volumeID == m.volumeID })
		g.members, m.state = append(g.members, m), g.states.getOrCreate(m.volumeID)
		g.requestTick()
	})
}

func (m *groupMember) leave() {
	m.tailMutex.Lock()
	m.tail = nil
	m.tailMutex.Unlock()
	g := m.group
	g.Post(func() { g.members = slices.DeleteFunc(g.members, func(other *groupMember) bool { return other == m }) })
}

// hasNewEntries runs on the group's executor.
func (m *groupMember) hasNewEntries() bool {
	return !m.hasRecord || Offset(m.end.Load()) > max(m.state.mirroredEnd, m.state.getPagesEnd())
}

// appendRecord appends a record of the entries that the group lacks, if it may hold them. It runs on the group's executor.
func (m *groupMember) appendRecord(buffer []byte) []byte {
	m.tailMutex.Lock()
	defer m.tailMutex.Unlock()
	mirroredEnd := Offset(m.mirroredEnd.Load())
	end, start := Offset(m.end.Load()), getPageOffset(mirroredEnd.getPageIndex())
	if m.hasRecord {
		start = max(start, m.state.getPagesEnd())
	}
	firstIndex := start.getPageIndex()
	endIndex := max(firstIndex, min(end.getPageIndex()+1, mirroredEnd.getPageIndex()+m.group.pageLimit.Load()))
	if m.tail == nil || firstIndex == endIndex && mirroredEnd == m.state.mirroredEnd {
		return buffer
	}
	m.hasRecord = true
	buffer = appendPagesHeader(buffer, m.volumeID, m.logID, mirroredEnd, int(endIndex-firstIndex))
	for index := firstIndex; index < endIndex; index++ {
		p, length := getPage(m.tail, index%tailPageCount), headerSize+int(end%block.Size)
		if p.isClosed() {
			length = p.getLength()
		}
		buffer = appendRecordPage(buffer, p, headerSize+int(start%block.Size), length)
		start = getPageOffset(index + 1)
	}
	return buffer
}

// loadState returns the offset that both files had committed when the group last heard of the log, and copies of the pages from there on.
func (m *groupMember) loadState(t *task.Task) (mirroredEnd Offset, pages []page) {
	_ = t.Call(m.group.Scheduler, func(*task.Task) error {
		if state := m.group.states[m.volumeID]; state != nil && state.logID == m.logID {
			mirroredEnd = state.mirroredEnd
			for _, p := range state.pages {
				pages = append(pages, slices.Clone(p))
			}
		}
		return nil
	})
	return mirroredEnd, pages
}

func (m *groupMember) request(offset Offset) {
	m.requested = max(m.requested, offset)
	if !m.isStarting && (m.requested > m.started || len(m.payloads) > 0 || m.release.done != nil) {
		m.isStarting = true
		m.executor.Defer(m.onStart)
	}
}

func (m *groupMember) start() {
	l := m.log
	// The files must name this group before the log depends on it, or its loss would go unnoticed.
	if l.getLag() >= minGroupPageCount || !l.hasCommittedBoth() {
		l.Commit(l.GetEnd(), BothFiles, m.onFilesCommitted)
		return
	}
	l.Commit(getPageOffset(l.current.getIndex()), BothFiles, nil)
	m.send(l.GetEnd())
}

// handleFilesCommitted gives the group a lower bound, which exposes a rollback of both files.
func (m *groupMember) handleFilesCommitted(err error) {
	if err != nil {
		failed, failedStart := groupCommit{payloads: m.payloads, release: m.release}, m.started
		m.isStarting, m.requested, m.payloads, m.release = false, m.started, nil, payloadRelease{}
		m.log.finishWaiters(err, func(w waiter) bool { return w.redundancy == Grouped && w.offset > failedStart })
		failed.finishPayloads(err)
		return
	}
	m.send(m.log.GetCommittedByBoth())
	m.request(0)
}

// send commits the log up to end, which the group's pages can reach.
func (m *groupMember) send(end Offset) {
	m.join()
	c := m.getFreeCommit()
	c.end, c.stallToken = end, m.stall.Begin()
	count := 0
	for count < len(m.payloads) && m.payloads[count].entryEnd <= end {
		count++
	}
	c.payloads, c.release = append(c.payloads[:0], m.payloads[:count]...), payloadRelease{}
	m.payloads = slices.Delete(m.payloads, 0, count)
	if m.releaseEnd <= end {
		c.release, m.release = m.release, payloadRelease{}
	}
	m.started, m.isStarting, m.runningCount = end, false, m.runningCount+1
	m.group.Post(c.onSubmit)
}

func (m *groupMember) getFreeCommit() *groupCommit {
	if last := len(m.free) - 1; last >= 0 {
		c := m.free[last]
		m.free = m.free[:last]
		return c
	}
	c := &groupCommit{member: m}
	c.onSubmit, c.onDone = func() { m.group.submit(c) }, c.handleDone
	return c
}

// finish runs on the group's executor.
func (c *groupCommit) finish(err error) {
	c.err = err
	c.member.executor.Post(c.onDone)
}

func (c *groupCommit) handleDone() {
	m, end, err := c.member, c.end, c.err
	m.stall.End(c.stallToken)
	m.runningCount--
	if err == nil {
		m.committed, m.started = max(m.committed, end), max(m.started, end)
	} else if m.started == end {
		m.started = m.committed
		if !m.isStarting {
			m.requested = m.committed
		}
	}
	m.log.finishWaiters(err, func(w waiter) bool { return w.redundancy == Grouped && w.offset <= end })
	c.finishPayloads(err)
	m.free = append(m.free, c)
}

func (c *groupCommit) finishPayloads(err error) {
	for _, p := range c.payloads {
		if err == nil && !p.isAdmitted {
			p.OnDone(ErrNoPayloadRoom)
		} else {
			p.OnDone(err)
		}
	}
	if c.release.done != nil {
		c.release.done(err)
	}
}
