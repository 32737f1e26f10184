package guest

import (
	"fmt"
	"sync/atomic"
	"time"

	"twindisk/internal/tools/guest/client"
	"twindisk/internal/tools/guest/content"
	"twindisk/internal/tools/guest/workload"
)

// operation is a reusable request of a virtual machine.
type operation struct {
	client.Request
	vm *virtualMachine
	// owner is the connection whose memory holds Data.
	owner  client.Conn
	access workload.Access
	// scheduled is the start of the latency. A flush inherits it from the write before it.
	scheduled time.Duration
	submitted time.Duration
	serial    uint64
	// isSweep marks the requests of prefill and read-back, which are not measured.
	isSweep, isLent bool
	writeID         content.WriteID
	read            content.Read

	// Shared with the mutator.
	isDone        atomic.Bool
	mutationCount atomic.Int64
}

func getRange(access workload.Access) content.Range {
	return content.Range{Position: access.Position, Offset: access.Offset, Length: access.Length}
}

func (vm *virtualMachine) newOperation(kind client.Op) *operation {
	var op *operation
	if free := vm.freeOperations; len(free) > 0 {
		op, vm.freeOperations = free[len(free)-1], free[:len(free)-1]
	} else {
		op = &operation{vm: vm}
		op.OnDone = op.complete
	}
	op.Op, op.Offset, op.Data, op.owner, op.writeID = kind, 0, nil, vm.conn, 0
	op.isSweep, op.isLent, op.UsesSideQueue = false, false, false
	return op
}

// prepareAccess builds the request for access. Writes must be submitted in the order of
// their preparation, one at a time. It returns nil after failing the virtual machine.
func (vm *virtualMachine) prepareAccess(access workload.Access) *operation {
	buffer, err := vm.conn.Alloc(int(access.Length))
	if err != nil {
		vm.fail(err)
		return nil
	}
	op := vm.newOperation(client.OpRead)
	op.access, op.Offset, op.Data = access, access.Offset, buffer
	if access.IsWrite {
		op.Op = client.OpWrite
		vm.model.FillNextWrite(buffer, access.Offset)
	} else {
		// A server that leaves the buffer alone must not pass with an earlier request's data.
		for offset := 0; offset < len(buffer); offset += content.SectorSize {
			buffer[offset+content.SectorSize/2]++
		}
	}
	return op
}

func (op *operation) release() {
	if op.Data != nil {
		op.owner.Free(op.Data)
	}
	op.vm.freeOperations = append(op.vm.freeOperations, op)
}

func (op *operation) submit(now time.Duration) {
	vm, loop := op.vm, op.vm.loop
	if vm.outstandingCount == 0 && !vm.isStalled {
		vm.waitingSince = now
	}
	vm.outstandingCount++
	vm.submittedCount++
	op.serial, op.submitted = vm.submittedCount, now
	if op.Op == client.OpRead {
		vm.model.BeginRead(&op.read, getRange(op.access))
	}
	if op.Op == client.OpWrite {
		if vm.outstandingWriteCount++; vm.outstandingWriteCount == 1 {
			vm.writesWaitingSince = now
		}
		var maxVersion uint8
		op.mutationCount.Store(0)
		if loop.mutator != nil && !op.isSweep && loop.lentCount < maxMutatedCount {
			op.isLent, maxVersion = true, content.MaxVersion
			op.isDone.Store(false)
			loop.lentCount++
			loop.mutator.lent <- op
		}
		op.writeID = vm.model.BeginWrite(getRange(op.access), maxVersion)
	}
	loop.history.recordRequest(op, now)
	vm.conn.Submit(&op.Request)
}

func (op *operation) complete(*client.Request) {
	vm, now := op.vm, readClock()
	vm.outstandingCount--
	if op.Op == client.OpWrite {
		vm.model.EndWrite(op.writeID, uint8(min(op.mutationCount.Load(), content.MaxVersion)), op.Err == nil)
	}
	if op.Op == client.OpRead {
		op.checkRead()
	}
	vm.loop.history.recordReply(op, now)
	if op.Err != nil {
		vm.noteFailure(op)
	} else {
		vm.noteProgress(now, op.Op == client.OpWrite)
		op.recordSuccess(now)
		op.recordIfSlow(now)
		if op.Op == client.OpWrite && op.access.FlushAfter {
			flush := vm.newOperation(client.OpFlush)
			flush.scheduled, flush.isSweep, flush.UsesSideQueue = op.scheduled, op.isSweep, op.UsesSideQueue
			flush.submit(now)
		}
	}
	if op.Op == client.OpWrite {
		vm.outstandingWriteCount--
	}
	if op.isLent {
		op.isDone.Store(true)
	} else {
		op.release()
	}
}

func (op *operation) checkRead() {
	data := op.Data
	if op.Err != nil {
		data = nil
	}
	if err := op.vm.model.EndRead(&op.read, data); err != nil {
		op.vm.reportProblem(countMismatches, 1, fmt.Errorf("mismatch: %w", err))
	}
}

func (op *operation) recordSuccess(now time.Duration) {
	vm, loop, length := op.vm, op.vm.loop, int64(len(op.Data))
	switch {
	case op.isSweep && op.Op == client.OpRead:
		loop.live[countReadBackBytes].Add(length)
	case op.isSweep:
		loop.live[countPrefillBytes].Add(length)
	case op.Op == client.OpRead:
		loop.addCount(countReads, 1, now)
		loop.addCount(countReadBytes, length, now)
		loop.recordLatency(latencyRead, op.scheduled, now)
	case op.Op == client.OpWrite:
		loop.addCount(countWrites, 1, now)
		loop.addCount(countWriteBytes, length, now)
		loop.recordLatency(latencyWrite, op.scheduled, now)
		if vm.isQuiet {
			loop.recordLatency(latencyQuietWrite, op.scheduled, now)
		}
		if loop.window.isMeasured(now) {
			vm.measuredWriteCount++
		}
	default:
		loop.addCount(countFlushes, 1, now)
		if vm.measuresFlushes {
			loop.recordLatency(latencyWriteFlush, op.scheduled, now)
		}
	}
}
