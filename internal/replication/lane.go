package replication

import (
	"sync"
	"sync/atomic"

	"twindisk/internal/block"
	"twindisk/internal/eventloop"
	"twindisk/internal/fifo"
	"twindisk/internal/transport"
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
	incoming    fifo.Queue[*frame]
	isScheduled bool

	// These belong to executor. stream is nil until Link.Open.
	stream transport.Stream
	// receiving has receivedBytes of its payload, or is nil.
	receiving     *frame
	receivedBytes int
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

// queuePayload borrows payload. The caller holds the link's mutex, and posts onTransfer if the result is true.
func (l *lane) queuePayload(payload []byte) bool {
	l.outgoing.Push(payload)
	l.queuedBytes += len(payload)
	l.inFlightBytes.Add(int64(len(payload)))
	wasScheduled := l.isScheduled
	l.isScheduled = true
	return !wasScheduled
}

// expectPayload makes the lane fill the buffer of f, and then tell its channel, also if the link ends first.
func (l *lane) expectPayload(f *frame) {
	l.link.mutex.Lock()
	l.incoming.Push(f)
	l.link.mutex.Unlock()
	l.schedule()
}

func (l *lane) schedule() {
	l.link.mutex.Lock()
	wasScheduled := l.isScheduled
	l.isScheduled = true
	l.link.mutex.Unlock()
	if !wasScheduled {
		l.executor.Post(l.onTransfer)
	}
}

func (l *lane) transfer() {
	l.link.mutex.Lock()
	l.isScheduled = false
	l.link.mutex.Unlock()
	if l.link.isClosed.Load() {
		l.dropIncoming()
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
	}
}

func (l *lane) sendPayloads() error {
	l.borrowMutex.Lock()
	defer l.borrowMutex.Unlock()
	for sentBytes := 0; !l.stream.IsCongested(); {
		if sentBytes >= laneTurnBytes {
			l.scheduleIfBacklogged()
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

func (l *lane) scheduleIfBacklogged() {
	l.link.mutex.Lock()
	isBacklogged := l.outgoing.Len()+l.incoming.Len() > 0
	l.link.mutex.Unlock()
	if isBacklogged {
		l.schedule()
	}
}

// takeIncoming reports whether receiving is set.
func (l *lane) takeIncoming() bool {
	if l.receiving == nil {
		l.link.mutex.Lock()
		defer l.link.mutex.Unlock()
		if l.incoming.Len() > 0 {
			l.receiving, l.receivedBytes = l.incoming.Pop(), 0
		}
	}
	return l.receiving != nil
}

func (l *lane) receivePayloads() error {
	for turnBytes := 0; turnBytes < laneTurnBytes || l.receiving != nil; {
		if !l.takeIncoming() {
			return nil
		}
		f, start := l.receiving, l.receivedBytes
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
			l.receiving = nil
			f.channel.deliver(event{frame: f, isPayloadEnd: true, payload: payloadComplete})
		}
	}
	l.scheduleIfBacklogged()
	return nil
}

func (l *lane) dropIncoming() {
	for l.takeIncoming() {
		l.receiving.channel.deliver(event{frame: l.receiving, isPayloadEnd: true, payload: payloadLost})
		l.receiving = nil
	}
}

func (l *lane) closeStream() {
	l.dropIncoming()
	if l.stream != nil {
		l.stream.Close()
	}
}

// awaitBorrowed returns once the lane of a link that has ended reads no payload.
func (l *lane) awaitBorrowed() {
	l.borrowMutex.Lock()
	defer l.borrowMutex.Unlock()
}
