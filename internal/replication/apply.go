package replication

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"twindisk/internal/block"
	"twindisk/internal/checksum"
	"twindisk/internal/store"
	"twindisk/internal/task"
	"twindisk/internal/wire"
)

// advance takes the next step of op. It may finish op, so the caller does not use op afterwards.
func (v *Volume) advance(op *operation) {
	if op.isReplica {
		v.advanceSecondary(op)
	} else {
		v.advancePrimary(op)
	}
}

// handleDiskTurn is called when every earlier epoch is complete and synced on this node.
func (v *Volume) handleDiskTurn(op *operation) {
	op.local = localReady
	v.advance(op)
}

// startLocal executes a write, zeroing, flush or sync on this node's disk.
func (v *Volume) startLocal(op *operation) {
	op.local = localRunning
	switch {
	case v.failure != nil:
		v.endLocal(op, localDone, v.failure)
	case !op.changesData():
		v.syncer.request(op)
	case v.intent.Mark(op.header.Blocks) && !v.table.IsCongested():
		v.submitWrite(op)
	default:
		v.submitAfterMetadata(op)
	}
}

func (v *Volume) submitAfterMetadata(op *operation) {
	v.Go(func(t *task.Task) {
		token := v.DiskStall.Begin()
		err := v.intent.Persist(t)
		if v.table.IsCongested() {
			t.Await(v.table.OnCongestionCleared)
		}
		v.DiskStall.End(token)
		if err != nil {
			v.endLocal(op, localDone, v.countDiskError(err))
		} else {
			v.submitWrite(op)
		}
	})
}

func (v *Volume) submitWrite(op *operation) {
	op.disk.Kind, op.disk.Data, op.syncFailureCount = store.Write, op.data, v.syncer.failureCount
	op.disk.Offset, op.disk.Length = op.header.Blocks.First*block.Size, op.header.Blocks.Count*block.Size
	if op.header.Type == wire.Zero {
		op.disk.Kind = store.Discard
		if op.header.Flags&wire.KeepAllocated != 0 {
			op.disk.Kind = store.WriteZeros
		}
	}
	v.submitDisk(op)
}

func (v *Volume) submitDisk(op *operation) {
	op.diskToken = v.DiskStall.Begin()
	v.image.Submit(&op.disk)
}

func (v *Volume) handleDiskDone(op *operation) {
	v.DiskStall.End(op.diskToken)
	if op.disk.Kind == store.Read {
		v.handleReadPart(op)
		return
	}
	v.syncer.hasUnsynced = true
	blocks := op.header.Blocks
	switch {
	case op.disk.Err != nil:
		v.table.Fill(blocks.First, blocks.Count, checksum.Unknown)
		v.endLocal(op, localDone, v.countDiskError(op.disk.Err))
		return
	case op.header.Type == wire.Zero:
		v.table.Fill(blocks.First, blocks.Count, checksum.Zero)
	default:
		for index := range int(blocks.Count) {
			op.sums[index] = checksum.FromCRC(op.crcs.Get(index))
		}
		v.table.Set(blocks.First, op.sums[:blocks.Count])
	}
	if v.lost.Overlaps(blocks) {
		v.Go(func(t *task.Task) { v.endLocal(op, localWritten, v.unmarkLost(t, blocks)) })
	} else {
		v.endLocal(op, localWritten, nil)
	}
}

// skipLocal gives up an operation that has not reached the disk.
func (v *Volume) skipLocal(op *operation) { v.endLocal(op, localDone, block.ErrUnavailable) }

// endLocal ends the part of op that the epoch order covers.
func (v *Volume) endLocal(op *operation, next localStep, err error) {
	if op.isOrdered() {
		// Leaving starts other operations. Whatever they cause, op stays as it is until then.
		op.local = localRunning
		v.diskOrder.Leave()
	}
	op.local, op.localErr = next, err
	if err != nil {
		op.local = localDone
	}
	v.advance(op)
}

// syncLocal makes a completed write durable.
func (v *Volume) syncLocal(op *operation) {
	op.local = localSyncing
	v.syncer.request(op)
}

func (v *Volume) handleSyncDone(op *operation, err error) {
	if op.local == localRunning {
		v.endLocal(op, localDone, err)
		return
	}
	if err == nil && op.syncFailureCount != v.syncer.failureCount {
		err = errors.New("a sync failed while the write was in flight")
	}
	if err != nil {
		v.table.Fill(op.header.Blocks.First, op.header.Blocks.Count, checksum.Unknown)
	}
	op.local, op.localErr = localDone, err
	v.advance(op)
}

func (v *Volume) countDiskError(err error) error {
	v.shared.DiskErrors.Add(1)
	if !errors.Is(err, unix.ENOSPC) {
		v.shared.Logger.Error("disk error", "volume", v.name, "error", err)
	}
	return err
}

// failDisk stops using the disk. Unless that is only full, this copy may lack acknowledged writes.
func (v *Volume) failDisk(err error) {
	isFull := errors.Is(err, unix.ENOSPC) || errors.Is(err, ErrDiskFull)
	if v.failure != nil && (isFull || !errors.Is(v.failure, ErrDiskFull)) {
		return
	}
	cause := ErrDiskFull
	if !isFull {
		cause = errors.New(err.Error())
	}
	v.failure = fmt.Errorf("volume %s: %w", v.name, cause)
	v.shared.OnDiskFailure(v.failure)
}

// forgetFailure lets the volume use its disk again. Like a power loss, the failure
// may have undone any write in doubt, so their checksums become unknown.
func (v *Volume) forgetFailure() {
	if v.failure == nil {
		return
	}
	v.failure, v.syncer.hasUnsynced = nil, true
	for _, blocks := range slices.Concat(v.listInDoubt()...) {
		v.table.Fill(blocks.First, blocks.Count, checksum.Unknown)
	}
}
