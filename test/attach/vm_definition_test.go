package attach_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/test/pairtest"
)

func TestRunningVMIgnoresAVhostDiskAddedToItsDefinition(t *testing.T) {
	var directory string
	f := startHookFixture(t, "0", countChecks, func(settings *config.Node) { directory = settings.OnPromote[4] })
	require.NoError(t, os.WriteFile(filepath.Join(directory, "new"), []byte(pairtest.ReadText(filepath.Join(directory, "vhost.args"))), 0o600))
	require.NoError(t, os.Rename(filepath.Join(directory, "new"), filepath.Join(directory, "nbd.args")))
	f.waitForChecks()
	status := f.GetStatus(nodeA)
	require.Equal(t, admin.VMRunning, status.FindVM("nbd").State)
}

func TestReusedProcessIDIsNoVM(t *testing.T) {
	f := startHookFixture(t, "0")
	require.NotEmpty(t, f.getVMPID(nodeA, "nbd"))
	f.powerOff("nbd")
	require.NoError(t, os.WriteFile(f.getPIDPath(nodeA, "nbd"), []byte(f.getVMPID(nodeA, "vhost")), 0o600))
	require.Empty(t, f.getVMPID(nodeA, "nbd"))
}
