package hooks_test

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stubDomainState returns a PATH whose virsh prints state as that of each domain, and refuses to describe its job.
func (h host) stubDomainState(state string) string {
	h.writeFile("virsh.sh", "#!/bin/sh\ncase $* in\n*domstate*) echo '"+state+"' ;;\n*domjobinfo*) exit 1 ;;\n*) exec /usr/bin/virsh \"$@\" ;;\nesac\n")
	h.run("install", "-D", "virsh.sh", "stubs/virsh")
	return "PATH=" + h.directory + "/stubs:/usr/bin:/bin"
}

func TestBothEndsOfAPostCopyMigrationAreMigrating(t *testing.T) {
	h := startPerVMHost(t, formatNBDDomain)
	h.requireState("migrating", h.stubDomainState("running (post-copy)"))
	h.requireState("running")
	h.run("virsh", "suspend", "web")
	h.requireState("migrating", h.stubDomainState("paused (post-copy)"))
	h.requireState("migrating", h.stubDomainState("paused (post-copy failed)"))
}

func TestDomainThatEndsAsADestinationMayStartAgain(t *testing.T) {
	h := startPerVMHost(t, formatNBDDomain)
	h.run("virsh", "suspend", "web")
	h.requireState("migrating", h.stubDomainState("paused (migrating)"))
	h.run("virsh", "destroy", "web")
	h.requireState("stopped", "TWINDISK_POWERED_OFF_VMS=web")
}

func TestDomainThatIsRestoredAsPausedIsNotMigrating(t *testing.T) {
	h := startPerVMHost(t, formatNBDDomain)
	h.run("sh", "-c", "virsh suspend web && virsh save web web.save && virsh restore web.save")
	h.requireState("paused")
}

func TestDestinationWithASilentSourceEnds(t *testing.T) {
	h := newHost(t, "qemu-vms")
	h.writeFile("web.args", "qemu-system-x86_64\n-display\nnone\n-machine\nnone\n")
	t.Cleanup(func() { h.runHook("demote") })
	port, _, _ := strings.Cut(h.run("TWINDISK_EVENT=receive", "TWINDISK_VM=web", "TWINDISK_LISTEN_HOST=127.0.0.1", "bash", "hook", "."), "-")
	h.run("sh", "-c", `echo 'migrate_set_parameter tls-creds ""' >vms/web.monitor.in`) // The test's source knows no TLS.
	require.Equal(t, "migrating web", h.check(""))
	connectTime := time.Now()
	connection, err := net.Dial("tcp", "127.0.0.1:"+port)
	require.NoError(t, err)
	defer connection.Close()
	require.Eventually(t, func() bool {
		h.run("touch", "vms/web.incoming") // Otherwise the timeout for a source that does not connect would end it.
		return h.check("") == "stopped web"
	}, 2*time.Minute, 2*time.Second)
	require.Greater(t, time.Since(connectTime), 29*time.Second)
}
