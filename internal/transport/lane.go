package transport

import (
	"net"
	"sync"

	"twindisk/internal/eventloop"
	"twindisk/internal/fifo"
	"twindisk/internal/socket"
)

const (
	// segmentSize is the most that one turn of a receiving lane decrypts.
	segmentSize = 128 << 10
	// maxQueuedSegments bounds how far a receiving lane reads ahead of its stream's owner.
	maxQueuedSegments = 3
)

var segmentPool = socket.SegmentPool{Size: segmentSize}

// lane is one end of an additional, unidirectional connection of a stream. Its cipher and
// its system calls run on a loop of its own. Any goroutine may call attach, and only the
// stream's owner may call the other methods that do not say otherwise.
type lane struct {
	loop *eventloop.Loop
	// notifyOwner reports input or a failure.
	notifyOwner func()
	onTransfer  func()
	// stream belongs to loop, and is nil until the connection is attached.
	stream byteStream

	// borrowMutex is held while loop reads one of the payloads. It precedes mutex.
	borrowMutex sync.Mutex
	mutex       sync.Mutex
	payloads    fifo.Queue[[]byte]
	segments    fifo.Queue[*socket.Segment]
	err         error

	isAttached, isScheduled bool
}

func newLane(owner *eventloop.Loop, notifyOwner func()) *lane {
	l := &lane{loop: owner.NewSibling(), notifyOwner: notifyOwner}
	l.onTransfer = l.transfer
	return l
}

// attach takes ownership of connection. A lane accepts only one, and none after close.
func (l *lane) attach(connection *tcpConnection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isAttached || l.err != nil {
		connection.Close()
		return
	}
	l.isAttached = true
	l.loop.Post(func() { l.stream = connection.openByteStream(l.loop, l.onTransfer) })
}

func (l *lane) getState() (isAttached bool, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.isAttached, l.err
}

// write queues payload on an attached lane, without copying it.
func (l *lane) write(payload []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.payloads.Push(payload)
	l.scheduleLocked()
}

// read has the contract of Stream.Read.
func (l *lane) read(buffer []byte) (int, error) {
	l.mutex.Lock()
	if l.segments.Len() == 0 {
		defer l.mutex.Unlock()
		return 0, l.err
	}
	head := l.segments.Peek()
	l.mutex.Unlock()

	count := copy(buffer, head.GetBytes())
	if head.Consume(count); head.IsEmpty() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.segments.Len() == maxQueuedSegments {
			l.scheduleLocked()
		}
		segmentPool.Put(l.segments.Pop())
	}
	return count, nil
}

// close discards the queued payloads, and waits until none of them is being read.
func (l *lane) close() {
	l.borrowMutex.Lock()
	defer l.borrowMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isAttached {
		l.loop.Post(func() { l.stream.Close() })
	}
	l.isAttached, l.err = false, net.ErrClosed
}

func (l *lane) scheduleLocked() {
	if !l.isScheduled {
		l.isScheduled = true
		l.loop.Post(l.onTransfer)
	}
}

// transfer runs on the lane's loop, and moves at most one payload and one segment. A
// sending lane reads too, because that is how a byteStream reports its failure.
func (l *lane) transfer() {
	l.sendPayload()
	l.receiveSegment()
}

func (l *lane) sendPayload() {
	l.borrowMutex.Lock()
	defer l.borrowMutex.Unlock()
	var payload []byte
	l.mutex.Lock()
	l.isScheduled = false
	if l.err == nil && l.payloads.Len() > 0 && !l.stream.IsCongested() {
		if payload = l.payloads.Pop(); l.payloads.Len() > 0 {
			l.scheduleLocked()
		}
	}
	l.mutex.Unlock()
	if len(payload) > 0 {
		l.stream.Write(payload)
	}
}

func (l *lane) receiveSegment() {
	l.mutex.Lock()
	canReceive := l.err == nil && l.segments.Len() < maxQueuedSegments
	l.mutex.Unlock()
	if !canReceive {
		return
	}
	next := segmentPool.Get()
	var err error
	for count := 1; count > 0 && !next.IsFull(); next.Commit(count) {
		count, err = l.stream.Read(next.GetSpace())
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil || !next.IsEmpty() && l.segments.Len() == 0 {
		l.notifyOwner()
	}
	if l.err == nil {
		l.err = err
	}
	if next.IsEmpty() {
		segmentPool.Put(next)
		return
	}
	if l.segments.Push(next); next.IsFull() {
		l.scheduleLocked()
	}
}
