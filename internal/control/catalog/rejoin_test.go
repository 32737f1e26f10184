package catalog

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
)

func (n *node) getKeptPath(name string) string {
	return fmt.Sprintf("%s.%016x.kept", getImagePath(name), n.volumes[name].entry.ID)
}

func TestRemovalWarningAdvisesNoDeletion(t *testing.T) {
	f := newFixture(t, 1)
	f.a.createWithData("one")
	f.b.faults = fileFaults{method: "remove", suffix: getStatePath(f.b.volumes["one"].entry.ID), failureCount: 1000}
	require.ErrorContains(t, f.a.delete("one"), "repeat `twindisk volume delete one`")
	f.a.createWithData("one")
	warnings := f.b.catalog.ListWarnings()
	require.Len(t, warnings, 1)
	require.NotContains(t, warnings[0], "volume delete")
	require.NotContains(t, warnings[0], "volume one is deleted")
}

func TestPromotedNodeFinishesNoEarlierCreation(t *testing.T) {
	for _, command := range []string{"resize", "running creation", "set and create"} {
		t.Run(command, func(t *testing.T) {
			f := newFixture(t, 1)
			require.NoError(t, f.a.run(func(t *task.Task) error { _, err := f.a.catalog.Create(t, newSpec("vm")); return err }))
			entry, keptPath := f.a.volumes["vm"].entry, f.a.getKeptPath("vm")
			f.promoteA(func() { f.b.createWithData("vm") })
			switch command {
			case "resize":
				require.ErrorContains(t, f.a.resize("vm", volumeSize), "may have its data")
			case "running creation":
				require.ErrorContains(t, f.a.run(func(t *task.Task) error { return f.a.catalog.MarkReady(t, entry) }), "may have its data")
			default:
				require.NoError(t, f.a.run(func(t *task.Task) error {
					return f.a.catalog.SetLimits(t, admin.LimitChange{Name: "vm", IOPS: new(int64(100))})
				}))
				f.a.createWithData("vm")
				f.rejoinB()
				require.True(t, f.b.hasFile(keptPath))
				return
			}
			f.rejoinB()
			require.Equal(t, "vm", f.b.readText(keptPath))
		})
	}
}

func TestRejoinWaitsUntilSupersededImageIsRenamed(t *testing.T) {
	for _, method := range []string{"rename", "stat"} {
		for skipCount := range 3 {
			f := newFixture(t, 1)
			var keptPath string
			f.promoteA(func() { f.b.createWithData("one"); keptPath = f.b.getKeptPath("one") })
			f.a.writeImage("one", "backup")
			require.NoError(t, errors.Join(f.a.create(adoptionSpec), f.b.start(false)))
			f.b.faults = fileFaults{method: method, suffix: "one.img", skipCount: skipCount, failureCount: 1}
			if f.merge(onlyAListed) != nil {
				f.rejoinB()
			}
			require.True(t, f.b.hasFile(keptPath), "%s fails after %d calls", method, skipCount)
			require.Equal(t, "one", f.b.readText(keptPath))
		}
	}
}

func TestRejoinRenamesNamedImageAtDefaultPath(t *testing.T) {
	f := newFixture(t, 1)
	var keptPath string
	f.promoteA(func() {
		f.b.writeImage("one", "customer")
		require.NoError(t, f.b.create(admin.VolumeSpec{Name: "one", Provisioning: admin.Adopted, Paths: [2]string{"", getImagePath("one")}}))
		keptPath = f.b.getKeptPath("one")
	})
	f.a.writeImage("one", "backup")
	require.NoError(t, f.a.create(adoptionSpec))
	f.rejoinB()
	require.True(t, f.b.hasFile(keptPath))
	require.Equal(t, "customer", f.b.readText(keptPath))
}

func TestRemovalAfterStatErrorWaitsForOperator(t *testing.T) {
	for index := range 2 {
		f := newFixture(t, 1)
		f.a.createWithData("one")
		n := []*node{f.a, f.b}[index]
		n.faults = fileFaults{method: "stat", suffix: "one.img", failureCount: 1000}
		require.ErrorContains(t, f.a.delete("one"), "could not remove its files")
		n.faults = fileFaults{}
		n.writeImage("one", "customer")
		f.a.createWithData("two")
		require.NoError(t, n.start(false))
		n.requireImage("one", "customer")
		require.Len(t, n.catalog.ListWarnings(), 1)
	}
}
