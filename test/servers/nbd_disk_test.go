package servers_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
	"twindisk/test/servers"
)

// startEditedDomain replaces oldText in the definition of vm.
func startEditedDomain(t *testing.T, p *servers.Pair, vm servers.VM, oldText, newText string) {
	definition := p.FormatDomain(vm)
	require.Contains(t, definition, oldText)
	require.NoError(t, renameio.WriteFile(filepath.Join(p.DefinitionDirectory, vm.Name+".xml"), []byte(strings.Replace(definition, oldText, newText, 1)), 0o644))
	p.RunCommand(nodeA, 0, "vms", "start", vm.Name)
	p.WaitForVM(vm.Name, admin.VMRunning, nodeA)
}

func TestDomainWithQCOW2OnAVolumeMigrates(t *testing.T) {
	t.Parallel()
	p := servers.Start(t, servers.Libvirt, 2)
	p.Servers[nodeA].Run("qemu-img", "create", "-f", "qcow2", "nbd+unix:///vm01?socket=/run/twindisk/nbd.sock", "32M")
	startEditedDomain(t, p, nbdVM, `type="raw"`, `type="qcow2"`)
	p.RunCommand(nodeA, 0, "vms", "migrate", "nbd")
	p.WaitForVM("nbd", admin.VMRunning, nodeB)
}

func TestReaderThatStartsFirstLeavesTheVolumeToItsWriter(t *testing.T) {
	t.Parallel()
	p := servers.Start(t, servers.Libvirt, 2)
	p.StartVMs(nbdVM)
	p.RunCommand(nodeA, 0, "vms", "stop", "nbd")
	startEditedDomain(t, p, servers.VM{Name: "reader", Volume: nbdVM.Volume, UsesNBD: true}, "</disk>", "<readonly/></disk>")
	p.RunCommand(nodeA, 0, "vms", "start", "nbd")
	p.WaitForVM("nbd", admin.VMRunning, nodeA)
	p.WaitForVM("reader", admin.VMRunning, nodeA)
}
