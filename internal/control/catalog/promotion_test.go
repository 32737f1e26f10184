package catalog

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/metadata"
)

// promoteA restarts node a as after a forced promotion. It has missed what serveAlone does on node b.
func (f *fixture) promoteA(serveAlone func()) {
	f.a.stop()
	f.term++
	require.NoError(f, f.b.start(true))
	serveAlone()
	f.b.stop()
	f.term, f.a.isPromoted = f.term+100, true
	f.a.record.ForcedTerm = f.term
	require.NoError(f, f.a.start(true))
}

func (f *fixture) rejoinB() {
	require.NoError(f, errors.Join(f.b.start(false), f.merge(onlyAListed)))
}

func newNamedSpec(name, path string) admin.VolumeSpec {
	return admin.VolumeSpec{Name: name, Size: volumeSize, Provisioning: admin.Thick, Paths: [2]string{path, path}}
}

func TestRejoinSetsAsideVolumeThatPromotedNodeLacks(t *testing.T) {
	f := newFixture(t, 1)
	f.a.disk.SetBlock("/dev/used", 0, []byte("foreign"))
	var entry Entry
	f.promoteA(func() {
		f.b.disk.SetBlock("/dev/used", 0, nil)
		require.NoError(t, f.b.create(newNamedSpec("named", "/dev/used")))
		f.writeData("named")
		f.b.createWithData("vm")
		entry = f.b.volumes["vm"].entry
	})
	f.a.acceptImage("/dev/used")
	f.rejoinB()
	f.a.requireData()
	f.b.requireData()
	f.b.requireKeptImage(entry)
	require.Equal(t, []string{"foreign", "named"}, []string{f.a.readText("/dev/used"), f.b.readText("/dev/used")})
}

func TestRejoinKeepsBothImagesOfUnfinishedFirstCopy(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		f := newFixture(t, 1)
		f.a.createWithData("vm", "other")
		entry := f.a.volumes["vm"].entry
		f.promoteA(func() {})
		f.a.volumes["vm"].isIncomplete = true
		if isDeleted {
			require.NoError(t, f.a.delete("vm"))
		}
		f.rejoinB()
		f.a.requireData("other")
		f.b.requireData("other")
		f.b.requireKeptImage(entry)
		f.a.requireKeptImage(entry)
	}
}

// A creation that begins after the promotion may span a change of the term.
func TestCreationAfterPromotionFinishesInLaterTerm(t *testing.T) {
	f := newFixture(t, 1)
	f.promoteA(func() {})
	require.NoError(t, f.a.finishChange(func(t *task.Task) (Entry, error) {
		defer func() { f.term++ }()
		return f.a.catalog.Create(t, newSpec("vm"))
	}))
}

func TestRejoinKeepsVolumeThatOnlyPeerFinished(t *testing.T) {
	for _, command := range []string{"none", "delete", "create"} {
		t.Run(command, func(t *testing.T) {
			f := newFixture(t, 1)
			require.NoError(t, f.a.run(func(t *task.Task) error { _, err := f.a.catalog.Create(t, newSpec("vm")); return err }))
			keptPath := fmt.Sprintf("%s.%016x.kept", getImagePath("vm"), f.a.volumes["vm"].entry.ID)
			f.promoteA(func() { f.b.createWithData("vm") })
			switch command {
			case "delete":
				require.NoError(t, f.a.delete("vm"))
			case "create":
				f.a.createWithData("vm")
			}
			f.rejoinB()
			require.Equal(t, "vm", f.b.readText(keptPath))
			if command == "create" {
				f.a.requireData("vm")
			} else {
				f.a.requireData()
			}
		})
	}
}

func TestRejoinLeavesConflictingNamedImage(t *testing.T) {
	f := newFixture(t, 1)
	f.createNamedWithData("old")
	f.promoteA(func() {
		require.NoError(t, errors.Join(f.b.delete("old"), f.b.create(newNamedSpec("new", "/dev/old"))))
		f.writeData("new")
	})
	for range 2 {
		f.rejoinB()
		f.a.requireData("old")
		require.Equal(t, "/dev/old", f.a.volumes["old"].image.Path)
		require.Equal(t, getImagePath("old"), f.b.volumes["old"].image.Path)
		require.Equal(t, "new", f.b.readText("/dev/old"))
	}
}

func TestVolumeWhoseTombstoneWasDroppedStaysDeleted(t *testing.T) {
	stale := metadata.Catalog{Generation: metadata.Generation{Term: 1, Counter: 2}}
	stale = stale.With(Entry{ID: 1, VolumeSpec: newSpec("old"), ReadySize: volumeSize, Generation: stale.Generation})
	var current metadata.Catalog
	for index := range uint64(metadata.MaxTombstoneCount) {
		current.Generation = metadata.Generation{Term: 2, Counter: 4 + index}
		current.Tombstones = append(current.Tombstones, metadata.Tombstone{ID: 2 + index, Generation: current.Generation})
	}
	for _, c := range []struct{ isPeerListed, isPromoted bool }{{}, {isPeerListed: true}, {isPromoted: true}} {
		merged, err := mergeCatalogs([2]replica{
			{Catalog: current, IsTrusted: true, isListed: true}, {Catalog: stale, IsTrusted: true, isListed: c.isPeerListed, hasDefect: true},
		}, membership.Record{Term: 2, IsForced: c.isPromoted})
		require.NoError(t, err)
		tombstone, _ := merged.FindTombstone(1)
		require.True(t, len(merged.Volumes) == 0 && tombstone.KeepsImage, "%+v", c)
	}
}
