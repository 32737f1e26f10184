package attach_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
	"twindisk/test/qemuvm"
)

func TestMovedVolumeKeepsItsSerialNumber(t *testing.T) {
	const name, serial = "customer-10234-server", "customer-10234-serve"
	target := startFixture(t)
	source := fixture{pairtest.StartRelease(t, pairtest.BuildRelease(t, 3)), t}
	source.RunCommand(nodeA, 0, "volume", "create", name, "--size", "1M")
	target.RunCommand(nodeA, 0, "volume", "import", name, source.formatURI(nodeA, name), "--serial", serial)
	target.RequireRefusal(nodeA, "has the serial number "+serial, "volume", "import", name, source.formatURI(nodeA, name), "--serial", "other")
	target.MakePrimary(nodeB)
	require.Regexp(t, name+" .* "+serial+"\n", string(target.RunCommand(nodeB, 0, "volume", "list")))

	var guests []*qemuvm.VM
	for _, socket := range []string{source.GetPath(nodeA, "vhost/"+name+".sock"), target.GetPath(nodeB, "vhost/"+name+".sock")} {
		guests = append(guests, qemuvm.Start(t, qemuvm.Options{Socket: socket, Script: `echo "serial: $(cat /sys/block/vda/serial)"`}))
	}
	for _, guest := range guests {
		require.Equal(t, serial, guest.WaitForLine("serial: "))
	}
}
