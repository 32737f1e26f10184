package store

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// diskDirectory lists the whole disks.
	diskDirectory          = "/sys/block"
	loopPrefix, bootPrefix = "loop:", "boot:"
	// The indexes of the written and the discarded sectors in a device's stat attribute.
	writtenSectorsField, discardedSectorsField = 6, 13
)

var getBootID = sync.OnceValue(func() string {
	content, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // A node does not start without it.
	return strings.TrimSpace(string(content))
})

// sysfsDevice is the directory of a block device in sysfs, without symbolic links.
type sysfsDevice string

func findSysfsDevice(major, minor uint32) sysfsDevice {
	return resolveSysfsDevice(fmt.Sprintf("/sys/dev/block/%d:%d", major, minor))
}

func resolveSysfsDevice(path string) sysfsDevice {
	resolved, _ := filepath.EvalSymlinks(path) // A missing directory has no attributes.
	return sysfsDevice(cmp.Or(resolved, path))
}

func (d sysfsDevice) readAttribute(name string) string {
	content, _ := os.ReadFile(filepath.Join(string(d), name)) // Each kind of device has only some attributes.
	return strings.ToValidUTF8(strings.TrimSpace(string(content)), "?")
}

// splitPartition returns the whole disk, and what distinguishes d on it.
func (d sysfsDevice) splitPartition() (disk sysfsDevice, suffix string) {
	if d.readAttribute("partition") == "" {
		return d, ""
	}
	return sysfsDevice(filepath.Dir(string(d))), ",start:" + d.readAttribute("start")
}

// describe looks for other disks with the same identity in directory.
func (d sysfsDevice) describe(directory string) Info {
	disk, suffix := d.splitPartition()
	info := Info{IsDevice: true, Instance: disk.identifyInstance() + suffix, Medium: d.identifyMedium(), Regions: d.listRegions()}
	if counters := d.readWriteCounters(); counters != "" {
		info.ChangeToken = info.Instance + counters
	}
	info.Identity, info.Device = disk.identifyDisk()
	switch {
	case info.Identity == "":
		info.Device = info.Instance
	case disk.hasSharedIdentity(info.Identity, directory):
		info.Identity, info.Device = info.Identity+suffix, info.Instance
	default:
		info.Identity += suffix
	}
	return info
}

// identifyInstance returns the Info.Instance of a whole disk.
func (d sysfsDevice) identifyInstance() string {
	var status unix.Stat_t
	_ = unix.Stat(string(d), &status) // Its inode number separates devices on kernels without diskseq.
	return fmt.Sprintf("%s%s,node:%d,sequence:%s", bootPrefix, getBootID(), status.Ino, d.readAttribute("diskseq"))
}

// identifyMedium returns the Info.Medium of d and of the files on it. That of a loop device is its backing file.
func (d sysfsDevice) identifyMedium() string {
	disk, suffix := d.splitPartition()
	backing, err := Stat(disk.readAttribute("loop/backing_file"))
	if err != nil {
		return disk.identifyInstance() + suffix
	}
	return backing.Medium + "," + loopPrefix + backing.Identity + ",offset:" + disk.readAttribute("loop/offset") + suffix
}

// identifyDisk returns the identity of a whole disk, or "". backingDevice is the Info.Device of a loop device's file.
func (d sysfsDevice) identifyDisk() (identity, backingDevice string) {
	if path := d.readAttribute("loop/backing_file"); path != "" {
		backing, err := Stat(path)
		if err != nil || backing.Identity == "" {
			return "", ""
		}
		return loopPrefix + backing.Identity + ",offset:" + d.readAttribute("loop/offset"), backing.Device
	}
	for _, name := range []string{"dm/uuid", "md/uuid", "wwid", "device/wwid", "serial"} {
		if value := d.readAttribute(name); value != "" {
			return name + ":" + value, ""
		}
	}
	return "", ""
}

// hasSharedIdentity reports that another disk in directory has identity too.
func (d sysfsDevice) hasSharedIdentity(identity, directory string) bool {
	name, value, _ := strings.Cut(identity, ":")
	if name == "dm/uuid" || strings.HasPrefix(identity, loopPrefix) {
		return false // The kernel keeps the former unique, and two loop devices on one file have one content.
	}
	entries, _ := os.ReadDir(directory) // The disk's own attributes are in sysfs too.
	for _, entry := range entries {
		other := sysfsDevice(filepath.Join(directory, entry.Name()))
		// A hidden device is one path to an NVMe namespace.
		if entry.Name() != filepath.Base(string(d)) && other.readAttribute(name) == value && other.readAttribute("hidden") != "1" {
			return true
		}
	}
	return false
}

// identifyAsFileSystem returns the Info.Device of the files on d. A loop device is named by the path
// of its file, as a logical volume keeps its UUID when it is restored from a snapshot.
func (d sysfsDevice) identifyAsFileSystem() string {
	disk, suffix := d.splitPartition()
	if path := disk.readAttribute("loop/backing_file"); path != "" {
		return loopPrefix + path + ",offset:" + disk.readAttribute("loop/offset") + suffix
	}
	info := d.describe(diskDirectory)
	return cmp.Or(info.Device, info.Identity)
}

// readWriteCounters returns the write counters of d's whole disk and of everything below that, or "" if one is
// missing. The merge of an LVM snapshot, for example, changes a logical volume without a write to its own device.
func (d sysfsDevice) readWriteCounters() string {
	disk, _ := d.splitPartition()
	fields, sequence := strings.Fields(disk.readAttribute("stat")), disk.readAttribute("diskseq")
	if len(fields) <= discardedSectorsField || sequence == "" || disk.readAttribute("queue/iostats") != "1" {
		return ""
	}
	counters := fmt.Sprintf(",%s:%s:%s", sequence, fields[writtenSectorsField], fields[discardedSectorsField])
	if path := disk.readAttribute("loop/backing_file"); path != "" {
		backing, err := Stat(path)
		if err != nil || backing.ChangeToken == "" {
			return ""
		}
		return counters + "," + backing.ChangeToken
	}
	for _, lower := range disk.listLowerDevices() {
		lowerCounters := lower.readWriteCounters()
		if lowerCounters == "" {
			return ""
		}
		counters += lowerCounters
	}
	return counters
}

// findBootID returns the boot to which an Info.Device is limited, or "".
func findBootID(device string) string {
	remainder, isLimited := strings.CutPrefix(device, bootPrefix)
	if !isLimited {
		return ""
	}
	bootID, _, _ := strings.Cut(remainder, ",")
	return bootID
}
