package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/task"
	"twindisk/test/simulation/world"
)

func TestPromotionReplaysPayloadOfUnreadableBlock(t *testing.T) {
	f := newSoleFixture(t)
	stamp := f.writeAlone(getBlock(1))
	f.host.PowerOff()
	f.requireInImage(1, 0)
	f.disk.MarkUnreadable(testPaths.Image, 1)
	f.restart()
	f.requireSuccess(f.replica.MarkOutdated)
	f.RunFor(time.Minute)
	f.requireSuccess(func(t *task.Task) error { return f.replica.AcceptContent(t, true) })
	f.requireInImage(1, stamp)
	require.Empty(t, f.kept)
}

func TestRollbackLeavesLaterWriteThatIsBrieflyUnreadable(t *testing.T) {
	runWithRestoredLog(t, func(f *fixture, oldStamp, laterStamp uint64) {
		f.disk.Faults = world.DiskFaults{PathSuffix: testPaths.Image, ReadErrorRate: 1}
		f.requireSuccess(f.replica.MarkOutdated)
		f.RunFor(time.Minute)
		f.disk.Faults = world.DiskFaults{}
		f.requireSuccess(func(t *task.Task) error { return f.replica.AcceptContent(t, true) })
		f.requireInImage(1, oldStamp)
		f.requireInImage(2, laterStamp)
	})
}
