package replication

import (
	"bytes"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/replica"
)

// This file saves the bytes that a reconciliation overwrites.

// keepOverwritten saves the bytes that runs are about to overwrite, with one write to the quarantine. If that fails, an
// operator's repair stops. Any other job goes on, since a checksum has shown those bytes to be wrong.
func (r *reconciliation) keepOverwritten(t *task.Task, runs []plannedRun) error {
	var contents []divergence.Content
	for index := range runs {
		run := &runs[index]
		if r.job.DryRun || !run.keepsOverwritten || slices.ContainsFunc(r.getCopies(run.source, run.blocks), isUnreadable) ||
			!slices.ContainsFunc(r.getCopies(run.source.getOpposite(), run.blocks), holdsData) {
			continue
		}
		overwritten := sliceBlocks(r.job.Buffer, r.job.Blocks.First, run.blocks)
		if run.source == local {
			if overwritten, run.keepErr = r.fetch(t, run.blocks); isLinkError(run.keepErr) {
				return run.keepErr
			}
		}
		content := divergence.Content{Offset: run.blocks.First * block.Size, Data: overwritten}
		if !r.volume.hasKept(content) {
			contents = append(contents, content)
		}
	}
	if len(contents) == 0 {
		return nil
	}
	isKept, err := r.volume.KeepInQuarantine(t, contents)
	if !isKept && r.job.Chosen != nil {
		return errors.Join(errors.New("cannot keep the bytes that the repair would overwrite: make room in the quarantine directory"), err)
	}
	return nil
}

func holdsData(found replica.Copy) bool { return found.Content != checksum.Zero }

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
