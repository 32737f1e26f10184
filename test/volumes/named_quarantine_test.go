package volumes

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
)

func TestDeletionLeavesQuarantineOfNamedImage(t *testing.T) {
	t.Parallel()
	for name, hasNamedPrimary := range map[string]bool{"both": true, "secondary": false} {
		t.Run(name, func(t *testing.T) { checkQuarantineOfNamedImage(t, hasNamedPrimary) })
	}
}

func checkQuarantineOfNamedImage(t *testing.T, hasNamedPrimary bool) {
	p, data, overwritten := pairtest.Start(t, 0, 0), pairtest.GenerateData(1, 1<<20), pairtest.GenerateData(2, block.Size)
	path, arguments := p.GetPath(nodeA, "volumes/vm.img"), []string{"volume", "adopt", "vm", "--path-b", createFile(t, data)}
	if hasNamedPrimary {
		path = createFile(t, data)
		arguments = append(arguments, "--path-a", path)
	} else {
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
	p.RunCommand(nodeA, 0, arguments...)
	p.AwaitProven()
	p.WriteImage(path, 0, overwritten)
	p.RequireContent(nodeA, "vm", 0, data)
	p.WaitUntil("the block is repaired", func() bool { return string(p.ReadImage(path, 0, block.Size)) == string(data[:block.Size]) })
	p.RunCommand(nodeA, 0, "volume", "delete", "vm")
	paths, err := filepath.Glob(p.GetPath(nodeA, "metadata/quarantine/vm.offset-0.*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	saved, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.Equal(t, overwritten, saved)
}
