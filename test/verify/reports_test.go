package verify

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

// The reports are of repaired blocks, which no scan could find again.
func TestPeerRestoresDamagedReports(t *testing.T) {
	t.Parallel()
	replaceByFile := func(path string) error {
		if err := os.RemoveAll(path); err != nil {
			return err
		}
		return os.WriteFile(path, []byte("not a directory"), 0o600)
	}
	for name, damage := range map[string]func(directory string) error{
		"missing":   func(directory string) error { return os.RemoveAll(directory + "/reports") },
		"truncated": func(directory string) error { return os.Truncate(directory+"/reports/reports", 30) },
		"garbage": func(directory string) error {
			return os.WriteFile(directory+"/reports/reports", pairtest.GenerateData(3, 4096), 0o600)
		},
		"reports is a file":    func(directory string) error { return replaceByFile(directory + "/reports") },
		"quarantine is a file": func(directory string) error { return replaceByFile(directory + "/quarantine") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := pairtest.Start(t, 1, volumeSize)
			writeData(p)
			damageBlocks(p, nodeA, 1, 1)
			damageBlocks(p, nodeB, 2, 1)
			p.RunScan(nodeA, 1, "verify", "run")
			expected := []string{"1+1 checksum-mismatch a repaired", "2+1 checksum-mismatch b repaired"}
			awaitReports(t, p, expected...)
			p.StopInSync()
			require.NoError(t, damage(p.GetPath(nodeA, "metadata")))
			p.StartNodes(nodeA, nodeB)
			p.AwaitInSync()
			awaitReports(t, p, expected...)
		})
	}
}
