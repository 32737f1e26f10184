package forward

import (
	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/fifo"
	"twindisk/internal/serve/token"
)

// feeder executes operations that have their own buffers on the local device, in order. It runs on the volume's loop.
//
// An operation starts only once those of earlier connections have ended. Otherwise the original of a
// resent write could take effect after the client has had the reply, and has written the block again.
type feeder struct {
	executor eventloop.Executor
	gate     *token.Gate
	// isCancelled selects the operations that must no longer start. They end with block.ErrNotPrimary.
	isCancelled func(op *operation) bool
	// onResult gets each operation back.
	onResult func(op *operation)

	queue fifo.Queue[*operation]
	// awaitsAdmission describes the first operation of queue.
	awaitsAdmission bool
	// startedCount counts the operations that the gate has. They all came from connection.
	startedCount int
	connection   *connection
}

func (f *feeder) push(op *operation) {
	op.feeder = f
	f.queue.Push(op)
	f.startQueued()
}

func (f *feeder) pushAll(operations []*operation) {
	for _, op := range operations {
		f.push(op)
	}
}

func (f *feeder) startQueued() {
	for f.queue.Len() > 0 && !f.awaitsAdmission {
		switch op, device := f.queue.Peek(), f.gate.GetDevice(); {
		case f.isCancelled(op) || op.device != nil && op.device != device:
			f.failFirst(block.ErrNotPrimary)
		case device == nil:
			f.failFirst(block.ErrUnavailable)
		case !op.fitsInto(device):
			f.failFirst(block.ErrIO)
		case op.connection != f.connection && f.startedCount > 0 && !faultpoint.IsActive("overtake-earlier-connection"):
			return
		case op.device == nil:
			f.awaitsAdmission = !op.admitTo(device)
		default:
			f.startFirst()
		}
	}
}

// handleAdmit defers the start, because no OnAdmit may call the device.
func (f *feeder) handleAdmit() {
	f.awaitsAdmission = false
	f.executor.Defer(f.startQueued)
}

func (f *feeder) startFirst() {
	op := f.queue.Pop()
	if op.Op == block.OpWrite {
		copy(op.Data, op.buffer)
	}
	f.startedCount++
	f.connection, op.Err, op.stage = op.connection, nil, started
	f.gate.Submit(&op.Request)
}

func (f *feeder) failFirst(err error) {
	op := f.queue.Pop()
	op.Err = err
	f.returnOperation(op)
}

func (f *feeder) handleDone(op *operation) {
	f.gate.RecordCompletion()
	f.startedCount--
	if op.Op == block.OpRead && op.Err == nil {
		copy(op.buffer, op.Data)
	}
	f.returnOperation(op)
	f.startQueued()
}

func (f *feeder) returnOperation(op *operation) {
	if op.device != nil {
		op.releaseDevice()
	}
	op.feeder = nil
	f.onResult(op)
}
