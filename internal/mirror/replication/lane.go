package replication

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/fifo"
	"twindisk/internal/platform/transport"
)

// laneTurnBytes is the amount after which a lane yields its executor.
const laneTurnBytes = block.MaxChunkSize

// lane is a connection that carries only payloads, from the primary to the secondary, in the order of their headers.
type lane struct {
	link     *Link
	number   uint8
	executor eventloop.Executor
	// inFlightBytes counts the payloads that the primary has queued, until their Done.
	inFlightBytes atomic.Int64
	// borrowMutex is held while executor reads a volume's payload.
	borrowMutex sync.Mutex

	// The link's mutex guards these. outgoing holds queuedBytes.
	outgoing    fifo.Queue[[]byte]
	queuedBytes int
	incoming    []*frame
	isScheduled bool

	// These belong to executor. stream is nil until Link.Open.
	stream transport.Stream
	// receiving holds the frames that were incoming. The first one has receivedBytes of its payload.
	receiving     fifo.Queue[*frame]
	receivedBytes int
	delivery      delivery
	// probe is for a read that only detects the end of the stream.
	probe      [1]byte
	isSender   bool
	onTransfer func()
}

func newLane(link *Link, number uint8, executor eventloop.Executor) *lane {
	l := &lane{link: link, number: number, executor: executor}
	l.onTransfer = l.transfer
	return l
}

// laneSet holds the lanes whose turns must be posted once the link's mutex is released, as one bit for each.
type laneSet uint32

// scheduleLocked adds l, unless its turn is posted already. The caller holds the link's mutex.
func (s *laneSet) scheduleLocked(l *lane) {
	if !l.isScheduled {
		l.isScheduled = true
		*s |= 1 << (l.number - 1)
	}
}

func (s laneSet) post(link *Link) {
	for ; s != 0; s &= s - 1 {
		l := link.lanes[bits.TrailingZeros32(uint32(s))]
		l.executor.Post(l.onTransfer)
	}
}

// queuePayload borrows payload. The caller holds the link's mutex.
func (l *lane) queuePayload(payload []byte) {
	l.outgoing.Push(payload)
	l.queuedBytes += len(payload)
	l.inFlightBytes.Add(int64(len(payload)))
}

// expectPayloads makes the lanes fill the buffers of frames, and then tell their channels, also if the link ends first.
func (l *Link) expectPayloads(frames []*frame) {
	var wokenLanes laneSet
	l.mutex.Lock()
	for _, f := range frames {
		lane := l.lanes[f.header.Lane-1]
		lane.incoming = append(lane.incoming, f)
		wokenLanes.scheduleLocked(lane)
	}
	l.mutex.Unlock()
	wokenLanes.post(l)
}

func (l *lane) transfer() {
	l.link.mutex.Lock()
	l.receiving.PushAll(l.incoming)
	l.incoming, l.isScheduled = l.incoming[:0], false
	l.link.mutex.Unlock()
	defer l.delivery.flush()
	if l.link.isClosed.Load() {
		for l.receiving.Len() > 0 {
			l.endPayload(payloadLost)
		}
		return
	}
	if l.stream == nil {
		return
	}
	err := l.sendPayloads()
	if err == nil {
		err = l.receivePayloads()
	}
	if err != nil {
		l.link.end(err)
	} else if l.receiving.Len() > 0 || l.inFlightBytes.Load() > 0 {
		l.executor.ExpectInput()
	}
}

func (l *lane) sendPayloads() error {
	l.borrowMutex.Lock()
	defer l.borrowMutex.Unlock()
	for sentBytes := 0; !l.stream.IsCongested(); {
		if sentBytes >= laneTurnBytes {
			l.yield()
			break
		}
		payload := l.takeOutgoing()
		if payload == nil {
			break
		}
		l.executor.AnnounceWork(len(payload))
		l.stream.Write(payload)
		sentBytes, l.isSender = sentBytes+len(payload), true
	}
	if !l.isSender {
		return nil
	}
	_, err := l.stream.Read(l.probe[:]) // A stream reports its failure only to a reader.
	return err
}

// takeOutgoing returns nil if no payload is queued, or once the link has ended, after which the volumes reuse them.
func (l *lane) takeOutgoing() []byte {
	l.link.mutex.Lock()
	defer l.link.mutex.Unlock()
	if l.outgoing.Len() == 0 || l.link.isClosed.Load() {
		return nil
	}
	l.queuedBytes -= len(l.outgoing.Peek())
	return l.outgoing.Pop()
}

func (l *lane) receivePayloads() error {
	for turnBytes := 0; l.receiving.Len() > 0; {
		if turnBytes >= laneTurnBytes {
			l.yield()
			return nil
		}
		f, start := l.receiving.Peek(), l.receivedBytes
		count, err := l.stream.Read(f.getPayload()[start:])
		if count == 0 {
			return err
		}
		l.executor.AnnounceWork(count)
		l.link.shared.LinkFrames.Record()
		turnBytes, l.receivedBytes = turnBytes+count, start+count
		if err := f.checkPayload(start/block.Size, l.receivedBytes/block.Size); err != nil {
			return err
		}
		if l.receivedBytes == f.header.PayloadLength {
			l.endPayload(payloadComplete)
		}
	}
	return nil
}

// yield continues in a later turn, if any payload is left.
func (l *lane) yield() {
	var woken laneSet
	l.link.mutex.Lock()
	if l.outgoing.Len()+l.receiving.Len() > 0 {
		woken.scheduleLocked(l)
	}
	l.link.mutex.Unlock()
	woken.post(l.link)
}

func (l *lane) endPayload(state payloadState) {
	f := l.receiving.Pop()
	l.receivedBytes = 0
	l.delivery.add(f.channel, event{frame: f, isPayloadEnd: true, payload: state})
}

func (l *lane) closeStream() {
	l.transfer()
	if l.stream != nil {
		l.stream.Close()
	}
}

// awaitBorrowed returns once the lane of a link that has ended reads no payload.
func (l *lane) awaitBorrowed() {
	l.borrowMutex.Lock()
	defer l.borrowMutex.Unlock()
}
