package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Only a replaced disk of node b has the volume, and node a has a file without metadata at its path.
func TestVolumeOfReplacedDiskTouchesNoFileOfPrimary(t *testing.T) {
	for _, text := range []string{"", "backup"} {
		f := newFixture(t, 1)
		f.a.createWithData("shared")
		var keptPath string
		f.promoteA(func() {
			f.b.createWithData("extra")
			keptPath = f.b.getKeptPath("extra")
		})
		f.a.isPromoted = false
		f.a.writeImage("extra", text)
		f.rejoinB()
		f.a.requireData("shared")
		f.a.requireImage("extra", text)
		require.Equal(t, "extra", f.b.readText(keptPath))
	}
}
