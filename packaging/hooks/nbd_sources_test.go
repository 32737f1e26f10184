package hooks_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireNodeReplacement starts the domain web with the hook, and checks that the NBD node of vm01 got a reconnect-delay.
func (h host) requireNodeReplacement(disks string) {
	h.writeFile("web.xml", formatDomain("web", disks))
	h.run("mkdir", "wrappers")
	h.run("sh", "-c", `printf %s "$0" >wrappers/virsh && chmod +x wrappers/virsh && touch commands`, "#!/bin/sh\necho \"$*\" >>commands\nexec /usr/bin/virsh \"$@\"\n")
	h.t.Cleanup(func() { h.run("virsh", "destroy", "web") })
	h.run("PATH=wrappers:/usr/bin:/bin", "TWINDISK_EVENT=promote", "bash", "hook", ".", "qemu:///session")
	require.Regexp(h.t, `blockdev-add.*"reconnect-delay":60.*/nbd\.sock.*"node-name":"libvirt-`, h.run("cat", "commands"))
	require.NotContains(h.t, h.run("cat", "commands"), "other.sock")
	require.NotRegexp(h.t, `twindisk-\d+-storage`, h.listBlockNodes(), "libvirt must know every node")
}

func TestBackingStoreGetsAReconnectDelay(t *testing.T) {
	h, _ := newLibvirtHost(t)
	h.run("qemu-img", "create", "-q", "-f", "qcow2", "overlay.qcow2", "16M")
	h.requireNodeReplacement(fmt.Sprintf(`<disk type="file"><driver name="qemu" type="qcow2"/><source file="%s/overlay.qcow2"/><target dev="vda" bus="virtio"/>
<backingStore type="network"><format type="raw"/>%s<backingStore/></backingStore></disk>`,
		h.directory, regexp.MustCompile(`(?s)<source.*</source>`).FindString(h.formatNBDDisk())))
}

func TestExportOfAnotherServerDoesNotHideAVolumeWithItsName(t *testing.T) {
	h, _ := newLibvirtHost(t)
	h.run("sh", "-c", `qemu-nbd --fork --persistent --pid-file "$0/other.pid" -f raw -x vm01 -k "$0/other.sock" null-co:// >/dev/null 2>&1`, h.directory)
	h.killAtCleanup(h.run("cat", "other.pid"))
	h.requireNodeReplacement(fmt.Sprintf(`<disk type="network"><driver name="qemu" type="raw"/><target dev="vda" bus="virtio"/>
<source protocol="nbd" name="vm01"><host transport="unix" socket="%s/other.sock"/></source></disk>`, h.directory) +
		strings.Replace(h.formatNBDDisk(), `dev="vda"`, `dev="vdb"`, 1))
}
