package volumes

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

func TestCloneThatPassesSampleWaitsForQuarantine(t *testing.T) {
	const size, offset = 64 << 20, 1 << 20
	p, clonePath := startMediumPair(t, true, size)
	p.StopInSync()
	fillerPath := p.GetPath(nodeA, "metadata/quarantine/filler")
	require.NoError(t, os.MkdirAll(filepath.Dir(fillerPath), 0o700))
	require.NoError(t, os.WriteFile(fillerPath, nil, 0o600))
	require.NoError(t, os.Truncate(fillerPath, 256<<20))
	p.StartNodes(nodeA, nodeB)
	p.AwaitProven()
	p.MakePrimary(nodeA)
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.LosePower(1, nodeB)
	p.attachCopy(clonePath)
	ownWrites := pairtest.GenerateData(3, 1<<20)
	p.WriteImage(p.imagePath, offset, ownWrites) // The sample has the start of each 4 MiB.
	// The second start finds the medium recorded.
	for range 2 {
		p.StartNodes(nodeB)
		p.AwaitInSync()
		p.RunScan(nodeA, 1, "verify", "run")
		require.True(t, bytes.Equal(ownWrites, p.ReadImage(p.imagePath, offset, len(ownWrites))))
		p.StopNodes(syscall.SIGTERM, nodeB)
	}
	require.NoError(t, os.Remove(fillerPath))
	p.StartNodes(nodeB)
	p.WaitUntil("the clone is repaired", func() bool { return bytes.Equal(p.expected, p.ReadImage(p.imagePath, 0, size)) })
}
