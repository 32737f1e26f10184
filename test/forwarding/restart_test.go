package forwarding_test

import (
	"context"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/guest/client"
	"twindisk/test/pairtest"
)

// configureOccupiedAddress changes the settings of node with the address of a socket that accepts no connection.
func (f fixture) configureOccupiedAddress(node block.NodeID, configure func(node *config.Node, address string)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = listener.Close() })
	settings := f.LoadConfig(node)
	configure(settings, listener.Addr().String())
	require.NoError(f.t, config.Save(f.GetPath(node, "node.toml"), settings))
	return listener.Addr().String()
}

func TestVolumeOfANodeThatFailsEachStartIsReleased(t *testing.T) {
	f := startFixture(t, 1, pairtest.SetModerateTimeouts)
	primary := f.AwaitInSync()
	f.openDisk(f.getTarget(primary, client.VhostUser, "vm00"), client.Options{ReconnectTimeout: pairtest.WaitTimeout})
	f.KillNodes(primary)
	f.configureOccupiedAddress(primary, func(node *config.Node, address string) { node.MetricsAddress = address })
	ctx, cancel := context.WithCancel(t.Context())
	hasEnded := make(chan struct{})
	defer func() { cancel(); <-hasEnded }()
	go func() {
		defer close(hasEnded)
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			_ = exec.CommandContext(ctx, f.Executable, "node", "--config", f.GetPath(primary, "node.toml")).Run()
		}
	}()
	f.WaitUntil("the survivor grants the volume", func() bool {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, err := f.GetService(primary.Peer()).AttachVolume(ctx, "vm00")
		return err == nil
	})
}

func TestFailedStartsWithinTakeoverTimeoutCauseNoPause(t *testing.T) {
	f := startFixture(t, 1, pairtest.DelayTakeover)
	primary := f.AwaitInSync()
	disk := f.openDisk(f.getTarget(primary, client.VhostUser, "vm00"), client.Options{ReconnectTimeout: pairtest.WaitTimeout})
	f.KillNodes(primary)
	settings, path := f.LoadConfig(primary), f.GetPath(primary, "node.toml")
	f.configureOccupiedAddress(primary, func(node *config.Node, address string) { node.ListenAddress = address })
	for range 5 {
		output, err := exec.CommandContext(t.Context(), f.Executable, "node", "--config", path).CombinedOutput()
		require.Error(t, err)
		require.NotContains(t, string(output), "so this one waits")
	}
	require.NoError(t, config.Save(path, settings))
	f.StartNodes(primary)
	f.RequireContent(primary, "vm00", 512, f.writeData(disk, 1))
}

func TestForwardingNodeRejoinsOnceItsDirectoryIsBack(t *testing.T) {
	f := startFixture(t, 1)
	disk := f.openDisk(f.getTarget(nodeA, client.VhostUser, "vm00"), client.Options{ReconnectTimeout: pairtest.WaitTimeout})
	f.moveRole(nodeB)
	f.StopNodes(syscall.SIGTERM, nodeA)
	directory := f.LoadConfig(nodeA).MetadataDirectory()
	require.NoError(t, os.Rename(directory, directory+".moved"))
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	f.StartNodes(nodeA)
	require.Contains(t, strings.Join(f.GetStatus(nodeA).Problems, "\n"), "only forwards")
	f.writeData(disk, 1)
	require.NoError(t, os.Remove(directory))
	require.NoError(t, os.Rename(directory+".moved", directory))
	f.AwaitInSync()
	f.RequireContent(nodeB, "vm00", 512, f.writeData(disk, 2))
}

func TestLanesThatCannotConnectAreAProblem(t *testing.T) {
	f := startFixture(t, 1, pairtest.SetModerateTimeouts)
	f.MakePrimary(nodeA)
	f.StopNodes(syscall.SIGTERM, nodeB)
	address := f.configureOccupiedAddress(nodeB, func(node *config.Node, address string) { node.PeerAddress = address })
	f.StartNodes(nodeB)
	for node, cause := range map[block.NodeID]string{nodeA: "has not connected", nodeB: address} {
		f.WaitUntil("the status names the lanes", func() bool {
			problems := strings.Join(f.GetStatus(node).Problems, "\n")
			return strings.Contains(problems, "cannot forward") && strings.Contains(problems, cause)
		})
	}
}
