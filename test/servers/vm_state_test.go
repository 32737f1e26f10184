package servers_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/test/pairtest"
	"twindisk/test/servers"
)

var (
	vhostVM = servers.VM{Name: "vhost", Volume: "vm00"}
	nbdVM   = servers.VM{Name: "nbd", Volume: "vm01", UsesNBD: true}
)

func withScript(vm servers.VM, script string) servers.VM {
	vm.Script = script
	return vm
}

func TestExitReasonIsKnownWithoutTheDaemon(t *testing.T) {
	runForEachHook(t, func(t *testing.T, hook servers.Hook) {
		p := servers.Start(t, hook, 2, pairtest.DelayTakeover)
		p.StartVMs(vhostVM, nbdVM)
		server := p.Servers[nodeA]
		p.RunMonitorCommand(nodeA, "vhost", "stop") // A paused VM has stopped its disk, as before a power-off.
		server.SendSignal(syscall.SIGTERM, p.GetPIDFileName("nbd"))
		server.SendSignal(syscall.SIGKILL, "twindisk/node.pid")
		server.SendSignal(syscall.SIGKILL, p.GetPIDFileName("vhost"))
		server.StartNode()
		requireStates := func() {
			p.WaitForVM("vhost", admin.VMCrashed, nodeA)
			p.WaitForVM("nbd", admin.VMOff, nodeA)
			waitForProblem(p, nodeB, "VM vhost is defined but does not run")
			require.Regexp(t, `(?m)^nbd +off +a\nvhost +crashed +a$`, p.Servers[nodeB].RunTwindisk("vms", "list"))
		}
		requireStates()
		if hook == servers.Libvirt {
			server.SendSignal(syscall.SIGTERM, "libvirtd.pid")
			server.StartLibvirt()
			require.Empty(t, server.Run("virsh", "list", "--all", "--name"))
		}
		server.SendSignal(syscall.SIGTERM, "twindisk/node.pid")
		server.StartNode()
		p.AwaitInSync()
		requireStates()
		server.RunTwindisk("vms", "start", "vhost")
		require.NotEmpty(t, p.GetVMPID(nodeA, "vhost"))
		waitUntilHealthy(p)
		require.Empty(t, p.GetVMPID(nodeA, "nbd"))
	})
}

func TestStoppedVMStaysOffAfterAFailover(t *testing.T) {
	t.Parallel()
	p := servers.Start(t, servers.QEMU, 2)
	p.StartVMs(vhostVM, nbdVM)
	p.RequireRefusal(nodeA, `no VM is called "nb"`, "vms", "stop", "nb")
	p.RequireRefusal(nodeA, "has no definition", "vms", "start", "nb")
	require.Contains(t, string(p.RunCommand(nodeB, 0, "vms", "stop", "nbd")), "forced off")
	require.Empty(t, p.GetVMPID(nodeA, "nbd"))
	require.NotEmpty(t, p.GetVMPID(nodeA, "vhost"))
	waitUntilHealthy(p)

	p.Servers[nodeA].PowerOff()
	p.WaitForVM("vhost", admin.VMRunning, nodeB)
	p.Boot(nodeA)
	waitUntilHealthy(p)
	p.WaitForVM("nbd", admin.VMStopped, nodeB)
	p.RunCommand(nodeB, 0, "vms", "start", "nbd")
	p.Servers[nodeB].PowerOff()
	p.WaitForVM("nbd", admin.VMRunning, nodeA)
}

func TestSwitchoverRestartsOnlyTheVMsThatRan(t *testing.T) {
	runForEachHook(t, func(t *testing.T, hook servers.Hook) {
		p := servers.Start(t, hook, 2)
		p.StartVMs(vhostVM, nbdVM)
		p.Servers[nodeA].SendSignal(syscall.SIGTERM, p.GetPIDFileName("nbd"))
		for _, node := range []block.NodeID{nodeB, nodeA} {
			p.RunCommand(nodeA, 0, "switchover", "--restart-vms")
			require.NotEmpty(t, p.GetVMPID(node, "vhost"))
			require.Empty(t, p.GetVMPID(node.Peer(), "vhost")+p.GetVMPID(node, "nbd"))
			waitUntilHealthy(p)
		}
		p.Servers[nodeA].RunTwindisk("vms", "stop")
		p.RunCommand(nodeA, 0, "switchover", "--role-only")
		p.WaitForVM("vhost", admin.VMOff, nodeA)
		p.Servers[nodeA].PowerOff()
		p.WaitForVM("vhost", admin.VMRunning, nodeB)
		p.WaitForVM("nbd", admin.VMStopped, nodeB)
	})
}

func TestVMThatCannotStartIsNamedAndDelaysNoOther(t *testing.T) {
	t.Parallel()
	p := servers.Start(t, servers.Libvirt, 3)
	definition := strings.ReplaceAll(p.FormatDomain(servers.VM{Name: "hanging", Volume: "vm02"}), "vm02", "missing")
	require.NoError(t, renameio.WriteFile(filepath.Join(p.DefinitionDirectory, "hanging.xml"), []byte(definition), 0o644))
	p.WaitForVM("hanging", admin.VMWaiting, nodeA)
	p.StartVMs(vhostVM)
	waitForProblem(p, nodeB, "VM hanging has a process on node a, but has started no disk")
	p.RunCommand(nodeA, 1, "status", "--check")
	p.RunCommand(nodeA, 0, "vms", "stop", "hanging")
	waitUntilHealthy(p)
}

func TestSavedDomainIsRestoredOnEitherNodeUnlessItsVolumeHasChanged(t *testing.T) {
	t.Parallel()
	p := servers.Start(t, servers.Libvirt, 2)
	vms := []servers.VM{withScript(vhostVM, checkedFilesScript), withScript(nbdVM, checkedFilesScript)}
	p.StartVMs(vms...)
	for _, vm := range vms {
		path := filepath.Join(p.Directory, vm.Name+".save")
		waitForChecks(t, p, nodeA, vm.Name)
		for _, node := range pairtest.Nodes {
			p.Servers[nodeA].Run("virsh", "save", vm.Name, path)
			p.RunCommand(nodeA, 0, "vms", "list")
			p.WaitForVM(vm.Name, admin.VMSaved, nodeA)
			p.Servers[node].Run("virsh", "restore", path)
			waitForChecks(t, p, node, vm.Name)
			p.WaitForVM(vm.Name, admin.VMRunning, node)
		}
		p.Servers[nodeB].Run("virsh", "destroy", vm.Name)
		output, err := p.Servers[nodeA].Try("virsh", "restore", path)
		require.Error(t, err, output)
		require.Contains(t, pairtest.ReadText(p.GetPath(nodeA, "node.log")), "has changed since the VM was saved")
		p.WaitForVM(vm.Name, admin.VMOff, nodeB)
	}
}

// libvirt forgets why a domain has ended unless the hook has defined it, which it cannot do during a restore.
func TestDomainIsStartingUntilItsRestoreHasEnded(t *testing.T) {
	t.Parallel()
	p := servers.Start(t, servers.Libvirt, 2)
	p.StartVMs(nbdVM)
	server, path, pipePath := p.Servers[nodeA], filepath.Join(p.Directory, "nbd.save"), filepath.Join(p.Directory, "nbd.pipe")
	server.Run("virsh", "save", "nbd", path)
	p.WaitForVM("nbd", admin.VMSaved, nodeA)

	require.NoError(t, syscall.Mkfifo(pipePath, 0o600))
	restore, state := server.NewCommand(t.Context(), "virsh", "restore", pipePath), pairtest.ReadText(path)
	require.NoError(t, restore.Start())
	pipe, err := os.OpenFile(pipePath, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer pipe.Close()
	_, err = pipe.WriteString(state[:len(state)/2]) // This returns once QEMU has opened its disk, and reads the rest.
	require.NoError(t, err)
	p.WaitForVM("nbd", admin.VMStarting, nodeA)

	_, err = pipe.WriteString(state[len(state)/2:])
	require.NoError(t, errors.Join(err, pipe.Close(), restore.Wait()))
	p.WaitForVM("nbd", admin.VMRunning, nodeA)
	server.Run("virsh", "save", "nbd", path)
	p.WaitForVM("nbd", admin.VMSaved, nodeA)
}
