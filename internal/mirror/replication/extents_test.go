package replication

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
)

// A resync may copy a block after the image and the table were mapped, and before the reply.
func TestBlockStatusListsBlocksThatAwaitAComparisonAtAnyTimeOfTheRequest(t *testing.T) {
	for setName, getSet := range map[string]func(*Volume) *rangeset.Set{
		"unsynced": func(v *Volume) *rangeset.Set { return &v.comparison.unsynced },
		"deferred": func(v *Volume) *rangeset.Set { return &v.comparison.deferred },
	} {
		for timeName, isListedAtStart := range map[string]bool{"at the start": true, "at the end": false} {
			t.Run(setName+" "+timeName, func(t *testing.T) {
				f := newFixture(t)
				v, set := f.volume, getSet(f.volume)
				request := &block.Request{Op: block.OpExtents, Length: testBlockCount * block.Size}
				require.NoError(t, f.run(func(t *task.Task) error {
					v.policy.Serve, v.caller = true, &caller{}
					v.shared.LeaseExpiry.Store(math.MaxInt64)
					if isListedAtStart {
						set.Add(testBlocks)
						v.Defer(set.Clear)
					} else {
						v.Defer(func() { set.Add(testBlocks) })
					}
					op := v.prepareOperation(request)
					v.beginGuestOperation(op)
					request.OnDone = func() {}
					v.listExtents(t, op)
					return request.Err
				}))
				require.Equal(t, []block.Extent{{Offset: testBlocks.First * block.Size, Length: block.Size}}, request.Extents)
			})
		}
	}
}
