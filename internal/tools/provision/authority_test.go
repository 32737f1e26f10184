package provision

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInitRefusesToReplaceMissingAuthority(t *testing.T) {
	for _, movedPath := range []string{"ca", "ca/ca.crt"} {
		fleet, options := Fleet(t.TempDir()), WitnessOptions{Addresses: []string{"192.0.2.1"}}
		require.NoError(t, fleet.CreateWitness(options))
		backupPath := filepath.Join(t.TempDir(), "moved")
		require.NoError(t, os.Rename(fleet.join(movedPath), backupPath))
		require.ErrorContains(t, fleet.CreateWitness(options), "restore")
		require.NoFileExists(t, fleet.join("ca", "ca.crt"))
		require.NoError(t, os.Rename(backupPath, fleet.join(movedPath)))
		require.NoError(t, fleet.CreateWitness(options))
	}
}
