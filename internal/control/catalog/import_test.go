package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
	"twindisk/internal/storage/volumestate"
)

func (n *node) beginImport(name string) {
	spec := newSpec(name)
	spec.IsImporting = true
	require.NoError(n, n.create(spec))
}

func (n *node) finishImport(name string) error {
	n.writeData(name)
	return n.run(func(t *task.Task) error { return n.catalog.SetImporting(t, n.volumes[name].entry.ID, false) })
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

func TestImportThatOnlyPeerHasFinishedKeepsBothImages(t *testing.T) {
	f := newFixture(t, 1)
	f.a.beginImport("vm")
	f.writeData("vm")
	entry := f.a.volumes["vm"].entry
	f.promoteA(func() { require.NoError(t, f.b.finishImport("vm")) })
	f.rejoinB()
	f.a.requireData()
	f.a.requireKeptImage(entry)
	f.b.requireKeptImage(entry)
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

func (n *node) startRollback(name string) {
	entry := n.volumes[name].entry
	require.NoError(n, n.run(func(t *task.Task) error { return n.catalog.SetImporting(t, entry.ID, true) }))
}

func TestRollbackReachesBothCatalogs(t *testing.T) {
	f := newFixture(t, 1)
	f.a.beginImport("vm")
	require.NoError(t, f.a.finishImport("vm"))
	f.a.startRollback("vm")
	require.True(t, f.a.volumes["vm"].entry.IsImporting)
	require.True(t, f.b.volumes["vm"].entry.IsImporting)
}

func TestRollbackOutlastsPromotionWithUntrustedCatalog(t *testing.T) {
	f := newFixture(t, 1)
	f.a.createWithData("vm")
	f.a.startRollback("vm")
	f.a.history.Stage = volumestate.Finished
	f.a.replaceFile(getImagePath("vm"), "vm")
	err := f.a.start(false)
	require.ErrorIs(t, err, ErrForeignImage)
	f.a.catalog.AwaitPeer(err)
	f.a.acceptImage(getImagePath("vm"))
	require.NoError(t, f.a.run(f.a.catalog.ForceTrust))
	require.True(t, f.a.volumes["vm"].entry.IsImporting)
}

func TestRejoinKeepsVolumeThatPromotedNodeRollsBack(t *testing.T) {
	f := newFixture(t, 1)
	f.a.createWithData("vm")
	f.promoteA(func() {})
	f.a.startRollback("vm")
	f.rejoinB()
	for _, n := range []*node{f.a, f.b} {
		n.requireData("vm")
		require.True(t, n.volumes["vm"].entry.IsImporting)
	}
	require.NoError(t, f.a.finishImport("vm"))
	require.True(t, f.b.volumes["vm"].entry.IsFinished())
}
