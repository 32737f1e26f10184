package replication

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"twindisk/internal/base/cpu"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/platform/transport"
)

// LaneCount is the number of a link's lanes, and so of the cores that can encrypt large payloads at once.
const LaneCount = 8

// A payload follows its header only if it is smaller than minLanePayload, and if less than maxInlineBacklog waits to be sent.
const minLanePayload, maxInlineBacklog = 64 << 10, 64 << 10

// sendDelay lets a busy node add the frames of further requests to a send.
const sendDelay = 20 * time.Microsecond

var errWrongDirection = errors.New("the primary has received a request, or the secondary a reply")

// Link carries the frames of all volumes during one session with the peer. Any goroutine may call its methods.
//
// Its main connection carries every header and the small payloads, with one send for all volumes that have
// frames. The other payloads take the lanes, so that no small request waits for them. Each connection has an
// executor of its own, and none ever waits for a volume:
//
//	link.go     queue a frame, and send the queued ones
//	receiver.go split the main connection's input into frames, and give each its buffer
//	lane.go     send or receive payloads
//	channel.go  pass the frames to their volume's executor
//
// A volume's buffer quota on the primary is its credit: the secondary accepts whatever that allows, so a volume
// with a slow device never stops the others. The secondary stops reading only while its buffer pool is empty.
type Link struct {
	executor  eventloop.Executor
	shared    *Shared
	onFailure func(error)
	lanes     []*lane
	// channels is replaced, under mutex, and never modified.
	channels atomic.Pointer[map[uint64]*channel]
	// isClosed is set under mutex.
	isClosed atomic.Bool

	// mutex also guards the queues of the lanes, whose order must be that of the headers.
	mutex cpu.SpinMutex
	// output holds the encoded frames that wait for executor.
	output          []byte
	isSendScheduled bool
	// latestLane has taken the latest payload.
	latestLane *lane

	// These belong to executor. stream is nil until Open.
	stream      transport.Stream
	spareOutput []byte
	receiver    receiver
	onSend      func()
}

// NewLink returns a link without connections. executors has one element for the main connection, and
// then one for each of up to LaneCount lanes. onFailure is called, on any of the node's executors, if the link fails before Close.
func NewLink(executors []eventloop.Executor, shared *Shared, onFailure func(error)) *Link {
	l := &Link{executor: executors[0], shared: shared, onFailure: onFailure}
	l.channels.Store(&map[uint64]*channel{})
	l.onSend = l.sendOutput
	l.receiver.initialize(l)
	for number := 1; number < len(executors); number++ {
		l.lanes = append(l.lanes, newLane(l, uint8(number), executors[number]))
	}
	l.latestLane = l.lanes[0]
	return l
}

// Open gives the link the connection with the given index in NewLink's executors. The primary opens all before it attaches a volume.
func (l *Link) Open(index int, connection transport.Connection) {
	executor, stream, onReady := l.executor, &l.stream, l.handleReady
	if index > 0 {
		lane := l.lanes[index-1]
		executor, stream, onReady = lane.executor, &lane.stream, lane.onTransfer
	}
	executor.Post(func() {
		if l.isClosed.Load() || *stream != nil {
			connection.Close()
		} else {
			*stream = connection.Open(executor, onReady)
		}
	})
}

// Close ends the link. Each volume is detached before any callback that is posted to it after the call.
func (l *Link) Close() { l.end(nil) }

// IsCorruption reports that a link has ended with err because its data changed on the way.
func IsCorruption(err error) bool {
	return errors.Is(err, wire.ErrDigest) || errors.Is(err, transport.ErrCorruptedRecord)
}

// end closes the link, and reports err unless that is nil or the link has ended already.
func (l *Link) end(err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed.Swap(true) {
		return
	}
	if IsCorruption(err) {
		l.shared.DigestFailures.Add(1)
	}
	if err != nil {
		l.onFailure(err)
	}
	l.executor.Post(l.closeStream)
	for _, lane := range l.lanes {
		lane.executor.Post(lane.closeStream)
	}
	channels := *l.channels.Load()
	for _, id := range slices.Sorted(maps.Keys(channels)) {
		channels[id].volume.Post(channels[id].detachVolume)
	}
}

func (l *Link) closeStream() {
	l.receiver.close()
	if l.stream != nil {
		l.stream.Close()
	}
}

// setChannel adds c for the volume with id, or removes the volume's channel if c is nil. It fails once the link has ended.
func (l *Link) setChannel(id uint64, c *channel) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed.Load() {
		return false
	}
	channels := maps.Clone(*l.channels.Load())
	if c == nil {
		delete(channels, id)
	} else {
		channels[id] = c
	}
	l.channels.Store(&channels)
	return true
}

// queueFrames copies frames to the output, except for the payloads that lanes borrow.
func (l *Link) queueFrames(frames []outgoingFrame) {
	l.mutex.Lock()
	if l.isClosed.Load() {
		l.mutex.Unlock()
		return
	}
	var wokenLanes laneSet
	for index := range frames {
		next := &frames[index]
		header, payload := &next.header, next.payload
		header.Lane, header.PayloadLength = 0, len(payload)
		if header.Type == wire.Write && (next.prefersLane || len(payload) >= minLanePayload || len(l.output) >= maxInlineBacklog) {
			next.call.lane = l.selectLane(len(payload))
			next.call.lane.queuePayload(payload)
			wokenLanes.scheduleLocked(next.call.lane)
			header.Lane, payload = next.call.lane.number, nil
		}
		l.output = wire.AppendFrame(l.output, header, next.sums, payload)
	}
	wasScheduled := l.isSendScheduled
	l.isSendScheduled = true
	l.mutex.Unlock()
	if wokenLanes != 0 {
		l.executor.Post(l.onSend) // The peer reads no payload before its header.
	} else if !wasScheduled {
		l.executor.PostDeferrable(sendDelay, l.onSend)
	}
	wokenLanes.post(l)
}

// selectLane fills one turn of the latest lane, and otherwise returns the first lane with the fewest bytes in flight.
func (l *Link) selectLane(byteCount int) *lane {
	if queued := l.latestLane.queuedBytes; queued > 0 && queued+byteCount <= laneTurnBytes {
		return l.latestLane
	}
	l.latestLane = l.lanes[0]
	for _, other := range l.lanes[1:] {
		if other.inFlightBytes.Load() < l.latestLane.inFlightBytes.Load() {
			l.latestLane = other
		}
	}
	return l.latestLane
}

func (l *Link) handleReady() {
	l.sendOutput()
	l.receiver.receiveFrames()
}

// sendOutput leaves the output of a congested stream for handleReady. Payloads then take the lanes, which bounds it.
func (l *Link) sendOutput() {
	if l.stream == nil || l.stream.IsCongested() {
		return
	}
	l.mutex.Lock()
	output := l.output
	l.output, l.isSendScheduled = l.spareOutput[:0], false
	l.mutex.Unlock()
	if len(output) > 0 {
		l.stream.Write(output)
		l.stream.Flush()
	}
	l.spareOutput = output
}

func newFrameError(header *wire.Header) error {
	return fmt.Errorf("unexpected frame for volume %x: type %d, request %d, position %#x, blocks %d to %d",
		header.VolumeID, header.Type, header.Sequence, header.Position, header.Blocks.First, header.Blocks.End())
}

func newDigestError(header *wire.Header) error {
	return fmt.Errorf("%w in the payload of request %d for volume %x", wire.ErrDigest, header.Sequence, header.VolumeID)
}
