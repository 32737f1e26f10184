package recovery

import (
	"bytes"
	"os"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/tools/cluster"
	"twindisk/test/pairtest"
)

// Another VM's file that was made from the same template holds the newest writes of an idle volume, as a backup does.
func TestSiblingFileIsNotOverwritten(t *testing.T) {
	t.Parallel()
	const templateCount, volumeSize = 6144, 32 * mib
	for name, own := range map[string]struct{ firstIndex, count int }{
		"one block outside the template": {templateCount + 100, 1},
		"many blocks of the template":    {0, 5000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := pairtest.Start(t, 0, 0)
			paths := []string{p.GetPath(nodeA, namedImageTarget), p.GetPath(nodeB, namedImageTarget)}
			for _, path := range paths {
				require.NoError(t, os.WriteFile(path, nil, 0o600))
			}
			p.RunCommand(nodeA, 0, "volume", "create", "vm00", "--size", strconv.Itoa(volumeSize), "--path-a", paths[0], "--path-b", paths[1])
			for index := 0; index < templateCount; index += 64 {
				writeVersion(p, nodeA, index, 64, "template")
			}
			p.StopNodes(syscall.SIGTERM, nodeB)
			p.AwaitDegraded(nodeA)

			sibling := readFile(t, paths[nodeB])
			copy(sibling[own.firstIndex*block.Size:], generateBlocks("sibling", own.firstIndex, own.count, "own"))
			require.NoError(t, os.WriteFile(paths[nodeB]+".sibling", sibling, 0o600))
			require.NoError(t, os.Rename(paths[nodeB]+".sibling", paths[nodeB]))
			process, err := cluster.StartNode(p.Executable, p.GetPath(nodeB, "node.toml"))
			require.NoError(t, err)
			p.WaitUntil("node b refuses the file", func() bool {
				require.True(t, bytes.Equal(sibling, readFile(t, paths[nodeB])), "node b has changed the file")
				return bytes.Contains(readFile(t, process.LogPath), []byte("accept-image"))
			})
			require.True(t, bytes.Equal(sibling, readFile(t, paths[nodeB])), "node b has changed the file")
		})
	}
}
