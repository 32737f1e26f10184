package hooks_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/serve/fdstore"
	"twindisk/internal/serve/token"
	"twindisk/internal/serve/vmstate"
)

// loadRefuser refuses each load for the next of its reasons, and accepts it if there is none.
type loadRefuser struct {
	payloadRecorder
	reasons chan token.Reason
}

func (r loadRefuser) Load(ctx context.Context, pid int, payload []byte) error {
	select {
	case reason := <-r.reasons:
		return &token.Refusal{VolumeID: 1, Reason: reason}
	default:
		return r.payloadRecorder.Load(ctx, pid, payload)
	}
}

// perVMHost runs libvirt-domains for the domain web, as a node with per-VM hooks does.
type perVMHost struct {
	host
	node   loadRefuser
	object string
}

// startPerVMHost starts the domain, which no check has defined yet.
func startPerVMHost(t *testing.T, formatDefinition func(host) string) perVMHost {
	base, _ := newLibvirtHost(t)
	path, logger := filepath.Join(base.directory, "vmstate.sock"), slog.New(slog.DiscardHandler)
	h := perVMHost{base, loadRefuser{make(payloadRecorder, 8), make(chan token.Reason, 1)}, vmstate.FormatObject(path)}
	store := fdstore.Open(filepath.Join(h.directory, "fdstore.sock"), logger)
	t.Cleanup(store.Close)
	server, err := vmstate.Listen(path, h.node, store, logger)
	require.NoError(t, err)
	t.Cleanup(server.Close)
	require.NoError(t, os.Chmod(path, 0o666))
	t.Cleanup(func() { _ = h.newCommand("virsh", "destroy", "web").Run() }) // It may have ended.
	h.writeFile("web.xml", formatDefinition(base))
	h.requireEvent("promote")
	return h
}

func formatNBDDomain(h host) string { return formatDomain("web", h.formatNBDDisk()) }

func (h perVMHost) runEvent(event string, variables ...string) (string, error) {
	if event != "check" {
		variables = append(variables, "TWINDISK_VM=web")
	}
	arguments := append(variables, "TWINDISK_EVENT="+event, "TWINDISK_VMSTATE_OBJECT="+h.object, "bash", "hook", ".", "qemu:///session")
	output, err := h.newCommand(arguments...).CombinedOutput()
	return string(output), err
}

func (h perVMHost) requireEvent(event string, variables ...string) string {
	output, err := h.runEvent(event, variables...)
	require.NoError(h.t, err, output)
	return output
}

func (h perVMHost) requireState(expected string, variables ...string) {
	h.t.Helper()
	require.Regexp(h.t, "\n"+expected+" [0-9a-f]{16} web\n$", h.requireEvent("check", variables...))
}

func (h perVMHost) createManagedSave() {
	h.requireState("running")
	h.run("virsh", "managedsave", "web")
	h.requireState("saved")
}

func (h perVMHost) requireFailedStart(expectedMessage string) {
	output, err := h.runEvent("promote")
	require.Error(h.t, err, output)
	require.Contains(h.t, output, expectedMessage)
	require.Equal(h.t, "web", h.run("virsh", "list", "--all", "--name", "--with-managed-save"))
}

func TestOnlyAStaleManagedSaveIsReplacedByABoot(t *testing.T) {
	h := startPerVMHost(t, formatNBDDomain)
	h.createManagedSave()
	h.node.reasons <- token.AttachedToVM
	h.requireFailedStart("Failed to start domain")
	require.Empty(t, h.node.reasons)
	h.requireEvent("promote")
	require.Len(t, h.node.payloadRecorder, 1)

	h.createManagedSave()
	// If QEMU exits while libvirt enters its monitor, the error lacks QEMU's log. The node repeats such a start.
	for attemptCount := 1; ; attemptCount++ {
		h.node.reasons <- token.StaleSave
		output, err := h.runEvent("promote")
		require.Empty(t, h.node.reasons, output)
		if err == nil {
			require.Contains(t, output, "removing the managed save of domain web")
			break
		}
		require.NotContains(t, output, string(token.StaleSave))
		require.Less(t, attemptCount, 20, output)
	}
	require.Len(t, h.node.payloadRecorder, 1)
	h.requireState("running")
}

func TestManagedSaveWithOtherVolumesIsNotRestored(t *testing.T) {
	h := startPerVMHost(t, formatNBDDomain)
	h.createManagedSave()
	h.writeFile("web.xml", strings.ReplaceAll(formatNBDDomain(h.host), "vm01", "vm00"))
	h.requireFailedStart("has no volume of ./web.xml")
}

func TestUndefinedDomainLosesItsManagedSaveAndItsUEFIVariables(t *testing.T) {
	h := startPerVMHost(t, func(h host) string {
		h.run("truncate", "--size", "128K", "code.fd", "variables.fd")
		firmware := `<loader readonly="yes" type="pflash">` + h.directory + `/code.fd</loader><nvram template="` + h.directory + `/variables.fd"/></os>`
		return strings.Replace(formatNBDDomain(h), "</os>", firmware, 1)
	})
	variablesPath := h.directory + "/c/libvirt/qemu/nvram/web_VARS.fd"
	undefine := func() { h.run("sh", "-c", "mkdir -p undefined && cp web.xml undefined") }
	h.createManagedSave()
	undefine()
	h.requireEvent("promote")
	require.Empty(t, h.node.payloadRecorder, "the save was restored")

	undefine()
	h.requireState("running")
	require.FileExists(t, variablesPath)
	h.run("virsh", "destroy", "web")
	h.requireEvent("check")
	require.NoFileExists(t, variablesPath)
	require.NoFileExists(t, h.directory+"/undefined/web.xml")
	require.Empty(t, h.run("virsh", "list", "--all", "--name"))

	h.run("sh", "-c", "virsh define web.xml && virsh start web && virsh managedsave web") // An operator's own domain.
	undefine()
	h.requireEvent("check")
	require.Equal(t, "web", h.run("virsh", "list", "--all", "--name", "--with-managed-save"))
	require.FileExists(t, variablesPath)
}
