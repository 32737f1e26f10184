package hooks_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQEMUDefinitionMayHaveByteOrderMark(t *testing.T) {
	h := newHost(t, "qemu-vms")
	const arguments = "qemu-system-x86_64\r\n-display\r\nnone\r\n"
	h.writeFile("commented.args", "\ufeff # It once used /vm00.sock\r\n"+arguments)
	h.writeFile("plain.args", "\ufeff"+arguments)
	require.Equal(t, "stopped commented\nstopped plain", h.check("vm00"))
	t.Cleanup(func() { h.runHook("demote") })
	h.runHook("promote")
	require.Equal(t, "running commented\nrunning plain", h.check(""))
}
