package replication

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"twindisk/internal/checksum"
	"twindisk/internal/eventloop"
	"twindisk/internal/fifo"
	"twindisk/internal/transport"
	"twindisk/internal/wire"
)

// turnBudget bounds the bytes that one turn of the loop sends, and those that it
// receives, so that a saturated volume delays neither replies nor other volumes for long.
const turnBudget = 256 << 10

// minBulkPayload is the size from which a payload waits for the turn's budget. Smaller ones pass other volumes' backlogs.
const minBulkPayload = 32 << 10

// A payload of minLanePayload takes a lane if a core is waiting for work, which then encrypts it beside the shard's copies and
// disk writes. Any bulk payload does so while its volume has minLaneBacklog bytes in flight and dominates the node's traffic.
// Otherwise the change of cores would only add latency. journal/large-writes.md has the measurements.
const minLanePayload, minLaneBacklog = 64 << 10, 512 << 10

// Link carries the frames of one shard's volumes during one connection to the peer. Only the shard's executor may use it.
//
// A volume's buffer quota on the primary is its credit: the secondary accepts whatever that allows, so a volume with a slow
// device never stops the others. The secondary stops reading only for what the node as a whole lacks: buffers, or room in a log.
type Link struct {
	executor  eventloop.Executor
	shared    *Shared
	onFailure func(error)
	onYield   func()
	// stream is nil until Open.
	stream   transport.Stream
	isClosed bool
	channels map[uint64]*channel

	// backlogged holds the channels with a backlog, which send one frame each in turn.
	backlogged fifo.Queue[*channel]
	// sentBytes and receivedBytes count towards turnBudget.
	sentBytes, receivedBytes int
	output                   [wire.HeaderSize + 4*wire.MaxBlockCount]byte

	input  [wire.HeaderSize]byte
	header wire.Header
	// missing is the rest of the part of a frame that is being received from lane. onPart follows it, or is nil for a header.
	missing  []byte
	lane     uint8
	onPart   func() error
	isPaused bool
}

// channel is one volume's part of a Link.
type channel struct {
	*Link
	volume *Volume
	// onHeader follows each header. Unless it calls expect or pause, the next header follows.
	onHeader func(*wire.Header) error
	// backlog holds the requests that wait for the stream. Their payloads stay in the pool, which bounds them.
	backlog fifo.Queue[frame]
}

type frame struct {
	header  wire.Header
	sums    []checksum.Sum
	payload []byte
}

// NewLink returns a link that volumes of executor may attach to. onFailure is called if it fails before Close.
func NewLink(executor eventloop.Executor, shared *Shared, onFailure func(error)) *Link {
	l := &Link{executor: executor, shared: shared, onFailure: onFailure, channels: map[uint64]*channel{}}
	l.missing, l.onYield = l.input[:], l.handleReady
	return l
}

// Open gives the link its connection. The primary calls it before it attaches a volume.
func (l *Link) Open(connection transport.Connection) {
	if l.isClosed || l.stream != nil {
		connection.Close()
		return
	}
	l.stream = connection.Open(l.executor, l.onYield)
}

// Close ends the link, and detaches its volumes.
func (l *Link) Close() {
	if l.isClosed {
		return
	}
	if l.isClosed = true; l.stream != nil {
		l.stream.Close()
	}
	for _, id := range slices.Sorted(maps.Keys(l.channels)) {
		if c := l.channels[id]; c != nil {
			c.volume.Detach()
		}
	}
}

func (l *Link) failWith(err error) {
	if l.isClosed {
		return
	}
	if errors.Is(err, wire.ErrDigest) {
		l.shared.DigestFailures.Add(1)
	}
	l.onFailure(err)
	l.Close()
}

func (l *Link) openChannel(v *Volume) *channel {
	l.channels[v.id] = &channel{Link: l, volume: v}
	return l.channels[v.id]
}

func (c *channel) isDetached() bool { return c.volume.link != c }

// close makes the link skip the volume's frames, as after its deletion. It cannot while it receives one, or while a lane may hold a payload.
func (c *channel) close(hasWrites bool) {
	delete(c.channels, c.volume.id)
	c.backlog = fifo.Queue[frame]{}
	isReceiving := (c.onPart != nil || c.isPaused) && c.header.VolumeID == c.volume.id
	if isReceiving || hasWrites {
		c.failWith(fmt.Errorf("volume %s was detached during a transfer", c.volume.name))
	}
}

// fail ends the whole link, since the nodes repair a link only by connecting again.
func (c *channel) fail(err error) {
	if !c.isDetached() {
		c.failWith(fmt.Errorf("volume %s: %w", c.volume.name, err))
	}
}

// sendRequest sends a frame of the primary, whose sums and payload stay valid until its reply.
func (c *channel) sendRequest(header *wire.Header, sums []checksum.Sum, payload []byte) {
	mustWait := len(payload) > 0 && c.stream.IsCongested() || len(payload) >= minBulkPayload && (c.backlogged.Len() > 0 || !c.canSend())
	if c.backlog.Len() == 0 && !mustWait {
		c.write(header, sums, payload)
		return
	}
	if c.backlog.Len() == 0 {
		c.backlogged.Push(c)
	}
	c.backlog.Push(frame{*header, sums, payload})
}

// sendReply sends a frame of the secondary, and copies its payload.
func (c *channel) sendReply(header wire.Header, payload []byte) {
	if !c.isDetached() {
		c.write(&header, nil, payload)
	}
}

func (c *channel) write(header *wire.Header, sums []checksum.Sum, payload []byte) {
	if c.isClosed {
		return
	}
	output := wire.AppendSums(c.output[:wire.HeaderSize], sums)
	header.VolumeID, header.Lane, header.PayloadLength = c.volume.id, 0, len(payload)
	if len(sums) > 0 {
		header.PayloadDigest = wire.Digest(output[wire.HeaderSize:])
	} else {
		header.PayloadDigest = wire.Digest(payload)
	}
	if header.Type == wire.Write && len(payload) >= minBulkPayload &&
		(len(payload) >= minLanePayload && c.stream.HasSpareCore() || c.volume.account.IsDominant(minLaneBacklog)) {
		header.Lane = uint8(c.stream.SelectLane())
	}
	header.Encode((*[wire.HeaderSize]byte)(output))
	c.stream.Write(output)
	if header.Lane != 0 {
		c.stream.WriteLane(int(header.Lane), payload)
		return
	}
	if len(payload) > 0 {
		c.stream.Write(payload)
	}
	if c.sentBytes += len(payload); c.sentBytes >= turnBudget && c.sentBytes-len(payload) < turnBudget {
		c.executor.Post(c.onYield)
	}
}

func (l *Link) canSend() bool { return l.sentBytes < turnBudget && !l.stream.IsCongested() }

func (l *Link) handleReady() {
	l.sentBytes = 0
	for !l.isClosed && l.backlogged.Len() > 0 && l.canSend() {
		c := l.backlogged.Pop()
		if c.backlog.Len() == 0 {
			continue
		}
		next := c.backlog.Pop()
		if c.write(&next.header, next.sums, next.payload); c.backlog.Len() > 0 {
			l.backlogged.Push(c)
		}
	}
	l.receive()
}

// expect makes the next bytes of lane fill buffer, and then calls onPart.
func (l *Link) expect(buffer []byte, lane uint8, onPart func() error) {
	l.missing, l.lane, l.onPart = buffer, lane, onPart
}

// pause stops receiving until resume.
func (l *Link) pause() { l.isPaused = true }

// resume continues with step, which acts as an onPart.
func (l *Link) resume(step func() error) {
	l.isPaused = false
	l.expect(nil, 0, step)
	l.receive()
}

// receive processes input until there is none, or until the link is paused.
func (l *Link) receive() {
	for l.receivedBytes = 0; !l.isClosed && !l.isPaused; {
		var err error
		if len(l.missing) == 0 {
			err = l.handlePart()
		} else if l.receivedBytes >= turnBudget && l.onPart == nil {
			l.executor.Post(l.onYield)
			return
		} else if count, readErr := l.readMissing(); count > 0 || readErr != nil {
			l.missing, l.receivedBytes, err = l.missing[count:], l.receivedBytes+count, readErr
		} else {
			return
		}
		if err != nil {
			l.failWith(err)
		}
	}
}

func (l *Link) readMissing() (int, error) {
	if l.lane != 0 {
		return l.stream.ReadLane(int(l.lane), l.missing)
	}
	return l.stream.Read(l.missing)
}

func (l *Link) handlePart() error {
	onPart := l.onPart
	if l.expect(l.input[:], 0, nil); onPart != nil {
		return onPart()
	}
	if err := l.header.Decode(&l.input); err != nil {
		return err
	}
	l.shared.LinkFrames.Record()
	if c := l.channels[l.header.VolumeID]; c != nil {
		return c.onHeader(&l.header)
	}
	// Only a deletion detaches a single volume, and the primary does that first.
	if l.header.Type < wire.Received {
		return newFrameError(&l.header)
	}
	l.expect(make([]byte, l.header.PayloadLength), 0, func() error { return nil })
	return nil
}

func newFrameError(header *wire.Header) error {
	return fmt.Errorf("unexpected frame for volume %x: type %d, request %d, position %#x, blocks %d to %d",
		header.VolumeID, header.Type, header.Sequence, header.Position, header.Blocks.First, header.Blocks.End())
}

func newDigestError(header *wire.Header) error {
	return fmt.Errorf("%w in the payload of request %d for volume %x", wire.ErrDigest, header.Sequence, header.VolumeID)
}
