package replication

import (
	"errors"
	"fmt"

	"twindisk/internal/block"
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
	isPrimary bool
	onFailure func(error)
	onYield   func()

	// backlog holds the frames that wait for the stream's congestion to end. Their
	// payloads stay in the pool, which bounds them.
	backlog fifo.Queue[frame]
	// sentBytes counts towards turnBudget.
	sentBytes int
	output    [wire.HeaderSize]byte
	crcs      wire.BlockCRCs

	input  [wire.HeaderSize]byte
	header wire.Header
	// op is the operation that the frame being received belongs to, and missing the
	// part of its header or payload that has not arrived.
	op      *operation
	missing []byte
	// awaitsBuffer means that op's claim is queued.
	awaitsBuffer bool
}

type frame struct {
	header  wire.Header
	payload []byte
}

// Attach replicates the volume over connection, until Detach or until onFailure is
// called. As the primary, it first replays the unfinished operations. The caller
// drains a secondary before, so that no write of an earlier link is overtaken.
func (v *Volume) Attach(connection transport.Connection, isPrimary bool, onFailure func(error)) {
	v.Detach()
	l := &link{volume: v, isPrimary: isPrimary, onFailure: onFailure}
	l.missing, l.onYield = l.input[:], l.handleReady
	l.stream = connection.Open(v.Executor, l.onYield)
	v.link = l
	v.linkCount++
	if isPrimary {
		v.scheduleRotations() // The peer may have missed a Rotate.
		v.requireCheckpointSync()
	}
	v.resume()
}

// Detach stops accepting the peer's frames. A secondary still applies the requests that it has received.
func (v *Volume) Detach() {
	l := v.link
	if l == nil {
		return
	}
	v.link = nil
	l.stream.Close()
	if l.op != nil && l.op.isReplica {
		v.freeOperation(l.op)
	}
	v.resume()
}

func (l *link) isClosed() bool { return l.volume.link != l }

func (l *link) fail(err error) {
	if errors.Is(err, wire.ErrDigest) {
		l.volume.shared.DigestFailures.Add(1)
	}
	l.onFailure(fmt.Errorf("volume %s: %w", l.volume.name, err))
	l.volume.Detach()
}

// sendRequest sends an operation whose digest is known and whose data outlives the reply.
func (l *link) sendRequest(op *operation) {
	if l.backlog.Len() > 0 || !l.canSend() {
		l.backlog.Push(frame{op.header, op.data})
	} else {
		l.write(&op.header, op.data)
	}
}

// send sends a reply, or a request that gets none. Only the primary has a backlog,
// and the payloads that it passes here are not reused.
func (l *link) send(header wire.Header, payload []byte) {
	if l.isClosed() {
		return
	}
	header.PayloadLength, header.PayloadDigest = len(payload), wire.DigestPayload(payload, &l.crcs)
	if l.backlog.Len() > 0 {
		l.backlog.Push(frame{header, payload})
	} else {
		l.write(&header, payload)
	}
}

func (l *link) write(header *wire.Header, payload []byte) {
	header.Lane = 0
	if header.Type == wire.Write && len(payload) >= minLanePayload && l.volume.account.IsDominant(minLaneBacklog) {
		header.Lane = uint8(l.stream.SelectLane())
	}
	header.Encode(&l.output, l.volume.id)
	l.stream.Write(l.output[:])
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
		l.write(&next.header, next.payload)
	}
	if !l.awaitsBuffer {
		l.receive()
	}
}

// receive processes input until there is none, or until a request waits for a buffer.
func (l *link) receive() {
	if l.awaitsBuffer {
		l.awaitsBuffer = false
		l.expectRequestPayload()
	}
	for budget := turnBudget; !l.isClosed() && !l.awaitsBuffer; {
		var err error
		switch {
		case len(l.missing) > 0:
			var count int
			if count, err = l.readMissing(); count == 0 && err == nil {
				return
			}
			l.missing, budget = l.missing[count:], budget-count
		case l.op == nil:
			err = l.handleHeader()
		default:
			if l.header.Type == wire.Received {
				budget -= len(l.op.data) // It starts the local write.
			}
			if err = l.handleFrame(); err == nil && budget <= 0 {
				l.volume.Post(l.onYield)
				return
			}
		}
		if err != nil && !l.isClosed() {
			l.fail(err)
		}
	}
}

func (l *link) readMissing() (int, error) {
	if l.op != nil && l.header.Lane != 0 {
		return l.stream.ReadLane(int(l.header.Lane), l.missing)
	}
	return l.stream.Read(l.missing)
}

func (l *link) handleHeader() error {
	v, header := l.volume, &l.header
	if err := header.Decode(&l.input, v.id); err != nil {
		return err
	}
	isReply := header.Type == wire.Received || header.Type == wire.Done
	if isReply != l.isPrimary || header.Blocks.End() > v.blockCount {
		return fmt.Errorf("unexpected frame: type %d for blocks %d to %d", header.Type, header.Blocks.First, header.Blocks.End())
	}
	v.shared.LinkFrames.Record()
	if isReply {
		op := v.unfinished[header.Sequence]
		if op == nil || op.link != l || !op.awaitsPeer {
			return fmt.Errorf("unexpected frame: a reply to request %d", header.Sequence)
		}
		l.op, op.reply = op, nil
		if header.PayloadLength > 0 {
			op.reply = make([]byte, header.PayloadLength)
		}
		l.missing = op.reply
		return nil
	}
	l.op = v.newOperation()
	l.op.header, l.op.link, l.op.isReplica = *header, l, true
	if l.op.changesData() {
		v.confirmReceipt(l.op)
	}
	l.op.claim.Size = header.PayloadLength
	if header.Type == wire.Examine || header.Type == wire.Fetch {
		l.op.claim.Size = int(header.Blocks.Count) * block.Size
	}
	if l.awaitsBuffer = !l.op.account.Acquire(&l.op.claim); !l.awaitsBuffer {
		l.expectRequestPayload()
	}
	return nil
}

func (l *link) expectRequestPayload() {
	l.op.data = l.op.claim.Buffer[:l.header.PayloadLength]
	l.missing = l.op.data
}

func (l *link) handleFrame() error {
	op := l.op
	payload, crcs := op.data, &op.crcs
	if l.isPrimary {
		payload, crcs = op.reply, &l.crcs
	}
	if wire.DigestPayload(payload, crcs) != l.header.PayloadDigest {
		return fmt.Errorf("%w in the payload for blocks %d to %d", wire.ErrDigest, op.header.Blocks.First, op.header.Blocks.End())
	}
	l.op, l.missing = nil, l.input[:]
	if l.isPrimary {
		l.volume.handleReply(op, &l.header)
	} else {
		l.volume.handleRequest(op)
	}
	return nil
}
