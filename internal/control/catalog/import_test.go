package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
	"twindisk/internal/storage/format4/logstate"
)

func (n *node) beginImport(name string) {
	spec := newSpec(name)
	spec.IsImporting = true
	require.NoError(n, n.create(spec))
}

func (n *node) finishImport(name string) error {
	n.writeData(name)
	return n.run(func(t *task.Task) error { return n.catalog.FinishImport(t, n.volumes[name].entry.ID) })
}

func TestUnfinishedImportOfPeerDoesNotLockFinishedVolume(t *testing.T) {
	f := newFixture(t, 1)
	f.promoteA(func() { f.b.beginImport("vm") })
	f.a.beginImport("vm")
	require.NoError(t, f.a.finishImport("vm"))
	f.rejoinB()
	f.a.requireData("vm")
	require.False(t, f.a.volumes["vm"].entry.IsImporting)
	require.False(t, f.b.volumes["vm"].entry.IsImporting)
}

func TestImportThatOnlyPeerHasFinishedReturnsToPromotedNode(t *testing.T) {
	f := newFixture(t, 1)
	f.a.beginImport("vm")
	f.promoteA(func() { require.NoError(t, f.b.finishImport("vm")) })
	f.a.volumes["vm"].stage = logstate.Unfinished
	f.rejoinB()
	require.False(t, f.a.volumes["vm"].entry.IsImporting)
	require.False(t, f.b.volumes["vm"].entry.IsImporting)
	require.True(t, f.a.volumes["vm"].isOutdated)
	f.b.requireData("vm")
}

func TestImportOfUnknownStageIsReplacedOnlyAfterAcceptance(t *testing.T) {
	f := newFixture(t, 1)
	f.a.beginImport("vm")
	f.promoteA(func() { require.NoError(t, f.b.finishImport("vm")) })
	require.NoError(t, f.b.start(false))
	for range 2 {
		require.ErrorContains(t, f.merge(onlyAListed), "accept-image /volumes/vm.img")
		require.False(t, f.a.volumes["vm"].isOutdated)
		require.True(t, f.a.volumes["vm"].entry.IsImporting)
	}
	f.a.acceptImage("/volumes/vm.img")
	require.NoError(t, f.merge(onlyAListed))
	require.True(t, f.a.volumes["vm"].isOutdated)
	require.False(t, f.a.volumes["vm"].entry.IsImporting)
	f.b.requireData("vm")
}

func TestRepeatedImportOnPromotedNodeKeepsPeersFinishedImage(t *testing.T) {
	f := newFixture(t, 1)
	f.a.beginImport("vm")
	keptPath := f.a.getKeptPath("vm")
	f.promoteA(func() { require.NoError(t, f.b.finishImport("vm")) })
	require.NoError(t, f.a.delete("vm"))
	f.a.beginImport("vm")
	f.rejoinB()
	require.Equal(t, "vm", f.b.readText(keptPath))
}

func TestImportIsFinishedOnlyDurably(t *testing.T) {
	f := newFixture(t, 1)
	f.a.beginImport("vm")
	f.b.disk.Faults.IsFull = true
	require.Error(t, f.a.finishImport("vm"))
	require.True(t, f.a.volumes["vm"].entry.IsImporting)
}
