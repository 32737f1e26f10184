package replication

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/mirror/recovery"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/replica"
)

// This file executes the writes of a reconciliation, each on one node.

var zeroChunk [block.MaxChunkSize]byte

// errLocalWrite marks a failed settlement on this node.
var errLocalWrite = errors.New("the local copy could not be written")

// applyPlan settles run on each side that needs it, and reports whether the job's buffer has its content.
//
// A copy's target comes first, so both nodes have the chosen bytes before either closes the record. Otherwise
// the authority comes last, so its record stays open until the other has the result.
func (r *reconciliation) applyPlan(t *task.Task, run plannedRun) (hasContent bool, readBackFailure divergence.Cause, err error) {
	first := r.getAuthority().getOpposite()
	hasContent = run.verdict == useSource && !run.needsCopy || run.verdict == refer && !slices.ContainsFunc(r.getCopies(local, run.blocks), mismatchesTable)
	if run.needsCopy {
		first = run.source.getOpposite()
		if faultpoint.IsActive("close-before-copy") && run.needsSettlement[run.source] {
			_ = r.settle(t, run.source, run, nil)
		}
		hasContent, err = r.copyContent(t, run)
	} else if run.needsSettlement[first] {
		err = r.settle(t, first, run, nil)
	}
	if last := first.getOpposite(); err == nil && run.needsSettlement[last] {
		err = r.settle(t, last, run, nil)
	}
	if err == nil && run.needsCopy && (run.cause != "" || run.replacesUnreadable || run.keepsOverwritten && !run.isUnsynced || r.job.ReadsBack) {
		readBackFailure, err = r.readBack(t, run.source, run.blocks)
	}
	return hasContent, readBackFailure, err
}

func mismatchesTable(found replica.Copy) bool {
	return found.IsUnreadable || found.Content != found.Stored
}

// copyContent copies the blocks of run from its source to the other node, and reports whether the job's buffer has their content.
func (r *reconciliation) copyContent(t *task.Task, run plannedRun) (hasContent bool, err error) {
	blocks, content := run.blocks, sliceBlocks(r.job.Buffer, r.job.Blocks.First, run.blocks)
	if run.keepErr != nil {
		return true, run.keepErr
	}
	if slices.ContainsFunc(r.getCopies(run.source, blocks), isUnreadable) {
		return false, fmt.Errorf("the chosen source cannot read blocks %d to %d of volume %s", blocks.First, blocks.End(), r.volume.name)
	}
	if run.source == remote {
		fetched, err := r.fetch(t, blocks)
		if err != nil {
			return false, err
		}
		copy(content, fetched)
	}
	if err = r.settle(t, run.source.getOpposite(), run, content); err == nil {
		r.outcome.CopiedBlocks += blocks.Count
	}
	if err == nil && run.hasVolatileSource {
		err = errUnsyncedImage[run.source]
	}
	return true, err
}

// readBack examines the copy that copyContent has written, since a disk may accept a write that it cannot return.
// The cause is empty if that copy now equals the one of source.
func (r *reconciliation) readBack(t *task.Task, source side, blocks rangeset.Range) (cause divergence.Cause, err error) {
	memory := scanMemories.Get().(*scanMemory)
	defer scanMemories.Put(memory)
	var written []replica.Copy
	if source == remote {
		written = r.volume.examine(t, blocks, memory.getReadBackBuffer(), r.job.Seed, false, memory)
	} else {
		var payload []byte
		if payload, err = r.caller.run(t, wire.Header{Type: wire.Examine, Blocks: blocks, Argument: r.job.Seed}, nil, nil); err == nil {
			written, err = wire.DecodeCopies(memory.peer[:], payload, blocks.Count)
		}
	}
	switch {
	case err != nil:
		return "", err
	case slices.ContainsFunc(written, isUnreadable):
		return divergence.ReadError, nil
	case !slices.EqualFunc(written, r.getCopies(source, blocks), func(found, expected replica.Copy) bool { return found.Digest == expected.Digest }):
		return divergence.ChecksumMismatch, nil
	}
	return "", nil
}

// settle gives one side the result of run, and unless it is nil also content.
func (r *reconciliation) settle(t *task.Task, s side, run plannedRun, content []byte) error {
	v := r.volume
	if err := r.checkLink(); err != nil {
		return err
	}
	header := wire.Header{Type: wire.Write, Flags: wire.Repair, Blocks: run.blocks, Position: v.reservePosition()}
	var sums []checksum.Sum
	switch {
	case r.job.settlesHoles:
		header.Type, header.Flags = wire.Zero, wire.Repair|wire.Hole
	case content == nil:
		header.Type = wire.SetSums
	case bytes.Equal(content, zeroChunk[:len(content)]):
		header.Type, content = wire.Zero, nil
	}
	if header.Type != wire.Zero {
		sums = r.sums[s][run.blocks.First-r.job.Blocks.First:][:run.blocks.Count]
	}
	if run.verdict == reject {
		header.Flags |= wire.Bad
	}
	if s == remote {
		_, err := r.caller.run(t, header, sums, content)
		if err == nil && run.isOpen {
			v.Replica.NotePeerPosition(header.Position)
		}
		return err
	}
	settlement := newSettlement(&header, sums, content)
	// Once the record has ended, only the dirty set tells that an earlier state of an unlisted peer lacks the blocks.
	settlement.IsAlone = run.isOpen && r.roles[remote] != recovery.PeerListed || r.caller == nil && r.changesSums(run)
	v.primary.diskOperationCount++
	defer v.primary.endDiskOperation()
	if err := v.Replica.Settle(t, settlement); err != nil {
		return fmt.Errorf("%w: %w", errLocalWrite, err)
	}
	return nil
}

// changesSums reports that run gives the local table other checksums. A block that merely stops being bad has had no
// write, so a dirty mark would hide damage to the peer's copy.
func (r *reconciliation) changesSums(run plannedRun) bool {
	hasNewSum := slices.ContainsFunc(r.getCopies(local, run.blocks), mismatchesTable)
	return run.verdict == useSource && (hasNewSum || faultpoint.IsActive("recovered-block-is-dirty"))
}

// newSettlement returns what a header with the flag Repair asks for.
func newSettlement(header *wire.Header, sums []checksum.Sum, content []byte) replica.Settlement {
	s := replica.Settlement{Record: replica.Record{Position: header.Position, Blocks: header.Blocks, Sums: sums}, IsBad: header.Flags&wire.Bad != 0}
	if header.Type == wire.Write {
		s.Change, s.Data = replica.WriteContent, content
	}
	if header.Type == wire.Zero && header.Flags&wire.Hole == 0 {
		s.Change = replica.ZeroContent
	}
	return s
}

// fetch returns the peer's content of blocks, which must be what it examined.
func (r *reconciliation) fetch(t *task.Task, blocks rangeset.Range) ([]byte, error) {
	content, err := r.caller.run(t, wire.Header{Type: wire.Fetch, Blocks: blocks}, nil, nil)
	if err != nil {
		return nil, errors.Join(errRetry, err)
	}
	for index, found := range r.getCopies(remote, blocks) {
		if len(content) != int(blocks.Count)*block.Size || checksum.Compute(content[index*block.Size:][:block.Size]) != found.Content {
			return nil, fmt.Errorf("%w: the peer's block %d of volume %s changed between two reads", errRetry, blocks.First+int64(index), r.volume.name)
		}
	}
	return content, nil
}

// errRetry marks the failure of a read that has just succeeded. It leaves the blocks to the next pass.
var errRetry = errors.New("the source could not be read again")
