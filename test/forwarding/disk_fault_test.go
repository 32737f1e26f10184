package forwarding_test

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/guest/client"
	"twindisk/test/campaign/powerloss"
	"twindisk/test/pairtest"
)

func (f fixture) setDiskFault(node block.NodeID, kind powerloss.FaultKind) {
	require.NoError(f.t, powerloss.SetFault(f.LoadConfig(node), powerloss.Fault{Kind: kind}))
}

func returnRoleSoon(node *config.Node) { node.RoleReturnDelay = time.Second }

func (f fixture) awaitPrimary(node block.NodeID) {
	f.t.Helper()
	f.WaitUntil("node "+node.String()+" is the primary of an in-sync pair", func() bool {
		primary, isInSync := f.IsInSync()
		return isInSync && primary == node
	})
}

func TestGuestsOutlastAFaultOfThePrimarysDiskAndGetTheRoleBack(t *testing.T) {
	for _, kind := range []powerloss.FaultKind{powerloss.FailingWrites, powerloss.HungDisk} {
		t.Run(string(kind), func(t *testing.T) {
			f := startFixture(t, 4, returnRoleSoon)
			load := f.startGuests(4, client.VhostUser)
			f.setDiskFault(nodeA, kind)
			f.AwaitDegraded(nodeB)
			f.RunCommand(nodeB, 0, "volume", "snapshot", "create", "vm00", "nightly")
			f.waitForGuestWrites(nodeA)
			f.setDiskFault(nodeA, "")
			f.awaitPrimary(nodeB)
			load.WaitForSeconds(3)
			require.Len(t, f.GetStatus(nodeB).Snapshots, 1, "the role has returned beside a snapshot")
			f.RunCommand(nodeB, 0, "volume", "snapshot", "delete", "vm00", "nightly")
			f.awaitPrimary(nodeA)
			require.Zero(t, f.finishGuests(load).Reconnects)
			f.StopInSync()
			f.RequireIdentical("vm00", "vm01", "vm02", "vm03")
		})
	}
}

// waitForGuestWrites waits until each volume has completed more writes of the node's clients.
func (f fixture) waitForGuestWrites(node block.NodeID) {
	f.t.Helper()
	before, err := f.GetService(node).GetStatistics(f.t.Context())
	require.NoError(f.t, err)
	for index := range before {
		f.WaitUntil("a guest writes", func() bool {
			after, err := f.GetService(node).GetStatistics(f.t.Context())
			return err == nil && after[index].Operations[block.OpWrite].Bytes > before[index].Operations[block.OpWrite].Bytes
		})
	}
}

func TestGuestsOutlastADaemonWithoutADiskAndItsReplacement(t *testing.T) {
	f := startFixture(t, 2, returnRoleSoon)
	disk := f.openDisk(f.getTarget(nodeA, client.VhostUser, "vm01"), client.Options{ReconnectTimeout: pairtest.WaitTimeout})
	load := f.startGuests(1, client.VhostUser, "--reconnect")
	f.setDiskFault(nodeA, powerloss.FailingWrites)
	f.AwaitDegraded(nodeB)
	settings := f.LoadConfig(nodeA)
	for index, damage := range []func() error{
		func() error { return os.WriteFile(settings.MetadataDirectory(), nil, 0o600) },
		func() error { return os.MkdirAll(settings.MetadataDirectory()+"/superblock", 0o700) },
	} {
		f.StopNodes(syscall.SIGTERM, nodeA)
		f.setDiskFault(nodeA, "")
		require.NoError(t, os.RemoveAll(settings.MetadataDirectory()))
		require.NoError(t, damage())
		f.StartNodes(nodeA)
		require.Contains(t, strings.Join(f.GetStatus(nodeA).Problems, "\n"), "only forwards")
		f.RequireRefusal(nodeA, "only forwards", "volume", "attach", "vm00")
		f.RequireContent(nodeB, "vm01", 512, f.writeData(disk, uint64(index)))
	}

	f.StopNodes(syscall.SIGTERM, nodeA)
	for _, directory := range []string{settings.MetadataDirectory(), settings.VolumeDirectory(), powerloss.GetDirectory(settings)} {
		require.NoError(t, os.RemoveAll(directory))
	}
	f.StartNodes(nodeA)
	f.awaitPrimary(nodeA)
	f.writeData(disk, 3)
	f.finishGuests(load)
	f.StopInSync()
	f.RequireIdentical("vm00", "vm01")
}

func TestToolConnectsWhileWritesAreHeld(t *testing.T) {
	f := startFixture(t, 1, func(node *config.Node) { node.DegradedWrites = config.RefuseDegradedWrites })
	f.StopNodes(syscall.SIGKILL, nodeB)
	f.AwaitDegraded(nodeA)
	disk := f.openDisk(f.getTarget(nodeA, client.NBD, "vm00"), client.Options{})
	f.openDisk(f.getTarget(nodeA, client.NBD, "vm00"), client.Options{}).Close()
	data, done := pairtest.GenerateData(1, 4096), make(chan error, 1)
	go func() { done <- disk.Write(t.Context(), 0, data) }()
	f.StartNodes(nodeB)
	require.NoError(t, <-done)
	f.RequireContent(nodeA, "vm00", 0, data)
}
