package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The superblock has no offset of the log yet, so only the image shows that the volume has existed.
func TestImageWithDataExposesLossOfAllMetadata(t *testing.T) {
	f := newFixture(t)
	f.writeDurably(1)
	f.host.PowerOff()
	for _, path := range testPaths.ListMetadata() {
		f.disk.RemoveFile(path)
	}
	f.load(0)
	f.recover()
	require.True(t, f.replica.GetHealth().IsRestored)
}
