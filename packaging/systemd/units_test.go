// Package systemd_test checks the shipped units with systemd's own parser.
package systemd_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/daemon/config"
)

// verifyWithOrder returns what systemd says about the units, if it must also start the unit first before the unit second.
func verifyWithOrder(t *testing.T, first, second string) string {
	directory := t.TempDir()
	units := map[string]string{"test.target": "[Unit]\nRequires=twindisk.service twindisk-vms.service libvirtd.service virtqemud.service libvirt-guests.service\n"}
	for _, name := range []string{"libvirtd.service", "virtqemud.service", "libvirt-guests.service", "polkit.service"} {
		units[name] = "[Service]\nExecStart=/bin/true\n"
	}
	units["virt-guest-shutdown.target"] = "[Unit]\n"
	for _, name := range []string{"twindisk.service", "twindisk-vms.service", "twindisk-hooks.service", "twindisk-hooks.socket"} {
		content, err := os.ReadFile(name)
		require.NoError(t, err)
		units[name] = strings.ReplaceAll(string(content), "/usr/bin/twindisk", "/bin/true")
	}
	units[first] += "[Unit]\nBefore=" + second + "\n"
	for name, content := range units {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644))
	}
	output, _ := exec.Command("systemd-analyze", "verify", filepath.Join(directory, "test.target")).CombinedOutput()
	return string(output)
}

// systemd stops units in the reverse of their start order.
func TestVMsStopBeforeLibvirtAndTheNode(t *testing.T) {
	for _, order := range [][2]string{
		{"twindisk.service", "libvirt-guests.service"}, {"twindisk.service", "libvirtd.service"}, {"twindisk.service", "virtqemud.service"},
		{"twindisk.service", "twindisk-vms.service"}, {"libvirtd.service", "twindisk-vms.service"},
		{"twindisk-hooks.service", "twindisk.service"}, {"twindisk-hooks.service", "twindisk-vms.service"},
	} {
		require.NotContains(t, verifyWithOrder(t, order[0], order[1]), "twindisk", order)
		require.Contains(t, verifyWithOrder(t, order[1], order[0]), "ordering cycle", order)
	}
}

// test.target does not require these units, so the cycle also shows that twindisk-vms.service starts them.
func TestVMsStopBeforePolkitAndTheirScopes(t *testing.T) {
	for _, unit := range []string{"polkit.service", "virt-guest-shutdown.target"} {
		require.NotContains(t, verifyWithOrder(t, unit, "twindisk-vms.service"), "twindisk", unit)
		require.Contains(t, verifyWithOrder(t, "twindisk-vms.service", unit), "ordering cycle", unit)
	}
}

func readUnit(t *testing.T, name string) string {
	content, err := os.ReadFile(name)
	require.NoError(t, err)
	return string(content)
}

func TestOnlyTheHookServiceIsPrivileged(t *testing.T) {
	for _, name := range []string{"twindisk.service", "twindisk-vms.service", "twindisk-witness.service"} {
		for _, setting := range []string{"User=twindisk", "NoNewPrivileges=yes", "ProtectSystem=full"} {
			require.Contains(t, readUnit(t, name), "\n"+setting+"\n", name)
		}
		require.NotContains(t, readUnit(t, name), "AmbientCapabilities", name)
	}
	require.NotRegexp(t, "\n(User|CapabilityBoundingSet)=", readUnit(t, "twindisk-hooks.service"), "hooks signal QEMU")
}

func TestOnlyTheNodeReachesTheHookService(t *testing.T) {
	expected := "\nListenStream=" + config.NewDefaultNode().HookSocketPath() + "\nSocketUser=twindisk\nSocketMode=0600\n"
	require.Contains(t, readUnit(t, "twindisk-hooks.socket"), expected)
}

// QEMU needs the privileged qemu-bridge-helper to join a bridge.
func TestHooksMayRunPrivilegedHelpers(t *testing.T) {
	output, err := exec.Command("systemd-analyze", "security", "--offline=true", "--json=short", "./twindisk-hooks.service").Output()
	require.NoError(t, err)
	var settings []struct {
		Name  string
		IsSet bool `json:"set"`
	}
	require.NoError(t, json.Unmarshal(output, &settings))
	// For a service without CAP_SYS_ADMIN, each of these implies NoNewPrivileges (systemd.exec(5)).
	for _, prefix := range []string{
		"NoNewPrivileges", "LockPersonality", "MemoryDenyWriteExecute", "PrivateDevices", "ProtectClock", "ProtectHostname", "ProtectKernel",
		"RestrictAddressFamilies", "RestrictNamespaces", "RestrictRealtime", "RestrictSUIDSGID", "SystemCall",
	} {
		matchCount := 0
		for _, setting := range settings {
			if strings.HasPrefix(setting.Name, prefix) {
				matchCount++
				require.False(t, setting.IsSet, setting.Name)
			}
		}
		require.NotZero(t, matchCount, "systemd-analyze does not list %s", prefix)
	}
}

// The daemon maps the memory of all guests, so without this the kernel would kill it first.
func TestNodeIsSparedByOOMKiller(t *testing.T) {
	require.Contains(t, readUnit(t, "twindisk.service"), "\nOOMScoreAdjust=-1000\n")
}
