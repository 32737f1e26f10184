package servers_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/servers"
)

// This follows the runbook for the import of a running VM. Server b stands for the old one, with a disk in a file.
func TestRunningDomainIsImportedFromOtherStorage(t *testing.T) {
	t.Parallel()
	p := servers.Start(t, servers.Libvirt, 1)
	primary, old := p.Servers[nodeA], p.Servers[nodeB]
	diskPattern := regexp.MustCompile(`(?s)<disk .*</disk>`)
	path := filepath.Join(p.Directory, "web.xml")
	definition := p.FormatDomain(servers.VM{Name: "web", Volume: "vm00", Script: checkedFilesScript})
	fileDisk := `<disk type="file"><driver type="raw"/><source file="/var/tmp/web.img"/><target dev="vda" bus="virtio"/></disk>`
	require.NoError(t, os.WriteFile(path, []byte(diskPattern.ReplaceAllLiteralString(definition, fileDisk)), 0o644))
	old.Run("truncate", "--size=32M", "/var/tmp/web.img")
	old.Run("virsh", "create", path)
	waitForChecks(t, p, nodeB, "web")

	definition = old.Run("virsh", "dumpxml", "--migratable", "--security-info", "web")
	primary.RunTwindisk("volume", "create", "web-root", "--size", fmt.Sprint(32<<20))
	primary.RunTwindisk("volume", "allow-restore", "web-root")
	disk := primary.RunTwindisk("volume", "xml", "web-root", "--nbd", "--target", "vda")
	primary.Run("usermod", "--append", "--groups", "twindisk-vm", "libvirt-qemu")
	address := regexp.MustCompile(`<address .*/>`).FindString(diskPattern.FindString(definition))
	disk = strings.Replace(disk, "</disk>", address+"</disk>", 1)
	require.NoError(t, os.WriteFile(path, []byte(diskPattern.ReplaceAllLiteralString(definition, disk)), 0o644))
	host, _, err := net.SplitHostPort(p.LoadConfig(nodeA).ListenAddress)
	require.NoError(t, err)
	old.Run("virsh", "migrate", "--live", "web", primary.GetLibvirtURI(), "--xml", path, "--undefinesource",
		"--copy-storage-all", "--copy-storage-synchronous-writes", "--auto-converge", "--migrateuri", "tcp://"+host, "--listen-address", host)
	waitForChecks(t, p, nodeA, "web")

	require.NoError(t, os.Rename(path, filepath.Join(p.DefinitionDirectory, "web.xml")))
	primary.Run("gpasswd", "--delete", "libvirt-qemu", "twindisk-vm")
	primary.RunTwindisk("vms", "migrate", "web")
	primary.RunTwindisk("vms", "migrate", "web")
	waitForChecks(t, p, nodeA, "web")
	require.Regexp(t, `\nUid:\s\d{10}\s`, primary.ReadProcessFile(p.GetVMPID(nodeA, "web"), "status"))
	waitUntilHealthy(p)
}
