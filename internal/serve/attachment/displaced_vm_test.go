package attachment

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDisplacedVMThatReturnsAsReaderIsNotOff(t *testing.T) {
	f := newFixture(t)
	first, exit := startClient(t, "qemu-kvm")
	second, restarted := f.newClient("qemu-kvm"), f.newClient("qemu-kvm")
	first.VMName, second.VMName, restarted.VMName = "first", "second", "first"
	f.connectNBD(first, true).Close(true)
	exit()
	f.connectNBD(second, true)
	require.Len(t, f.ListDisplacedVMs(), 1)
	f.connectNBD(restarted, false)
	require.Empty(t, f.ListDisplacedVMs())
}

func TestDisconnectThatIsReadAfterTheDisplacementIsNoCrash(t *testing.T) {
	for _, hasDetached := range []bool{false, true} {
		f := newFixture(t)
		first, exit := startClient(t, "qemu-kvm")
		second := f.newClient("qemu-kvm")
		first.VMName, second.VMName = "first", "second"
		session := f.connectNBD(first, true)
		f.closeVMPIDFD() // exit kills the process, whereas a power-off has exit status 0.
		exit()
		f.connectNBD(second, true)
		session.Close(hasDetached)
		require.Len(t, f.ListDisplacedVMs(), 1)
		require.Equal(t, !hasDetached, f.ListDisplacedVMs()[0].HasCrashed)
	}
}

func TestSwitchoverForgetsOnlyTheDisplacedVMsThatStillRun(t *testing.T) {
	for hasExited, expectedCount := range map[bool]int{false: 0, true: 1} {
		f := newFixture(t)
		first, exit := startClient(t, "qemu-kvm")
		second := f.newClient("qemu-kvm")
		first.VMName, second.VMName = "first", "second"
		f.connectNBD(first, true).Close(true)
		f.connectNBD(second, true)
		if hasExited {
			exit()
		}
		f.SetExpectsRestart(true)
		require.Len(t, f.ListDisplacedVMs(), expectedCount)
	}
}
