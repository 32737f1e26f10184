package replication

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/replica"
	"twindisk/internal/storage/volumestate"
)

func TestSoleNodeDecidesNoBlockOnceItIsOutdated(t *testing.T) {
	for name, isOutdated := range map[string]bool{"current": false, "outdated": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			v := f.volume
			f.host.Disk.DamageBlock(testPaths.Image, testBlocks.First)
			if isOutdated {
				require.NoError(t, f.run(func(t *task.Task) error { return v.SetCondition(t, volumestate.RolledBack) }))
			}
			err := f.run(func(t *task.Task) error {
				v.SetPolicy(Policy{Permission: block.Permission{Serve: true, IsStandalone: true, IsSoleAuthority: true}})
				_, err := v.Reconcile(t, Job{Blocks: testBlocks, Buffer: bufferpool.AllocateAligned(block.Size), LocalOnly: true})
				return err
			})
			if isOutdated {
				require.ErrorIs(t, err, ErrNoLink)
				require.Empty(t, f.reports)
			} else {
				require.NoError(t, err)
				require.Len(t, f.reports, 1)
			}
		})
	}
}

func TestFullQuarantineStopsOnlyRepairByOperator(t *testing.T) {
	for name, test := range map[string]struct {
		chosen     *block.NodeID
		limitBytes int64
		isStopped  bool
	}{
		"repair with room":    {new(block.NodeB), block.Size, false},
		"repair without room": {new(block.NodeB), block.Size - 1, true},
		"resync without room": {nil, block.Size - 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			shared, content := f.volume.shared, bytes.Repeat([]byte{1}, block.Size)
			shared.Quarantine = divergence.NewQuarantine(f.host.Process().FileSystem(), "/quarantine", test.limitBytes)
			r := &reconciliation{
				volume: f.volume, job: Job{Blocks: testBlocks, Buffer: content, Chosen: test.chosen},
				copies: [2][]replica.Copy{{{Content: checksum.Compute(content)}}, {{}}},
			}
			overwrite := plan{source: remote, needsCopy: true, keepsOverwritten: true}
			err := f.run(func(t *task.Task) error {
				return r.keepOverwritten(t, []plannedRun{{plan: overwrite, blocks: testBlocks}})
			})
			if test.isStopped {
				require.ErrorContains(t, err, "make room in the quarantine directory")
			} else {
				require.NoError(t, err)
			}
		})
	}
}
