package attachment

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAWriteShowsThatADisplacedNBDVMHasStarted(t *testing.T) {
	for writeCount := range uint64(2) {
		f := newFixture(t)
		first, exit := startClient(t, "qemu-kvm")
		second := f.newClient("qemu-kvm")
		first.VMName, second.VMName = "first", "second"
		session := f.connectNBD(first, true)
		f.GetWriteCount().Add(writeCount)
		session.Close(true)
		exit()
		f.connectNBD(second, true)
		f.GetWriteCount().Add(1)
		require.Len(t, f.ListDisplacedVMs(), 1)
		require.Equal(t, writeCount == 0, f.ListDisplacedVMs()[0].MayNotHaveStarted)
	}
}
