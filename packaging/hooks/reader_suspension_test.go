package hooks_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The test reads the timeout from a replacement of timeout(1), since a measured duration would depend on the load.
func TestSuspensionOfAReaderWaitsBrieflyForLibvirt(t *testing.T) {
	h, _ := newLibvirtHost(t)
	pid := h.createDomain("reader", strings.Replace(h.formatNBDDisk(), "</disk>", "<readonly/></disk>", 1))
	h.run("sh", "-c", `mkdir wrappers && printf %s "$0" >wrappers/timeout && chmod +x wrappers/timeout`, "#!/bin/sh\necho $2 >>timeouts\nexit 124\n")
	h.run("PATH=wrappers:/usr/bin:/bin", "TWINDISK_EVENT=suspend", "TWINDISK_ATTACHED_PIDS="+pid, "bash", "hook", ".", "qemu:///session")
	require.True(t, isSuspended(t, pid))
	require.Equal(t, "0.5", h.run("cat", "timeouts"))
}
