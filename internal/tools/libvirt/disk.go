// Package libvirt describes volumes to libvirt.
package libvirt

import (
	"fmt"
	"os/exec"
	"regexp"

	"libvirt.org/go/libvirtxml"
)

const (
	// queueCount replaces QEMU's default of one queue per virtual CPU, which can exceed what vhost-user can address.
	queueCount = 4
	// nbdReconnectDelaySeconds is how long QEMU holds requests while the daemon restarts.
	nbdReconnectDelaySeconds = 60
)

var targetPattern = regexp.MustCompile(`^vd[a-z]{1,3}$`)

// FormatDisk returns the <disk> element that attaches the vhost-user socket at
// socketPath as the virtio disk target, such as "vda". QEMU reconnects to it
// after a daemon restart. The domain's memory must be shared.
func FormatDisk(socketPath, target string) (string, error) {
	return marshalDisk(target, libvirtxml.DomainDisk{
		Driver: &libvirtxml.DomainDiskDriver{Name: "qemu", Type: "raw", Queues: new(uint(queueCount))},
		Source: &libvirtxml.DomainDiskSource{VHostUser: &libvirtxml.DomainDiskSourceVHostUser{
			UNIX: &libvirtxml.DomainChardevSourceUNIX{
				Path:      socketPath,
				Reconnect: &libvirtxml.DomainChardevSourceReconnect{Enabled: "yes", Timeout: new(uint(1))},
			},
		}},
	})
}

// FormatNBDDisk returns the <disk> element that attaches exportName of the NBD socket at socketPath as the virtio disk target.
// It has <reconnect> unless this host's libvirt rejects that. The hook libvirt-domains then sets the delay.
func FormatNBDDisk(socketPath, exportName, target string) (string, error) {
	var reconnect *libvirtxml.DomainDiskSourceNetworkReconnect
	if version, _ := exec.Command("virsh", "--version").Output(); acceptsNBDReconnect(string(version)) {
		reconnect = &libvirtxml.DomainDiskSourceNetworkReconnect{Delay: fmt.Sprint(nbdReconnectDelaySeconds)}
	}
	return marshalDisk(target, libvirtxml.DomainDisk{
		Driver: &libvirtxml.DomainDiskDriver{Name: "qemu", Type: "raw", Discard: "unmap"},
		Source: &libvirtxml.DomainDiskSource{Network: &libvirtxml.DomainDiskSourceNetwork{
			Protocol: "nbd", Name: exportName, Hosts: []libvirtxml.DomainDiskSourceHost{{Transport: "unix", Socket: socketPath}},
			Reconnect: reconnect,
		}},
	})
}

// acceptsNBDReconnect reports that the libvirt version is 9.2 or later, or unknown.
func acceptsNBDReconnect(version string) bool {
	var major, minor int
	_, err := fmt.Sscanf(version, "%d.%d", &major, &minor)
	return err != nil || major*100+minor >= 902
}

func marshalDisk(target string, disk libvirtxml.DomainDisk) (string, error) {
	if !targetPattern.MatchString(target) {
		return "", fmt.Errorf("the target must name a virtio disk, such as vda or vdb, got %q", target)
	}
	disk.Device, disk.Snapshot, disk.Target = "disk", "no", &libvirtxml.DomainDiskTarget{Dev: target, Bus: "virtio"}
	return disk.Marshal()
}
