package attachment

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAWriteShowsThatAnNBDVMHasStarted(t *testing.T) {
	f := newFixture(t)
	f.connectNBD(f.newClient("qemu-system-x86_64"), true)
	require.True(t, f.GetVMState().StaysOff)
	require.True(t, f.GetVMState().MayNotHaveStarted)
	f.GetWriteCount().Add(1)
	require.False(t, f.GetVMState().MayNotHaveStarted)
}
