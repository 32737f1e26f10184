package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/volumestate"
	"twindisk/test/simulation/world"
)

// Each history is one that 0.5.0 could leave. That release logged no change of the condition.
func TestOpenDerivesConditionOfOutdatedReplica(t *testing.T) {
	storeOutdated := func(t *task.Task, r *Replica) error {
		r.state.Condition = volumestate.Outdated
		_, err := r.Checkpoint(t)
		return err
	}
	serveAlone := func(t *task.Task, r *Replica) error { r.StartOwnSeries(); return r.syncLog(t) }
	connect := func(t *task.Task, r *Replica) error {
		r.StartSharedSeries(r.position.GetNextSeries())
		return r.syncLog(t)
	}
	missWrite := func(t *task.Task, r *Replica) error {
		blocks, position := rangeset.Range{Count: 1}, r.position+1
		r.commitEntry(entry{kind: kindRecord, position: position, blocks: blocks})
		r.commitEntry(entry{kind: kindClose, flags: flagMissed, position: position, blocks: blocks})
		return r.syncLog(t)
	}
	type step = func(*task.Task, *Replica) error
	for name, test := range map[string]struct {
		steps    []step
		expected volumestate.Condition
	}{
		"missed write":                     {[]step{storeOutdated, missWrite}, volumestate.Outdated},
		"earlier service alone":            {[]step{serveAlone, connect, storeOutdated, missWrite}, volumestate.Outdated},
		"later service alone":              {[]step{storeOutdated, serveAlone}, volumestate.Current},
		"service alone in the checkpoint":  {[]step{storeOutdated, serveAlone, storeOutdated}, volumestate.Current},
		"connection after service alone":   {[]step{storeOutdated, serveAlone, connect}, volumestate.RolledBack},
		"state from before a missed write": {[]step{missWrite}, volumestate.RolledBack},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNode(t, newTestWorld(1), block.NodeA, 1)
			for _, run := range test.steps {
				n.runOnFirst(run)
			}
			for range 2 {
				n.restart(true)
				summary := n.getSummary()
				require.Equal(t, test.expected, summary.Condition)
				require.Equal(t, test.expected != volumestate.Current, summary.Dirty.Count() == n.replicas[0].GetBlocks().Count)
				n.runOnFirst(connect)
			}
		})
	}
}

func TestReplacedImageDoesNotHideOutdatedTable(t *testing.T) {
	require.Equal(t, volumestate.Outdated, combineConditions(volumestate.Outdated, volumestate.ImageReplaced))
}

// restoreState stops the process, and reopens the replica with the metadata files of backup.
func (n *testNode) restoreState(backup world.DiskSnapshot) {
	n.stopProcess(true)
	for _, path := range getTestPaths(0).ListMetadata() {
		n.host.Disk.RestoreFile(backup, path)
	}
	n.reopen()
}

func TestLogExposesStateFromBeforeChangeOfCondition(t *testing.T) {
	for _, conditions := range [][2]volumestate.Condition{{volumestate.Current, volumestate.NeverCopied}, {volumestate.Outdated, volumestate.Current}} {
		n := newTestNode(t, newTestWorld(1), block.NodeA, 1)
		n.runOnFirst(func(t *task.Task, r *Replica) error { return r.SetCondition(t, conditions[0]) })
		backup := n.host.Disk.TakeSnapshot()
		n.runOnFirst(func(t *task.Task, r *Replica) error { return r.SetCondition(t, conditions[1]) })
		n.restoreState(backup)
		require.Equal(t, volumestate.RolledBack, n.replicas[0].GetCondition(), conditions)
	}
}

// storeCondition omits the entry of kindStored, as a crash would, and a payload keeps the next start from retiring the log.
func TestStartExposesOutdatedStateAfterInterruptedReadmission(t *testing.T) {
	n := newPayloadNode(t, 2)
	n.host.Disk.Faults = world.DiskFaults{PathSuffix: getTestPaths(1).Image, WriteErrorRate: 1}
	n.replicas[0], n.replicas[1] = n.replicas[1], n.replicas[0]
	n.logClosed(3, 2)
	n.replicas[0], n.replicas[1] = n.replicas[1], n.replicas[0]
	n.runOnFirst(func(t *task.Task, r *Replica) error { return r.SetCondition(t, volumestate.Outdated) })
	backup := n.host.Disk.TakeSnapshot()
	n.runOnFirst(func(t *task.Task, r *Replica) error { return r.storeCondition(t, volumestate.Current) })
	n.restart(true)
	require.Equal(t, volumestate.Current, n.replicas[0].GetCondition())
	n.restoreState(backup)
	require.Equal(t, volumestate.RolledBack, n.replicas[0].GetCondition())
}
