package volumes

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/pairtest"
)

// Node b serves alone, loses its metadata, and gets its image back as a new file. Only that file has its last write.
func TestBytesOfAcceptedImageWithoutMetadataAreKeptAndReported(t *testing.T) {
	t.Parallel()
	for name, isInterrupted := range map[string]bool{"one start": false, "crash after the merge of the catalogs": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := &mediumPair{Pair: pairtest.Start(t, 0, 0), t: t, expected: pairtest.GenerateData(1, imageSize)}
			path, soleWrite := createFile(t, p.expected), pairtest.GenerateData(2, block.Size)
			p.RunCommand(nodeA, 0, "volume", "adopt", "vm", "--path-a", createFile(t, p.expected), "--path-b", path)
			p.MakePrimary(nodeB)
			p.StopNodes(syscall.SIGTERM, nodeA)
			p.AwaitDegraded(nodeB)
			p.WriteVolume(nodeB, "vm", imageSize-block.Size, soleWrite)
			p.StopNodes(syscall.SIGTERM, nodeB)
			for _, directory := range []string{p.GetPath(nodeB, "metadata"), p.LoadConfig(nodeB).VolatileDirectory()} {
				require.NoError(t, os.RemoveAll(directory))
			}
			require.NoError(t, os.Rename(createFile(t, p.ReadImage(path, 0, imageSize)), path))
			p.StartNodes(nodeA)
			p.WaitUntil("node a is promoted", func() bool { return p.StartCommand(nodeA, "promote", "--force", "--yes").AwaitExitCode() == 0 })
			p.RunCommand(nodeB, 0, "volume", "accept-image", path)
			p.StartNodes(nodeB)
			awaitProblem(p.Pair, nodeB, "discard-local-writes")
			p.RunCommand(nodeB, 0, "rejoin", "--discard-local-writes", "--yes")
			if isInterrupted {
				p.WaitUntil("node b has the volume", func() bool { return len(p.GetStatus(nodeB).Volumes) == 1 })
				p.RestartNodes(syscall.SIGKILL, nodeB)
			}
			p.AwaitProven()
			requireImage(t, p.Pair, path, p.expected)
			paths, _ := filepath.Glob(p.GetPath(nodeA, "metadata/quarantine/*")) // The pattern is valid.
			require.Len(t, paths, 1, "files in the quarantine")
			kept := []byte(pairtest.ReadText(paths[0]))
			require.True(t, bytes.Contains(kept, soleWrite), "the quarantine lacks the overwritten block")
			require.True(t, slices.ContainsFunc(p.ListReports(nodeA), func(report divergence.Report) bool {
				return report.Offset == imageSize-block.Size && report.BlockCount == 1
			}), "the overwritten block is not reported")
		})
	}
}
