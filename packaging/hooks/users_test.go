package hooks_test

import (
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/serve/access"
	"twindisk/internal/tools/libvirt"
)

// checkUsers runs the event check as the hook service does, and returns what the node then knows.
func (h host) checkUsers() access.Policy {
	h.run("TWINDISK_EVENT=check", "TWINDISK_HOOK_DIRECTORY="+h.directory+"/service", "bash", "hook", ".", "qemu:///session")
	policy, err := access.LoadPolicy(filepath.Join(h.directory, "service/users"))
	require.NoError(h.t, err)
	return policy
}

func TestQEMUHookListsTheVolumesOfEachUser(t *testing.T) {
	const webID = 1961814831 // The ID of a name must never change, since it owns the VM's files.
	h := newHost(t, "qemu-vms")
	h.writeFile("web.args", strings.Join([]string{
		"\ufeffqemu-system-x86_64", "# socket,path=@VHOST_DIRECTORY@/comment.sock",
		"socket,id=a,path=@VHOST_DIRECTORY@/plain.sock,@RECONNECT@", "socket,id=b,path=" + h.directory + "/vhost/literal+1f2e3d4c.sock",
		"file=nbd+unix:///uri@monday?socket=@NBD_SOCKET@", "file=nbd:unix:@NBD_SOCKET@:exportname=short",
		"nbd,server.path=@NBD_SOCKET@.d/own+1f2e3d4c,server.type=unix", `{"export": "json", "server": {"path": "@NBD_SOCKET@"}}`,
		"nbd,export=foreign,server.path=/srv/other.sock",
	}, "\r\n"))
	expected := []string{"plain", "literal+1f2e3d4c", "uri@monday", "short", "own+1f2e3d4c", "json"}
	require.Equal(t, access.Policy{webID: expected}, h.checkUsers())
	h.run("rm", "web.args")
	require.Equal(t, access.Policy{webID: {}}, h.checkUsers())
}

func TestLibvirtHookListsTheVolumesOfEachUser(t *testing.T) {
	h, _ := newLibvirtHost(t)
	vhostDisk, err := libvirt.FormatDisk(h.directory+"/vhost/vm00.sock", "vda")
	require.NoError(t, err)
	nbdDisk, err := libvirt.FormatNBDDisk(h.directory+"/nbd.sock.d/vm01+1f2e3d4c", "vm01+1f2e3d4c", "vda")
	require.NoError(t, err)
	defineDomain := func(name, disk, labelType, label string) {
		element := `<seclabel type="` + labelType + `" model="dac"><label>` + label + `</label></seclabel></domain>`
		h.writeFile(name+".xml", strings.Replace(formatDomain(name, disk), "</domain>", element, 1))
	}
	defineDomain("web", vhostDisk, "static", "+61236:+61235")
	defineDomain("mail", nbdDisk, "static", "+61236:+61235")
	defineDomain("named", nbdDisk, "static", "daemon:daemon")
	defineDomain("dumped", vhostDisk, "dynamic", "+61237:+61235")
	require.Equal(t, access.Policy{61236: {"vm01+1f2e3d4c", "vm00"}, 1: {"vm01+1f2e3d4c"}}, h.checkUsers())
	h.run("rm", "named.xml", "mail.xml")
	require.Equal(t, access.Policy{61236: {"vm00"}, 1: {}}, h.checkUsers())
	defineDomain("named", strings.Replace(nbdDisk, "</disk>", "<readonly/></disk>", 1), "static", "daemon:daemon")
	require.Equal(t, []string{"vm01+1f2e3d4c", "vm01+1f2e3d4c:read-only"}, h.checkUsers()[1])
}

func TestQEMUHookMarksReadOnlyDisks(t *testing.T) {
	h := newHost(t, "qemu-vms")
	h.writeFile("web.args", "nbd,read-only=on,server.path=@NBD_SOCKET@.d/data\nnbd,auto-read-only=on,server.path=@NBD_SOCKET@.d/root\n"+
		"driver=qcow2,backing.read-only=on,file.server.path=@NBD_SOCKET@.d/overlay\n")
	require.Equal(t, access.Policy{1961814831: {"data", "root", "overlay", "data:read-only"}}, h.checkUsers())
}

// startImpostor returns the ID of a process whose command line ends with arguments, as any VM's user could start it.
func (h host) startImpostor(arguments ...string) string {
	impostor := h.newCommand(append([]string{"sh", "-c", "read line", "impostor"}, arguments...)...)
	input, err := impostor.StdinPipe()
	require.NoError(h.t, err)
	require.NoError(h.t, impostor.Start())
	h.t.Cleanup(func() { _, _ = input.Close(), impostor.Wait() })
	return strconv.Itoa(impostor.Process.Pid)
}

func TestVMNameCannotDirectASignalToAnotherProcess(t *testing.T) {
	h := newHost(t, "qemu-vms")
	bystanderPID := h.startImpostor()
	h.startImpostor("-pidfile", h.directory+"/vms/web\n"+bystanderPID+" mail.pid")
	h.runHook("demote")
	require.True(t, isRunning(bystanderPID))
}

func TestForgedCommandLineChangesNoDisk(t *testing.T) {
	h, _ := newLibvirtHost(t)
	h.createDomain("web", h.formatNBDDisk())
	h.run("sh", "-c", `qemu-nbd --fork --persistent --shared 0 --pid-file "$0/other.pid" -f raw -k "$0/other.sock" null-co:// >/dev/null 2>&1`, h.directory)
	h.killAtCleanup(h.run("cat", "other.pid"))
	arguments := strings.Split(h.run("sh", "-c", `tr '\0' '\n' </proc/$0/cmdline`, h.getDomainPID("web")), "\n")
	for index := range arguments {
		arguments[index] = strings.ReplaceAll(arguments[index], `/nbd.sock"},"export":"vm01"`, `/other.sock"}`)
	}
	require.Contains(t, strings.Join(arguments, " "), "other.sock")
	h.run("TWINDISK_EVENT=check", "TWINDISK_NBD_DISKS="+h.startImpostor(arguments...)+"-vm01@1", "bash", "hook", ".", "qemu:///session")
	require.NotContains(t, h.listBlockNodes(), "other.sock")
}
