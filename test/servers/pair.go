package servers

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/test/campaign/powerloss"
	"twindisk/test/pairtest"
	"twindisk/test/program"
	"twindisk/test/qemuvm"
)

// Hook names a shipped hook.
type Hook string

// The values of Hook.
const (
	Libvirt Hook = "libvirt-domains"
	QEMU    Hook = "qemu-vms"
)

// Pair is a pair on two servers. Those methods of pairtest.Pair that start or signal a node do not apply.
type Pair struct {
	*pairtest.Pair
	Servers [2]*Server
	Hook    Hook
	// DefinitionDirectory has the VMs of both servers.
	DefinitionDirectory string
	t                   *testing.T
}

// StartFunc is Start or StartOnSimulatedDisks.
type StartFunc func(t *testing.T, hook Hook, volumeCount int, configure ...func(*config.Node)) *Pair

// Start returns an in-sync pair with hook for all events, and with the volumes vm00, vm01 and so on of 64 MiB.
func Start(t *testing.T, hook Hook, volumeCount int, configure ...func(*config.Node)) *Pair {
	return startPair(t, false, hook, volumeCount, configure)
}

// StartOnSimulatedDisks is Start for a test that calls SetDiskFault. TMPDIR should be a tmpfs: the simulated disk reads
// the real one on the node's event loops, so a stall of that disk also stops the node's heartbeats.
func StartOnSimulatedDisks(t *testing.T, hook Hook, volumeCount int, configure ...func(*config.Node)) *Pair {
	return startPair(t, true, hook, volumeCount, configure)
}

func startPair(t *testing.T, hasSimulatedDisks bool, hook Hook, volumeCount int, configure []func(*config.Node)) *Pair {
	if os.Geteuid() != 0 {
		t.Skip("only root can create the namespaces of a server")
	}
	p := &Pair{Hook: hook, t: t}
	p.Pair = pairtest.Start(t, volumeCount, 64<<20, configure...)
	p.StopInSync()
	if hasSimulatedDisks {
		p.Executable = program.Build(t, "twindisk", program.PowerLoss)
	}
	p.DefinitionDirectory = filepath.Join(p.Directory, "definitions")
	require.NoError(t, os.Mkdir(p.DefinitionDirectory, 0o755))
	require.NoError(t, os.Chmod(p.Directory, 0o755))
	for _, node := range pairtest.Nodes {
		p.Servers[node] = &Server{Directory: filepath.Join(p.Directory, node.String()), t: t, pair: p.Pair, node: node}
		t.Cleanup(p.Servers[node].PowerOff)
	}
	t.Cleanup(p.logVMs)
	for _, node := range pairtest.Nodes {
		p.configureServer(node)
	}
	for _, node := range pairtest.Nodes {
		p.Boot(node)
	}
	require.Equal(t, pairtest.A, p.AwaitInSync())
	return p
}

func (p *Pair) configureServer(node block.NodeID) {
	server, settings := p.Servers[node], p.LoadConfig(node)
	path := filepath.Join(p.Directory, string(p.Hook))
	require.NoError(p.t, os.WriteFile(path, []byte(pairtest.ReadText("../../packaging/hooks/"+string(p.Hook))), 0o755))
	hook := []string{path, p.DefinitionDirectory}
	if p.Hook == Libvirt {
		hook = append(hook, "qemu:///system", "--tunnelled", "--desturi", p.Servers[node.Peer()].GetLibvirtURI())
	}
	settings.RunDirectory, settings.OnPromote, settings.OnDemote, settings.OnCheck, settings.OnQuorum = RunDirectory, hook, hook, hook, hook
	require.NoError(p.t, config.Save(server.getConfigPath(), settings))
	for _, name := range []string{"control.sock", "nbd.sock", "vhost"} { // For the methods of pairtest.Pair.
		require.NoError(p.t, os.RemoveAll(p.GetPath(node, name)))
		require.NoError(p.t, os.Symlink(server.GetPath("twindisk/"+name), p.GetPath(node, name)))
	}
}

// Boot starts the server of node.
func (p *Pair) Boot(node block.NodeID) { p.Servers[node].Boot(p.Hook == Libvirt) }

// SetDiskFault applies fault to the disks of nodes, which must be those of StartOnSimulatedDisks.
func (p *Pair) SetDiskFault(fault powerloss.Fault, nodes ...block.NodeID) {
	p.t.Helper()
	for _, node := range nodes {
		settings := p.LoadConfig(node)
		require.DirExists(p.t, powerloss.GetDirectory(settings), "node %s has no simulated disk", node)
		require.NoError(p.t, powerloss.SetFault(settings, fault))
	}
}

// VM describes a guest with one disk.
type VM struct {
	Name, Volume string
	UsesNBD      bool
	// Script is that of qemuvm.Options. Without one, the guest has only its firmware.
	Script string
}

// Define writes the definition of vm for both servers, as the manual describes it.
func (p *Pair) Define(vm VM) {
	content, suffix := p.FormatDomain(vm), ".xml"
	if p.Hook == QEMU {
		content, suffix = strings.Join(p.listArguments(vm), "\n"), ".args"
	}
	path := filepath.Join(p.DefinitionDirectory, vm.Name)
	require.NoError(p.t, os.WriteFile(path, []byte(content), 0o644))
	require.NoError(p.t, os.Rename(path, path+suffix))
}

// copyBootFiles returns QEMU's options for the kernel of vm, with files that any user can read.
func (p *Pair) copyBootFiles(vm VM) (kernel, initrd, commandLine string) {
	arguments := qemuvm.BuildCommandLine(p.t, qemuvm.Options{Script: vm.Script})
	getArgument := func(flag string) string { return arguments[slices.Index(arguments, flag)+1] }
	kernel, initrd = filepath.Join(p.Directory, "vmlinux"), filepath.Join(p.Directory, vm.Name+".initrd")
	for source, target := range map[string]string{getArgument("-kernel"): kernel, getArgument("-initrd"): initrd} {
		if _, err := os.Stat(target); err != nil {
			require.NoError(p.t, os.WriteFile(target, []byte(pairtest.ReadText(source)), 0o644))
		}
	}
	return kernel, initrd, getArgument("-append")
}

// FormatDomain returns the libvirt definition of vm.
func (p *Pair) FormatDomain(vm VM) string {
	var boot string
	if vm.Script != "" {
		kernel, initrd, commandLine := p.copyBootFiles(vm)
		boot = fmt.Sprintf("<kernel>%s</kernel><initrd>%s</initrd><cmdline>%s</cmdline>", kernel, initrd, commandLine)
	}
	arguments := []string{"volume", "xml", vm.Volume}
	if vm.UsesNBD {
		arguments = append(arguments, "--nbd")
	}
	return fmt.Sprintf(`<domain type="qemu"><name>%s</name><memory unit="MiB">128</memory>
<memoryBacking><source type="memfd"/><access mode="shared"/></memoryBacking><features><acpi/></features>
<os><type arch="x86_64" machine="q35">hvm</type>%s</os>
<devices><emulator>/run/emulator</emulator>%s<controller type="usb" model="none"/><memballoon model="none"/>
<serial type="file"><source path="/run/consoles/%[1]s.console" append="on"/></serial></devices></domain>`,
		vm.Name, boot, p.Servers[p.AwaitInSync()].RunTwindisk(arguments...))
}

func (p *Pair) listArguments(vm VM) []string {
	arguments := strings.Fields(`qemu-system-x86_64 -nodefaults -display none -m 131080K -machine q35,memory-backend=memory
		-object memory-backend-memfd,id=memory,size=131080K,share=on -serial chardev:console
		-chardev file,id=console,append=on,path=/run/consoles/` + vm.Name + ".console")
	if vm.Script != "" {
		kernel, initrd, commandLine := p.copyBootFiles(vm)
		arguments = append(arguments, "-kernel", kernel, "-initrd", initrd, "-append", commandLine)
	}
	if vm.UsesNBD {
		return append(arguments, "-device", "virtio-blk-pci,drive=disk",
			"-blockdev", "nbd,node-name=disk,reconnect-delay=60,server.type=unix,server.path=@NBD_SOCKET@,export="+vm.Volume)
	}
	return append(arguments, "-device", "vhost-user-blk-pci,chardev=disk",
		"-chardev", "socket,id=disk,@RECONNECT@,path=@VHOST_DIRECTORY@/"+vm.Volume+".sock")
}

// ReadConsole returns what the guest called name has printed on node.
func (p *Pair) ReadConsole(node block.NodeID, name string) string {
	return pairtest.ReadText(filepath.Join(p.Servers[node].Directory, "consoles", name+".console"))
}

// GetPIDFileName returns the name under /run of the PID file of the VM called name.
func (p *Pair) GetPIDFileName(name string) string {
	if p.Hook == Libvirt {
		return "libvirt/qemu/" + name + ".pid"
	}
	return "twindisk-hooks/vms/" + name + ".pid"
}

// GetVMPID returns the process ID of the VM called name on the server of node, or an empty string.
func (p *Pair) GetVMPID(node block.NodeID, name string) string {
	server := p.Servers[node]
	pid := strings.TrimSpace(pairtest.ReadText(server.GetPath(p.GetPIDFileName(name))))
	if !strings.Contains(server.ReadProcessFile(pid, "cmdline"), "qemu-system") {
		return ""
	}
	return pid
}

// WaitForVM waits until both nodes that are up show the VM called name in state, and on node unless it has none.
func (p *Pair) WaitForVM(name string, state admin.VMState, node block.NodeID) {
	p.t.Helper()
	p.WaitUntil(fmt.Sprintf("VM %s is %s on node %s", name, state, node), func() bool {
		return !slices.ContainsFunc(p.Servers[:], func(server *Server) bool {
			status := p.GetStatus(server.node)
			vm := status.FindVM(name)
			return server.init != nil && (vm.State != state || vm.Node != nil && *vm.Node != node)
		})
	})
}

// StartVMs defines vms, and starts them on node a.
func (p *Pair) StartVMs(vms ...VM) {
	p.t.Helper()
	for _, vm := range vms {
		p.Define(vm)
	}
	for _, node := range pairtest.Nodes {
		_, err := p.GetService(node).RunVMCommand(p.t.Context(), admin.VMCommand{Action: admin.CheckVMs})
		require.NoError(p.t, err)
	}
	for _, vm := range vms {
		p.WaitForVM(vm.Name, admin.VMRunning, pairtest.A)
	}
}

// RunMonitorCommand returns the output of a command of a VM's human monitor. It is empty if the VM has exited.
func (p *Pair) RunMonitorCommand(node block.NodeID, name, command string) string {
	p.t.Helper()
	if p.Hook == Libvirt {
		return p.Servers[node].Run("virsh", "qemu-monitor-command", name, "--hmp", command)
	}
	const script = `cd /run/twindisk/vms && exec 8<>"$0.monitor.out" && flock 8 && marker=$SRANDOM
		printf '%s\nprint /u %s\n' "$1" "$marker" 1<>"$0.monitor.in"
		while read -r -t 10 -u 8 line && [[ $line != "$marker"* ]]; do echo "$line"; done`
	return p.Servers[node].Run("bash", "-c", script, name, command)
}
