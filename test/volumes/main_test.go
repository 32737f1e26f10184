// Package volumes tests the volume commands on real node processes.
package volumes

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/test/pairtest"
)

var isFullSize = flag.Bool("full", false, "run at the sizes that docs/guide/volumes.md reports")

const (
	nodeA, nodeB = pairtest.A, pairtest.B
	imageSize    = 16 << 20
)

func TestMain(m *testing.M) { pairtest.RunTests(m) }

func createFile(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "an image.raw")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

// createDevice returns a loop device with content. Call it before starting the pair that opens it.
func createDevice(t *testing.T, content []byte) string {
	output, err := exec.Command("losetup", "--find", "--show", createFile(t, content)).CombinedOutput()
	require.NoError(t, err, "loop devices need root and losetup (run `make test`): %s", output)
	device := strings.TrimSpace(string(output))
	t.Cleanup(func() { require.NoError(t, exec.Command("losetup", "--detach", device).Run()) })
	return device
}

// findVolume returns a zero value if node lacks the volume.
func findVolume(p *pairtest.Pair, node block.NodeID, name string) admin.Volume {
	volumes := p.GetStatus(node).Volumes
	if index := slices.IndexFunc(volumes, func(volume admin.Volume) bool { return volume.Name == name }); index >= 0 {
		return volumes[index]
	}
	return admin.Volume{}
}

func getAllocatedBytes(t *testing.T, path string) int64 {
	var status syscall.Stat_t
	require.NoError(t, syscall.Stat(path, &status))
	return status.Blocks * 512
}

// requireClean requires that the copies match, and that no divergence was ever reported.
func requireClean(t *testing.T, p *pairtest.Pair) {
	t.Helper()
	p.RunScan(p.AwaitInSync(), 0, "verify", "run")
	require.Empty(t, p.ListReports(nodeA))
	require.Empty(t, p.ListReports(nodeB))
}
