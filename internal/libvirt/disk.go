// Package libvirt describes volumes to libvirt.
package libvirt

import (
	"fmt"
	"regexp"

	"libvirt.org/go/libvirtxml"
)

var targetPattern = regexp.MustCompile(`^vd[a-z]{1,3}$`)

// FormatDisk returns the <disk> element that attaches the vhost-user socket at
// socketPath as the virtio disk target, such as "vda". QEMU reconnects to it
// after a daemon restart. The domain's memory must be shared.
func FormatDisk(socketPath, target string) (string, error) {
	if !targetPattern.MatchString(target) {
		return "", fmt.Errorf("the target must name a virtio disk, such as vda or vdb, got %q", target)
	}
	disk := libvirtxml.DomainDisk{
		Device:   "disk",
		Snapshot: "no",
		Driver:   &libvirtxml.DomainDiskDriver{Name: "qemu", Type: "raw"},
		Source: &libvirtxml.DomainDiskSource{VHostUser: &libvirtxml.DomainDiskSourceVHostUser{
			UNIX: &libvirtxml.DomainChardevSourceUNIX{
				Path:      socketPath,
				Reconnect: &libvirtxml.DomainChardevSourceReconnect{Enabled: "yes", Timeout: new(uint(1))},
			},
		}},
		Target: &libvirtxml.DomainDiskTarget{Dev: target, Bus: "virtio"},
	}
	return disk.Marshal()
}
