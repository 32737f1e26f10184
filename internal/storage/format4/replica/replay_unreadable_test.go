package replica

import (
	"testing"
	"time"

	"twindisk/internal/base/task"
	"twindisk/test/simulation/world"
)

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

func TestPromotionLeavesLaterWriteThatIsUnreadable(t *testing.T) {
	runWithRestoredLog(t, func(f *fixture, _, laterStamp uint64) {
		f.disk.Faults = world.DiskFaults{PathSuffix: testPaths.Image, ReadErrorRate: 1}
		f.requireSuccess(func(t *task.Task) error { return f.replica.AcceptContent(t, true) })
		f.disk.Faults = world.DiskFaults{}
		f.RunFor(time.Minute)
		f.requireInImage(2, laterStamp)
	})
}
