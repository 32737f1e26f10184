package volumes

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
)

func TestContainerIsImportedByItsFormatAndNotAdopted(t *testing.T) {
	t.Parallel()
	p, directory, disk := pairtest.Start(t, 0, 0), t.TempDir(), pairtest.GenerateData(1, 1<<20)
	rawPath := filepath.Join(directory, "raw")
	require.NoError(t, os.WriteFile(rawPath, disk, 0o600))
	for format, options := range map[string]string{"qcow2": "compat=1.1", "vpc": "subformat=fixed,force_size=on", "vmdk": "subformat=streamOptimized"} {
		path := filepath.Join(directory, format)
		output, err := exec.Command("qemu-img", "convert", "-f", "raw", "-O", format, "-o", options, rawPath, path).CombinedOutput()
		require.NoError(t, err, "%s", output)
		p.RequireRefusal(pairtest.A, "--format "+format, "volume", "adopt", format, "--path-a", path)
		p.RequireRefusal(pairtest.A, "--format "+format, "volume", "import", format, path, "--format", "raw")
		p.RunCommand(pairtest.A, 0, "volume", "import", format, path, "--format", format)
		p.RequireContent(pairtest.A, format, 0, disk)
	}

	copy(disk, "QFI\xfb")
	require.NoError(t, os.WriteFile(rawPath, disk, 0o600))
	for range 2 {
		p.RunCommand(pairtest.A, 0, "volume", "adopt", "guest", "--path-a", rawPath, "--allow-any-header", "--if-not-exists")
	}
	p.RequireContent(pairtest.A, "guest", 0, disk)
}

func TestResizeAddsAnIncrement(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, 1<<20)
	for _, step := range []struct {
		size     string
		expected int64
	}{{"+2M", 3 << 20}, {"+4K", 3<<20 + block.Size}, {"4M", 4 << 20}} {
		p.RunCommand(pairtest.A, 0, "volume", "resize", "vm00", "--size", step.size)
		require.Equal(t, step.expected, p.GetStatus(pairtest.A).Volumes[0].ReadySize)
	}
	p.RequireRefusal(pairtest.A, "missing", "volume", "resize", "missing", "--size", "+1M")
}
