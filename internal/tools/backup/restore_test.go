package backup

import (
	"context"
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
)

func TestRollbackWaitsUntilTheConnectionOfAStoppedVMIsReleased(t *testing.T) {
	f := newFixture(t)
	f.addBackup("root", "data")
	backups, err := f.List()
	require.NoError(t, err)
	statusCount, errRollbackStarted := 0, errors.New("the rollback has started")
	node := Node{NBDSocketPath: filepath.Join(t.TempDir(), "nbd.sock")}
	node.GetStatus = func(context.Context) (admin.Status, error) {
		statusCount++
		return admin.Status{Role: admin.Primary, Volumes: []admin.Volume{
			{VolumeSpec: admin.VolumeSpec{Name: "root"}, ReadySize: 1 << 20},
			{VolumeSpec: admin.VolumeSpec{Name: "data"}, ReadySize: 1 << 20, Attached: statusCount <= 3},
		}}, nil
	}
	node.StartRollback = func(context.Context, uint64) error { return errRollbackStarted }
	_, err = f.Restore(t.Context(), node, backups[0], RestoreOptions{Pace: unlimited, IsInPlace: true})
	require.ErrorIs(t, err, errRollbackStarted)
}
