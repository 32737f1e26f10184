package hooks

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDemotionKillsTheStartOfAVM(t *testing.T) {
	f := newFixture(t, `echo "$TWINDISK_EVENT $TWINDISK_VM" >>log; [ -z "$TWINDISK_VM" ] || sleep 600`)
	result := make(chan error)
	go func() {
		_, err := f.StartVMInRole(t.Context(), "web", func() (uint64, error) { return 1, nil })
		result <- err
	}()
	f.waitForLog("promote web\n")
	require.NoError(t, f.StopGuests(1))
	require.ErrorIs(t, <-result, errInterrupted)
	require.Equal(t, "promote web\ndemote \n", f.readFile("log"))
}

func TestOnlyHooksThatStopVMsInheritCapabilities(t *testing.T) {
	if os.Getenv("HAS_AMBIENT_CAPABILITY") == "" {
		if os.Geteuid() != 0 {
			t.Skip("needs CAP_KILL")
		}
		command := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env, command.SysProcAttr = append(os.Environ(), "HAS_AMBIENT_CAPABILITY=1"), &unix.SysProcAttr{AmbientCaps: []uintptr{unix.CAP_KILL}}
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	f := newFixture(t, `awk '/^CapAmb/ { print $2 }' /proc/self/status >>log`)
	f.NotifyPromoted(1, OffState{})
	f.wait.Wait()
	f.NotifyDemoted(2)
	f.wait.Wait()
	require.Equal(t, "0000000000000000\n0000000000000020\n", f.readFile("log"))
}
