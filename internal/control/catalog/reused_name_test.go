package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatErrorDoesNotBlockPeersVolumeWithReusedName(t *testing.T) {
	f := newFixture(t, 1)
	f.a.createWithData("one")
	keptPath := f.b.getKeptPath("one")
	f.b.faults = fileFaults{method: "stat", suffix: "one.img", failureCount: 1000}
	require.ErrorContains(t, f.a.delete("one"), "could not remove its files")
	f.b.faults = fileFaults{}
	f.b.writeImage("one", "customer")
	f.b.stop()
	require.NoError(t, f.a.start(true))
	f.a.createWithData("one")
	f.rejoinB()
	require.Equal(t, f.a.volumes["one"].entry.ID, f.b.volumes["one"].entry.ID)
	require.Equal(t, "customer", f.b.readText(keptPath))
	require.Empty(t, f.b.catalog.ListWarnings())
}
