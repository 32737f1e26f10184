package replication

import (
	"bytes"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/format4/recovery"
)

// This file saves the bytes that a reconciliation overwrites, and postpones the repairs whose bytes it cannot save.

// keepOverwritten saves the bytes that runs are about to overwrite, with one write to the quarantine. If that fails, an
// operator's repair stops. Any other job sets isPostponed of the runs with requiresKeeping, and executes the rest.
func (r *reconciliation) keepOverwritten(t *task.Task, runs []plannedRun) error {
	var contents []divergence.Content
	var unkeptRuns []*plannedRun
	for index := range runs {
		run := &runs[index]
		if r.job.DryRun || !run.KeepsOverwritten || r.hasUnreadable(run.Source, run.blocks) || r.holdsZeros(run.Source.GetOpposite(), run.blocks) {
			continue
		}
		overwritten := sliceBlocks(r.job.Buffer, r.job.Blocks.First, run.blocks)
		if run.Source == recovery.Local {
			if overwritten, run.keepErr = r.fetch(t, run.blocks); isLinkError(run.keepErr) {
				return run.keepErr
			}
		}
		content := divergence.Content{Offset: run.blocks.First * block.Size, Data: overwritten}
		if !r.volume.hasKept(content) {
			contents, unkeptRuns = append(contents, content), append(unkeptRuns, run)
		}
	}
	if len(contents) == 0 {
		return nil
	}
	isKept, err := r.volume.KeepInQuarantine(t, contents)
	if isKept {
		return nil
	}
	if r.job.Chosen != nil {
		return errors.Join(errors.New("cannot keep the bytes that the repair would overwrite: make room in the quarantine directory"), err)
	}
	for _, run := range unkeptRuns {
		run.isPostponed = run.requiresKeeping
	}
	return nil
}

// postponeRepair replaces overwrite for a plan with isPostponed. The target keeps its bytes and gets the decided checksums, so its reads
// fail after a failover, and each later comparison decides the same. It reports whether the job's buffer has the source's content.
func (r *reconciliation) postponeRepair(t *task.Task, p plan, blocks rangeset.Range) (hasContent bool, err error) {
	target := p.Source.GetOpposite()
	hasOtherSums := !slices.EqualFunc(r.getCopies(target, blocks), r.getCopies(p.Source, blocks),
		func(found, source recovery.Copy) bool { return found.Stored == source.Actual })
	p.needsSums[target] = false
	err = r.storeSums(t, p, blocks)
	if err == nil && (hasOtherSums || p.awaitsMerge) {
		err = r.write(t, target, wire.Header{Type: wire.SetSums, Blocks: blocks, Flags: wire.Rejects | wire.FUA}, 0, nil)
	}
	if err != nil || p.Source == recovery.Local || !r.job.isForGuest {
		return err == nil && p.Source == recovery.Local, err
	}
	fetched, err := r.fetch(t, blocks)
	copy(sliceBlocks(r.job.Buffer, r.job.Blocks.First, blocks), fetched)
	return err == nil, err
}

// listDigests returns a digest of each block of content that is not blank.
func listDigests(content divergence.Content) (digests []xxh3.Uint128) {
	for offset := 0; offset < len(content.Data); offset += block.Size {
		if data := content.Data[offset:][:block.Size]; !bytes.Equal(data, zeroChunk[:block.Size]) {
			digests = append(digests, xxh3.Hash128Seed(data, uint64(content.Offset)+uint64(offset)))
		}
	}
	return digests
}

// hasKept reports that each block of content is blank, or that this process has put it into the quarantine.
func (v *Volume) hasKept(content divergence.Content) bool {
	return !slices.ContainsFunc(listDigests(content), func(digest xxh3.Uint128) bool { return !v.keptDigests[digest] })
}

func (v *Volume) noteKept(contents []divergence.Content) {
	// The quarantine has no room for more blocks, unless an operator has emptied it.
	const maxDigestCount = 1 << 16
	if v.keptDigests == nil || len(v.keptDigests) > maxDigestCount {
		v.keptDigests = map[xxh3.Uint128]bool{}
	}
	for _, content := range contents {
		for _, digest := range listDigests(content) {
			v.keptDigests[digest] = true
		}
	}
}

// KeepInQuarantine durably saves all of contents, which hold whole blocks, or none.
func (v *Volume) KeepInQuarantine(t *task.Task, contents []divergence.Content) (isKept bool, err error) {
	now := v.shared.WallClock()
	err = t.Offload(func() (err error) {
		isKept, err = v.shared.Quarantine.Keep(v.name, contents, now)
		return err
	})
	if isKept {
		v.noteKept(contents)
	}
	return isKept, err
}
