package replication

import (
	"errors"
	"fmt"

	"twindisk/internal/checksum"
	"twindisk/internal/fifo"
	"twindisk/internal/transport"
	"twindisk/internal/wire"
)

// turnBudget bounds the bytes that one turn of the loop sends, and those that it
// receives, so that a saturated volume delays neither replies nor other volumes for long.
const turnBudget = 128 << 10

// A payload of at least minLanePayload takes a lane while its volume has minLaneBacklog bytes in
// flight and dominates the node's traffic. That spreads one volume over several cores. Otherwise the
// change of cores would only add latency and cache misses. journal/large-writes.md has the measurements.
const minLanePayload, minLaneBacklog = 32 << 10, 512 << 10

// link carries one volume's frames. Flow control is TCP's own: the secondary stops
// reading while the volume has no free buffer, which delays no other volume.
type link struct {
	volume    *Volume
	stream    transport.Stream
	onFailure func(error)
	onYield   func()

	// backlog holds the requests that wait for the stream's congestion to end. Their
	// payloads stay in the pool, which bounds them.
	backlog fifo.Queue[frame]
	// sentBytes and receivedBytes count towards turnBudget.
	sentBytes, receivedBytes int
	output                   [wire.HeaderSize + 4*wire.MaxBlockCount]byte

	input  [wire.HeaderSize]byte
	header wire.Header
	// onHeader follows each header. Unless it calls expect or pause, the next header follows.
	onHeader func(*wire.Header) error
	// missing is the rest of the part of a frame that is being received from lane. onPart follows it, or is nil for a header.
	missing  []byte
	lane     uint8
	onPart   func() error
	isPaused bool
}

type frame struct {
	header  wire.Header
	sums    []checksum.Sum
	payload []byte
}

func (v *Volume) openLink(connection transport.Connection, onFailure func(error)) *link {
	l := &link{volume: v, onFailure: onFailure}
	l.missing, l.onYield = l.input[:], l.handleReady
	l.stream = connection.Open(v.Executor, l.onYield)
	return l
}

func (l *link) isClosed() bool { return l.volume.link != l }

func (l *link) fail(err error) {
	if l.isClosed() {
		return
	}
	if errors.Is(err, wire.ErrDigest) {
		l.volume.shared.DigestFailures.Add(1)
	}
	l.onFailure(fmt.Errorf("volume %s: %w", l.volume.name, err))
	l.volume.Detach()
}

// sendRequest sends a frame of the primary, whose sums and payload stay valid until its reply.
func (l *link) sendRequest(header *wire.Header, sums []checksum.Sum, payload []byte) {
	if l.backlog.Len() > 0 || len(payload) > 0 && !l.canSend() {
		l.backlog.Push(frame{*header, sums, payload})
	} else {
		l.write(header, sums, payload)
	}
}

// sendReply sends a frame of the secondary, and copies its payload.
func (l *link) sendReply(header wire.Header, payload []byte) {
	if !l.isClosed() {
		l.write(&header, nil, payload)
	}
}

func (l *link) write(header *wire.Header, sums []checksum.Sum, payload []byte) {
	output := wire.AppendSums(l.output[:wire.HeaderSize], sums)
	header.Lane, header.PayloadLength = 0, len(payload)
	if len(sums) > 0 {
		header.PayloadDigest = wire.Digest(output[wire.HeaderSize:])
	} else {
		header.PayloadDigest = wire.Digest(payload)
	}
	if header.Type == wire.Write && len(payload) >= minLanePayload && l.volume.account.IsDominant(minLaneBacklog) {
		header.Lane = uint8(l.stream.SelectLane())
	}
	header.Encode((*[wire.HeaderSize]byte)(output), l.volume.id)
	l.stream.Write(output)
	if header.Lane != 0 {
		l.stream.WriteLane(int(header.Lane), payload)
		return
	}
	if len(payload) > 0 {
		l.stream.Write(payload)
	}
	if l.sentBytes += len(payload); l.sentBytes >= turnBudget && l.sentBytes-len(payload) < turnBudget {
		l.volume.Post(l.onYield)
	}
}

func (l *link) canSend() bool { return l.sentBytes < turnBudget && !l.stream.IsCongested() }

func (l *link) handleReady() {
	l.sentBytes = 0
	for !l.isClosed() && l.backlog.Len() > 0 && l.canSend() {
		next := l.backlog.Pop()
		l.write(&next.header, next.sums, next.payload)
	}
	l.receive()
}

// expect makes the next bytes of lane fill buffer, and then calls onPart.
func (l *link) expect(buffer []byte, lane uint8, onPart func() error) {
	l.missing, l.lane, l.onPart = buffer, lane, onPart
}

// pause stops receiving until resume.
func (l *link) pause() { l.isPaused = true }

// resume continues with step, which acts as an onPart.
func (l *link) resume(step func() error) {
	l.isPaused = false
	l.expect(nil, 0, step)
	l.receive()
}

// receive processes input until there is none, or until the link is paused.
func (l *link) receive() {
	for l.receivedBytes = 0; !l.isClosed() && !l.isPaused; {
		var err error
		if len(l.missing) == 0 {
			err = l.handlePart()
		} else if l.receivedBytes >= turnBudget && l.onPart == nil {
			l.volume.Post(l.onYield)
			return
		} else if count, readErr := l.readMissing(); count > 0 || readErr != nil {
			l.missing, l.receivedBytes, err = l.missing[count:], l.receivedBytes+count, readErr
		} else {
			return
		}
		if err != nil {
			l.fail(err)
		}
	}
}

func (l *link) readMissing() (int, error) {
	if l.lane != 0 {
		return l.stream.ReadLane(int(l.lane), l.missing)
	}
	return l.stream.Read(l.missing)
}

func (l *link) handlePart() error {
	onPart := l.onPart
	if l.expect(l.input[:], 0, nil); onPart != nil {
		return onPart()
	}
	if err := l.header.Decode(&l.input, l.volume.id); err != nil {
		return err
	}
	l.volume.shared.LinkFrames.Record()
	return l.onHeader(&l.header)
}

func newFrameError(header *wire.Header) error {
	return fmt.Errorf("unexpected frame: type %d, request %d, position %#x, blocks %d to %d", header.Type, header.Sequence, header.Position, header.Blocks.First, header.Blocks.End())
}

func newDigestError(header *wire.Header) error {
	return fmt.Errorf("%w in the payload of request %d", wire.ErrDigest, header.Sequence)
}
