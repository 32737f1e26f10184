package replication

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/recovery"
	"twindisk/internal/storage/format4/replica"
	"twindisk/internal/storage/format4/writelog"
)

// This file executes the writes of a reconciliation, each on one node.

var zeroChunk [block.MaxChunkSize]byte

// overwrite copies blocks from the plan's source to the other node, and reports whether the job's buffer has their content.
func (r *reconciliation) overwrite(t *task.Task, p plan, blocks rangeset.Range) (hasContent bool, err error) {
	v, target, content := r.volume, p.Source.GetOpposite(), sliceBlocks(r.job.Buffer, r.job.Blocks.First, blocks)
	if p.keepErr != nil {
		return true, p.keepErr
	}
	if r.hasUnreadable(p.Source, blocks) {
		return false, fmt.Errorf("the chosen source cannot read blocks %d to %d of volume %s", blocks.First, blocks.End(), v.name)
	}
	if p.Source == recovery.Peer {
		fetched, err := r.fetch(t, blocks)
		if err != nil {
			return false, err
		}
		copy(content, fetched)
	}
	header, data := wire.Header{Type: wire.Write, Blocks: blocks}, content
	if bytes.Equal(content, zeroChunk[:len(content)]) {
		if header.Type, data = wire.Zero, nil; v.Replica.IsThick {
			header.Flags = wire.KeepAllocated
		}
	}
	if !p.awaitsMerge {
		header.Flags |= wire.FUA // A repair is durable when it is reported. A resync is synced by checkpoints.
	}
	if err = r.write(t, target, header, 0, data); err == nil {
		// A checksum on the source makes its version required, so it follows the second copy.
		r.outcome.CopiedBlocks, p.needsSums[target] = r.outcome.CopiedBlocks+blocks.Count, false
		err = r.storeSums(t, p, blocks)
	} else if target == recovery.Local && p.awaitsMerge && !isLinkError(err) && !v.policy.RequiresSyncBeforeAck {
		v.failDisk(err)
	} else if target == recovery.Local && !isLinkError(err) {
		err = fmt.Errorf("%w: %w", errLocalWrite, err)
	}
	return true, err
}

// readBack examines the copy that overwrite has written, since a disk may accept a write that it cannot return.
// The cause is empty if that copy now equals the one of source.
func (r *reconciliation) readBack(t *task.Task, source recovery.Side, blocks rangeset.Range) (cause divergence.Cause, err error) {
	memory := scanMemories.Get().(*scanMemory)
	defer scanMemories.Put(memory)
	var written []recovery.Copy
	if source == recovery.Peer {
		written = r.volume.Replica.Examine(t, blocks, memory.getReadBackBuffer(), r.job.Seed, false, &memory.local)
	} else {
		var payload []byte
		if payload, err = r.caller.run(t, wire.Header{Type: wire.Examine, Blocks: blocks, Argument: r.job.Seed}, nil, nil); err == nil {
			written, err = wire.DecodeCopies(memory.peer[:], payload, blocks.Count)
		}
	}
	switch {
	case err != nil:
		return "", err
	case slices.ContainsFunc(written, func(found recovery.Copy) bool { return found.IsUnreadable }):
		return divergence.ReadError, nil
	case !slices.EqualFunc(written, r.getCopies(source, blocks), func(found, expected recovery.Copy) bool { return found.Digest == expected.Digest }):
		return divergence.ChecksumMismatch, nil
	}
	return "", nil
}

// write executes the request in header, with the decided checksums, on one side. flags adds to those of a local record.
func (r *reconciliation) write(t *task.Task, side recovery.Side, header wire.Header, flags uint8, data []byte) error {
	v := r.volume
	if err := v.Replica.MakeRoom(t); err != nil {
		return err
	}
	if err := r.checkLink(); err != nil {
		return err
	}
	var sums []checksum.Sum
	if header.Type != wire.Zero {
		sums = r.getSums(header.Blocks)
	}
	header.Position = v.Replica.GetPosition() + 1
	if header.Flags |= wire.Repair; side == recovery.Peer {
		v.Replica.Reach(header.Position)
		_, err := r.caller.run(t, header, sums, data)
		return err
	}
	write := replica.Write{Entry: newEntry(&header, sums), Data: data, KeepAllocated: header.Flags&wire.KeepAllocated != 0}
	if write.Entry.Flags |= flags | v.getRecordFlags(); header.Type == wire.SetSums && r.caller != nil {
		write.Entry.Flags &^= writelog.LogFirst // No data changes, and the next merge would find the same checksums.
	}
	v.primary.diskOperationCount++
	defer v.primary.endDiskOperation()
	var err error
	t.Await(func(resume func()) {
		write.Bind(v.Replica, func(result error) {
			err = result
			v.Defer(resume)
		})
		v.Replica.Record(&write)
		v.Replica.Apply(&write)
	})
	if err == nil && (header.Flags&wire.FUA != 0 || write.Entry.Flags&writelog.LogFirst != 0) {
		err = v.syncLocal(t, (*replica.Sync).Start)
	}
	return err
}

// fetch returns the peer's content of blocks, which must be what it examined.
func (r *reconciliation) fetch(t *task.Task, blocks rangeset.Range) ([]byte, error) {
	content, err := r.caller.run(t, wire.Header{Type: wire.Fetch, Blocks: blocks}, nil, nil)
	if err != nil {
		return nil, errors.Join(errRetry, err)
	}
	for index, found := range r.getCopies(recovery.Peer, blocks) {
		if len(content) != int(blocks.Count)*block.Size || checksum.Compute(content[index*block.Size:][:block.Size]) != found.Actual {
			return nil, fmt.Errorf("%w: the peer's block %d of volume %s changed between two reads", errRetry, blocks.First+int64(index), r.volume.name)
		}
	}
	return content, nil
}

// errRetry marks the failure of a read that has just succeeded. It leaves the blocks to the next pass.
var errRetry = errors.New("the source could not be read again")

func (r *reconciliation) hasUnreadable(side recovery.Side, blocks rangeset.Range) bool {
	return slices.ContainsFunc(r.getCopies(side, blocks), func(found recovery.Copy) bool { return found.IsUnreadable })
}

func (r *reconciliation) holdsZeros(side recovery.Side, blocks rangeset.Range) bool {
	return !slices.ContainsFunc(r.getCopies(side, blocks), func(found recovery.Copy) bool { return found.Actual != checksum.Zero })
}
