package hooks_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (h host) requireUnreadableDefinitionsAreListed(extension string) {
	h.run("sh", "-c", `ln -s removed link.$0 && mkdir directory.$0 && install -m 0 /dev/null private.$0`, extension)
	output := h.run("TWINDISK_EVENT=check", "TWINDISK_NODE=b", "TWINDISK_HOOK_DIRECTORY="+h.directory+"/service",
		"sh", "-c", "bash hook . qemu:///session 2>/dev/null")
	require.Regexp(h.t, "^stopped unreadable-on-b directory\nstopped unreadable-on-b link\nstopped unreadable-on-b private\nstopped [0-9a-f]{16} web$", output)
	require.Error(h.t, h.newCommand("TWINDISK_EVENT=promote", "TWINDISK_VM=link", "bash", "hook", ".", "qemu:///session").Run())
}

func TestUnreadableDefinitionHidesNoOtherQEMUVM(t *testing.T) {
	h := newHost(t, "qemu-vms")
	h.writeFile("web.args", "qemu-system-x86_64\n")
	h.requireUnreadableDefinitionsAreListed("args")
}

func TestUnreadableDefinitionHidesNoOtherDomain(t *testing.T) {
	h, _ := newLibvirtHost(t)
	h.writeFile("web.xml", formatDomain("web", ""))
	h.requireUnreadableDefinitionsAreListed("xml")
	h.run("TWINDISK_EVENT=promote", "TWINDISK_VM=web", "TWINDISK_HOOK_DIRECTORY="+h.directory+"/service", "bash", "hook", ".", "qemu:///session")
	h.killAtCleanup(h.getDomainPID("web"))
}
