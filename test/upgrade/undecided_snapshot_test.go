package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
)

func TestRepairFromSecondaryFailsSnapshot(t *testing.T) {
	p, copies := startWithUndecidedBlock(t)
	primary := p.AwaitInSync()
	p.RunCommand(primary, 0, "volume", "snapshot", "create", "vm00", "backup")
	p.RunCommand(primary, 1, "repair", "--source", primary.Peer().String(), "vm00", "--dry-run")
	require.Equal(t, admin.SnapshotReady, p.GetStatus(primary).Snapshots[0].State)

	p.RunCommand(primary, 0, "repair", "--source", primary.Peer().String(), "vm00")
	p.RequireContent(primary, "vm00", collidingBlock*block.Size, copies[primary.Peer()])
	require.Equal(t, admin.SnapshotFailed, p.GetStatus(primary).Snapshots[0].State)
	p.RunCommand(primary, 0, "volume", "snapshot", "create", "vm00", "later")
}
