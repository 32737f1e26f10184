package api_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
	"twindisk/internal/daemon/rpc"
	"twindisk/internal/tools/cluster"
	"twindisk/test/pairtest"
	"twindisk/test/qemuvm"
)

// installProgram replaces the file at path, as a package manager does.
func installProgram(t *testing.T, path string) {
	require.NoError(t, exec.Command("cp", pairtest.GetExecutable(), path+".new").Run())
	require.NoError(t, os.Rename(path+".new", path))
}

// writeScript writes and reads back numbered blocks, until it receives a line.
const writeScript = `
	(
		count=0
		until [ -e /tmp/stop ]; do
			count=$((count + 1))
			yes $count | head -c 4096 >/tmp/block
			dd if=/tmp/block of=/dev/vda bs=4k seek=$((count % 64)) oflag=direct conv=fsync,notrunc status=none
			dd if=/dev/vda bs=4k skip=$((count % 64)) count=1 iflag=direct status=none | cmp - /tmp/block
			[ $count != 1 ] || echo ready
		done
	) &
	read line
	touch /tmp/stop
	wait $!
	dd if=/tmp/block of=/dev/vda bs=4k oflag=direct conv=fsync,notrunc status=none`

func TestFleetRestartRunsTheNewProgramBeneathRunningVMs(t *testing.T) {
	t.Parallel()
	executable := filepath.Join(t.TempDir(), "twindisk")
	installProgram(t, executable)
	f := startFixture(t, cluster.Options{Volumes: 2, Executable: executable}, pairtest.DelayTakeover)
	vms := []*qemuvm.VM{
		qemuvm.Start(t, qemuvm.Options{Socket: f.GetPath(nodeA, "vhost/vm00.sock"), Script: writeScript}),
		qemuvm.Start(t, qemuvm.Options{Socket: f.GetPath(nodeA, "nbd.sock"), NBDExport: "vm01", Script: writeScript}),
	}
	for _, vm := range vms {
		vm.WaitForLine("ready")
	}
	f.awaitReports()
	installProgram(t, executable)
	f.runAsOperator(0, "fleet", "restart")
	for _, node := range pairtest.Nodes {
		running, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", pairtest.ReadPID(t, f.GetPath(node, "node.pid"))))
		require.NoError(t, err)
		require.Equal(t, executable, running) // The earlier file's name ends with " (deleted)".
	}
	require.True(t, f.GetStatus(nodeB).StartedAt.Before(f.GetStatus(nodeA).StartedAt))
	for _, vm := range vms {
		vm.SendLine("")
		vm.RequireSuccess()
	}
	require.Equal(t, nodeA, f.AwaitInSync())
	f.RequireIdentical("vm00", "vm01")
}

func TestFleetRestartStopsAtAFailureAndResumes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.Options{Pairs: 3, Volumes: 1}, pairtest.DelayTakeover)
	f.awaitReports()
	var clients []*rpc.Client
	for index := range 6 {
		settings, err := config.LoadNode(cluster.NodeConfigPath(f.Directory, index/2, pairtest.Nodes[index%2]))
		require.NoError(t, err)
		clients = append(clients, rpc.NewClient(settings.ControlSocketPath()))
	}
	starts := make([]time.Time, len(clients))
	// listRestarted returns the nodes that have restarted since its previous call, as in "0a1b".
	listRestarted := func() (names string) {
		for index, client := range clients {
			if status, err := client.GetStatus(t.Context()); err == nil && !status.StartedAt.Equal(starts[index]) {
				starts[index], names = status.StartedAt, names+fmt.Sprint(index/2)+status.Node.String()
			}
		}
		return names
	}
	require.Equal(t, "0a0b1a1b2a2b", listRestarted())

	path := cluster.NodeConfigPath(f.Directory, 1, nodeA)
	validText := pairtest.ReadText(path)
	require.NoError(t, os.WriteFile(path, []byte("typo = 1\n"+validText), 0o600))
	output, errorOutput := f.runAsOperator(1, "fleet", "restart", "--parallel", "1", "--json")
	require.Regexp(t, "pair1: restart node a: the node keeps running.*typo", errorOutput)
	require.Equal(t, "0a0b1b", listRestarted())

	var result struct{ Resume string }
	require.NoError(t, json.Unmarshal([]byte(output), &result))
	require.NoError(t, os.WriteFile(path, []byte(validText), 0o600))
	f.runAsOperator(0, "fleet", "restart", "--resume", result.Resume, "--except", "pair2")
	require.Equal(t, "1a", listRestarted())

	f.StopNodes(syscall.SIGTERM, nodeB)
	_, errorOutput = f.runAsOperator(1, "fleet", "restart", "--parallel", "1", "--timeout", "300ms")
	require.Contains(t, errorOutput, "pair0: node ")
	f.runAsOperator(2, "fleet", "restart", "pair2", "--except", "typo")
	require.Empty(t, listRestarted())
}

// The test stands for systemd, which starts the next daemon.
func TestFleetRestartUnderSystemdExitsAndReportsAFailover(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.Options{Volumes: 1})
	f.StopNodes(syscall.SIGTERM, nodeA)
	daemon := exec.CommandContext(t.Context(), "sh", "-c", `SYSTEMD_EXEC_PID=$$ exec "$0" node --config "$1"`, f.Executable, f.GetPath(nodeA, "node.toml"))
	require.NoError(t, daemon.Start())
	f.MakePrimary(nodeA)
	f.awaitReports()
	command := exec.CommandContext(t.Context(), f.Executable, "fleet", "restart", "--json", "--config", filepath.Join(f.Directory, "operator/fleet.toml"))
	output := make(chan []byte, 1)
	go func() {
		text, _ := command.Output() // The text has the outcome.
		output <- text
	}()
	defer time.AfterFunc(pairtest.WaitTimeout, func() { _ = daemon.Process.Kill() }).Stop()
	require.NoError(t, daemon.Wait())
	f.AwaitDegraded(nodeB)
	f.StartNodes(nodeA)
	require.Contains(t, string(<-output), "restart node a: node b has taken over")
}
