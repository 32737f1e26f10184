package replication

import (
	"errors"

	"golang.org/x/sys/unix"

	"twindisk/internal/task"
	"twindisk/internal/wire"
)

// earlyReceiptSize is the payload from which Received is worth a packet of its own. The
// primary then writes while this node still receives, checks and writes the payload. A payload on
// a lane belongs to a saturated volume, whose loop has no time for that system call.
const earlyReceiptSize = 32 << 10

// confirmReceipt records the range of a write as in doubt, which lets the primary write
// too. The header suffices: it has a digest of its own.
func (v *Volume) confirmReceipt(op *operation) {
	v.recordInDoubt(op.header.Blocks)
	op.link.send(wire.Header{Type: wire.Received, Sequence: op.header.Sequence}, nil)
	if op.header.PayloadLength >= earlyReceiptSize && op.header.Lane == 0 {
		op.link.stream.Flush()
	}
}

// handleRequest executes a frame from the primary, whose digests have been checked.
func (v *Volume) handleRequest(op *operation) {
	v.activeCount++
	switch header := op.header; header.Type {
	case wire.Write, wire.Zero, wire.Flush, wire.Sync:
		if op.isOrdered() {
			v.diskOrder.Enter(op, op.isFlush())
		} else {
			v.handleDiskTurn(op)
		}
		return
	case wire.Rotate:
		v.rotate(header.Flags)
	case wire.SetSums:
		v.table.Set(header.Blocks.First, wire.DecodeSums(op.data))
	case wire.SetHole:
		v.table.FillUnknown(header.Blocks.First, header.Blocks.Count)
	default:
		v.Go(func(t *task.Task) {
			payload, err := v.answerScan(t, op)
			v.reply(op, payload, err)
		})
		return
	}
	v.endRequest(op)
}

func (v *Volume) advanceSecondary(op *operation) {
	switch {
	case op.local == localReady:
		v.startLocal(op)
	case op.local == localWritten && op.header.Flags&wire.FUA != 0:
		v.syncLocal(op)
	default:
		// A full disk has lost nothing. The primary decides what follows from it.
		if op.localErr != nil && !errors.Is(op.localErr, unix.ENOSPC) {
			v.failDisk(op.localErr)
		}
		v.reply(op, nil, op.localErr)
	}
}

func (v *Volume) reply(op *operation, payload []byte, err error) {
	header := wire.Header{Type: wire.Done, Sequence: op.header.Sequence}
	if errors.Is(err, unix.ENOSPC) {
		header.Argument, payload = wire.StatusNoSpace, nil
	} else if err != nil {
		header.Argument, payload = wire.StatusIOError, nil
	}
	op.link.send(header, payload)
	v.endRequest(op)
}

func (v *Volume) endRequest(op *operation) {
	v.freeOperation(op)
	v.endActivity()
}
