package volumes

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

// The growth of a volume without a named image is not checked for overlaps, so its device counts whole.
func TestVolumeInUnusedBytesOfALinkedDeviceIsRefused(t *testing.T) {
	t.Parallel()
	path, size := createFile(t, make([]byte, 2*imageSize)), fmt.Sprint(imageSize/2)
	devices := [2]string{attachRange(t, path, 0), attachRange(t, path, imageSize/2)}
	p := pairtest.Start(t, 0, 0)
	link := p.GetImagePath(nodeA, "first")
	require.NoError(t, os.MkdirAll(filepath.Dir(link), 0o700))
	require.NoError(t, os.Symlink(devices[0], link))
	p.RunCommand(nodeA, 0, "volume", "create", "first", "--size", size)
	require.NotZero(t, p.StartCommand(nodeA, "volume", "create", "second", "--size", size, "--path-a", devices[1]).AwaitExitCode())
}
