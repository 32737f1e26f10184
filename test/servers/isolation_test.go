package servers_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/servers"
)

// The definitions name no user, like all of release 0.4.0. One has the labels that `virsh dumpxml` prints.
func TestDomainReachesOnlyItsOwnVolumes(t *testing.T) {
	t.Parallel()
	p := servers.Start(t, servers.Libvirt, 3)
	server := p.Servers[nodeA]
	server.Run("usermod", "--append", "--groups", "twindisk-vm", "libvirt-qemu")
	p.Define(servers.VM{Name: "vhost", Volume: "vm00"})
	labels := `<seclabel type="dynamic" model="dac"><label>+1:+1</label></seclabel></domain>`
	dumped := strings.Replace(p.FormatDomain(servers.VM{Name: "nbd", Volume: "vm01", UsesNBD: true}), "</domain>", labels, 1)
	require.NoError(t, os.WriteFile(filepath.Join(p.DefinitionDirectory, "nbd.xml"), []byte(dumped), 0o644))
	users := map[string]string{}
	for _, name := range []string{"vhost", "nbd"} {
		server.RunTwindisk("vms", "start", name)
		status := server.ReadProcessFile(p.GetVMPID(nodeA, name), "status")
		users[name] = server.Run("id", "-un", regexp.MustCompile(`\nUid:\s(\d+)`).FindStringSubmatch(status)[1])
	}

	volumes := p.GetStatus(nodeA).Volumes
	tryVolume := func(user string, index int) (outputs []string) {
		name := volumes[index].QualifiedName
		for _, disk := range []string{
			"-drive if=none,readonly=on,format=raw,file=nbd+unix:///" + name + "?socket=/run/twindisk/nbd.sock",
			"-drive if=none,readonly=on,format=raw,file=nbd+unix://?socket=/run/twindisk/nbd.sock.d/" + name,
			"-device vhost-user-blk-pci,chardev=disk -chardev socket,id=disk,path=/run/twindisk/vhost/" + name + ".sock",
		} {
			output, _ := server.Try("setpriv", "--reuid", user, "--regid", user, "--init-groups", "sh", "-c",
				`echo quit | qemu-system-x86_64 -S -nodefaults -display none -monitor stdio `+disk+` && echo opened`)
			outputs = append(outputs, output)
		}
		return outputs
	}
	requireDenied := func(user string, indexes ...int) {
		for _, index := range indexes {
			outputs := tryVolume(user, index)
			require.Contains(t, outputs[0], "may open only the volumes of that user's VMs")
			require.False(t, slices.ContainsFunc(outputs, func(output string) bool { return strings.HasSuffix(output, "opened") }), outputs)
		}
	}
	requireDenied(users["vhost"], 1, 2)
	requireDenied(users["nbd"], 0, 2)
	requireDenied("libvirt-qemu", 0, 1)
	output, err := server.Try("setpriv", "--reuid", users["nbd"], "--regid", users["nbd"], "--init-groups",
		"ls", "/proc/"+p.GetVMPID(nodeA, "vhost")+"/fd/")
	require.Error(t, err, "a domain can open the memory of another: %s", output)

	server.RunTwindisk("vms", "stop")
	requireDenied(users["nbd"], 0)
	requireDenied("libvirt-qemu", 0, 1)
	for _, output := range tryVolume(users["nbd"], 1) {
		require.Contains(t, output, "opened")
	}
}
