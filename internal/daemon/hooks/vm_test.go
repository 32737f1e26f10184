package hooks

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
)

func TestNoVMStartsDuringAStopOfAll(t *testing.T) {
	f := newFixture(t, `echo "$TWINDISK_EVENT $TWINDISK_VM" >>log`)
	require.NoError(t, os.MkdirAll(f.config.VolatileDirectory(), 0o755))
	end := BeginStop(f.config)
	_, err := f.StartVM(t.Context(), "web", 1)
	require.ErrorIs(t, err, ErrStopping)
	f.NotifyPromoted(1, OffState{})
	require.Eventually(t, func() bool { return !f.IsRoleHookRunning() }, time.Minute, time.Millisecond)
	end()
	_, err = f.StartVM(t.Context(), "mail", 1)
	require.NoError(t, err)
	f.waitForLog("promote mail\n")
}

func TestParseCheck(t *testing.T) {
	check := parseCheck("\ufefffeatures per-vm\r\nfeatures migrate later\r\nstopped 1 my web\r\ncrashed 2 mail")
	require.Equal(t, Check{Features: []string{"per-vm", "migrate", "later"}, VMs: []admin.VM{
		{Name: "my web", Digest: "1", State: admin.VMDown}, {Name: "mail", Digest: "2", State: admin.VMCrashed},
	}}, check)
	check = parseCheck("features per-vm\nrunning 1 web\nrunning web\n")
	require.ErrorContains(t, check.Err, `line 3 is "running web\n"`)
	require.Equal(t, Check{Features: []string{"per-vm"}, Err: check.Err}, check)
}

func FuzzParseCheck(f *testing.F) {
	f.Add("features per-vm\nrunning 1 web\noff  x\n")
	f.Fuzz(func(t *testing.T, output string) {
		for _, vm := range parseCheck(output).VMs {
			require.NotContains(t, []string{vm.Name, vm.Digest, string(vm.State)}, "")
		}
	})
}
