package volumes

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

// The run directory repairs the restored log, and the quarantine could not keep the restored image.
func TestRestoreOfLargeRewrittenVolumeNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		t.Run(signal.String(), func(t *testing.T) {
			const size, writeSize = 196 << 20, 4 << 20
			p, backup := pairtest.Start(t, 1, size), pairtest.CreateDirectory(t)
			fillVolume := func(content []byte) {
				for offset := int64(0); offset < size; offset += writeSize {
					p.WriteVolume(nodeA, "vm00", offset, content)
				}
				p.StopNodes(signal, nodeB)
			}
			fillVolume(pairtest.GenerateData(1, writeSize))
			directories := []string{p.GetPath(nodeB, "metadata"), p.GetPath(nodeB, "volumes")}
			runTool(t, "cp", "-a", directories[0], directories[1], backup)
			p.StartNodes(nodeB)
			p.AwaitProven()
			fillVolume(pairtest.GenerateData(2, writeSize))
			for _, directory := range directories {
				require.NoError(t, os.RemoveAll(directory))
			}
			runTool(t, "cp", "-a", backup+"/.", p.GetPath(nodeB, ""))
			p.StartNodes(nodeB)
			p.AwaitProven()
			p.RequireIdentical("vm00")
		})
	}
}
