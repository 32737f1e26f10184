package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/volumestate"
	"twindisk/test/simulation/world"
)

func TestReplicaIsCurrentOnlyOnceThatIsStored(t *testing.T) {
	for _, previous := range []volumestate.Condition{volumestate.RolledBack, volumestate.NeverCopied, volumestate.ImageReplaced} {
		t.Run(previous.String(), func(t *testing.T) {
			n := newTestNode(t, newTestWorld(1), block.NodeA, 1)
			n.runOnFirst(func(t *task.Task, r *Replica) error { return r.SetCondition(t, previous) })
			r := n.replicas[0]
			setCurrent := func(t *task.Task) error { return r.SetCondition(t, volumestate.Current) }

			n.host.Disk.Faults = world.DiskFaults{PathSuffix: ".checkpoint", WriteErrorRate: 1, WriteDelay: time.Second}
			var duringStore volumestate.Condition
			n.world.After(time.Second/2, func() { duringStore = r.GetCondition() })
			require.Error(t, n.run(r.Scheduler, setCurrent))
			require.Equal(t, previous, duringStore)
			require.Equal(t, previous, r.GetCondition())

			n.host.Disk.Faults = world.DiskFaults{}
			require.Equal(t, previous, n.getSummary().Condition)
			n.mustRun(r.Scheduler, setCurrent)
			require.Equal(t, volumestate.Current, r.GetCondition())
			n.restart(true)
			require.Equal(t, volumestate.Current, n.replicas[0].GetCondition())
		})
	}
}
