package forwarding_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/guest/client"
	"twindisk/test/pairtest"
)

func TestGuestsKeepTheirConnectionsThroughRoleChanges(t *testing.T) {
	for _, protocol := range protocols {
		t.Run(string(protocol), func(t *testing.T) {
			f := startFixture(t, 4)
			load := f.startGuests(4, protocol)
			for range 2 {
				f.moveRole(nodeB)
				load.WaitForSeconds(1)
				f.moveRole(nodeA)
			}
			f.moveRole(nodeB)
			require.Zero(t, f.finishGuests(load).Reconnects)
			f.StopInSync()
			f.RequireIdentical("vm00", "vm01", "vm02", "vm03")
		})
	}
}

func TestForwardedGuestsOutlastRestartsOfEitherDaemon(t *testing.T) {
	f := startFixture(t, 4)
	load := f.startGuests(4, client.VhostUser, "--reconnect")
	f.moveRole(nodeB)
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		for _, node := range pairtest.Nodes {
			require.Equal(t, nodeB, f.RestartNodes(signal, node))
			load.WaitForSeconds(1)
		}
	}
	f.finishGuests(load)
}

func TestSecondaryStopsWhileItsRequestsHaveNoPrimary(t *testing.T) {
	f := startFixture(t, 1)
	disk := f.openDisk(f.getTarget(nodeA, client.VhostUser, "vm00"), client.Options{ReconnectTimeout: pairtest.WaitTimeout})
	f.moveRole(nodeB)
	f.StopNodes(syscall.SIGKILL, nodeB)
	data, done := pairtest.GenerateData(1, 4096), make(chan error, 1)
	go func() { done <- disk.Write(t.Context(), 0, data) }()
	f.WaitUntil("the write is held", func() bool {
		volumes, _ := f.GetService(nodeA).GetStatistics(t.Context())
		return len(volumes) == 1 && volumes[0].InFlightCount == 1
	})
	f.StopNodes(syscall.SIGTERM, nodeA)
	require.NotContains(t, pairtest.ReadText(f.GetPath(nodeA, "node.log")), "shut down cleanly")
	f.StartNodes(nodeA, nodeB)
	require.NoError(t, <-done)
	f.RequireContent(f.AwaitInSync(), "vm00", 0, data)
}

func TestCommandsOnThePrimaryApplyToForwardedClients(t *testing.T) {
	f := startFixture(t, 1)
	disk := f.openDisk(f.getTarget(nodeA, client.VhostUser, "vm00"), client.Options{})
	f.moveRole(nodeB)
	first := f.writeData(disk, 1)

	f.RequireRefusal(nodeA, "is the secondary", "volume", "snapshot", "create", "vm00", "nightly")
	f.RunCommand(nodeB, 0, "volume", "snapshot", "create", "vm00", "nightly")
	second := f.writeData(disk, 2)
	f.RequireContent(nodeB, "vm00@nightly", 512, first)
	f.RequireContent(nodeB, "vm00", 512, second)

	require.True(t, f.GetStatus(nodeB).Volumes[0].Attached)
	f.RequireRefusal(nodeB, "a client of the other node", "volume", "delete", "vm00")
	_, err := client.Open(f.getTarget(nodeB, client.VhostUser, "vm00"), client.Options{})
	require.Error(t, err, "a second VM was admitted")

	f.RunCommand(nodeB, 0, "volume", "set", "vm00", "--iops", "50", "--burst", "100ms")
	f.WaitUntil("the limit delays the client on its node", func() bool {
		// One request at a time stays below the limit on a slow disk. These exceed the burst, and arrive at once.
		var reads errgroup.Group
		for range 20 {
			reads.Go(func() error { return disk.Read(t.Context(), 0, make([]byte, block.Size)) })
		}
		require.NoError(t, reads.Wait())
		volumes, err := f.GetService(nodeA).GetStatistics(t.Context())
		return err == nil && volumes[0].ThrottledTime > 0
	})

	f.RunCommand(nodeB, 0, "volume", "resize", "vm00", "--size", "32M")
	disk.Close()
	f.WaitUntil("the volume is released", func() bool { return !f.GetStatus(nodeB).Volumes[0].Attached })
	grown := f.openDisk(f.attachVolume(nodeA, "vm00"), client.Options{})
	require.NoError(t, grown.Write(t.Context(), 32<<20-4096, first[:4096]))
	grown.Close()
	f.WaitUntil("the volume is deleted", func() bool { return f.GetService(nodeB).DeleteVolume(t.Context(), "vm00") == nil })
	f.WaitUntil("the secondary has removed its socket", func() bool {
		_, err := os.Stat(f.GetPath(nodeA, "vhost/vm00.sock"))
		return os.IsNotExist(err)
	})
}

func TestSecondaryServesANewClientOnlyWithAURI(t *testing.T) {
	f := startFixture(t, 1)
	for _, protocol := range protocols {
		_, err := client.Open(f.getTarget(nodeB, protocol, "vm00"), client.Options{})
		require.Error(t, err)
	}
	var target client.Target
	f.WaitUntil("the secondary knows the volume", func() bool {
		_, err := f.GetService(nodeB).AttachVolume(t.Context(), "vm00")
		return err == nil
	})
	target = f.attachVolume(nodeB, "vm00")
	disk := f.openDisk(target, client.Options{})
	f.RequireContent(nodeA, "vm00", 512, f.writeData(disk, 1))
	f.moveRole(nodeB)
	f.moveRole(nodeA)
	f.RequireContent(nodeA, "vm00", 512, f.writeData(disk, 2))

	data := f.writeData(f.openDisk(f.attachVolume(nodeA, "vm00"), client.Options{}), 3)
	require.Error(t, disk.Write(t.Context(), 512, make([]byte, 4096)))
	f.RequireContent(nodeA, "vm00", 512, data)
	f.WaitUntil("the replaced URI is refused", func() bool {
		replaced, err := client.Open(target, client.Options{})
		if err == nil {
			replaced.Close()
		}
		return err != nil
	})
}

func TestRestartVMsFencesTheRemainingClients(t *testing.T) {
	for _, protocol := range protocols {
		t.Run(string(protocol), func(t *testing.T) {
			f := startFixture(t, 1)
			disk := f.openDisk(f.getTarget(nodeA, protocol, "vm00"), client.Options{})
			f.writeData(disk, 1)
			f.RunCommand(nodeA, 0, "switchover", "--restart-vms")
			data := f.writeData(f.openDisk(f.getTarget(nodeB, protocol, "vm00"), client.Options{}), 2)
			require.Error(t, disk.Write(t.Context(), 512, make([]byte, 4096)))
			f.RequireContent(nodeB, "vm00", 512, data)
		})
	}
}

func TestRoleOnlyIsRefusedIfTheHooksMoveVMsWithTheRole(t *testing.T) {
	f := startFixture(t, 1, func(node *config.Node) { node.OnPromote, node.OnDemote = []string{"true"}, []string{"true"} })
	for _, node := range pairtest.Nodes {
		f.RequireRefusal(node, "features per-vm", "switchover", "--role-only")
	}
	require.NoFileExists(t, f.GetPath(nodeB, "vhost/vm00.sock"))
}
