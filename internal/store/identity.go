package store

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// statBlockSize is the unit of statx's stx_blocks.
const statBlockSize = 512

// Stat describes the file or block device at path, through symbolic links. It does not open it.
func Stat(path string) (Info, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &status); err != nil {
		return Info{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	if status.Mode&unix.S_IFMT == unix.S_IFBLK {
		return Info{IsDevice: true, Identity: readDeviceIdentity(fmt.Sprintf("/sys/dev/block/%d:%d", status.Rdev_major, status.Rdev_minor))}, nil
	}
	info := Info{Size: int64(status.Size), AllocatedBytes: int64(status.Blocks) * statBlockSize}
	// The birth time separates file systems, and files that reuse an inode number. Unlike
	// the ID of an XFS file system, it does not change when a reboot renumbers the devices.
	if status.Mask&unix.STATX_BTIME != 0 {
		info.Identity = fmt.Sprintf("inode:%d,birth:%d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec)
		return info, nil
	}
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(path, &fileSystem); err != nil {
		return Info{}, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	info.Identity = fmt.Sprintf("inode:%d,fsid:%08x%08x", status.Ino, uint32(fileSystem.Fsid.Val[0]), uint32(fileSystem.Fsid.Val[1]))
	return info, nil
}

// IsFileIdentity reports whether identity is that of a regular file.
func IsFileIdentity(identity string) bool { return strings.HasPrefix(identity, "inode:") }

// SurvivesReboot reports whether identity is certain to be the same after a reboot, which the ID of a file system is not.
func SurvivesReboot(identity string) bool {
	return identity != "" && !strings.Contains(identity, ",fsid:")
}

// readDeviceIdentity returns the identity of the block device with the sysfs directory, or "" if it has none.
func readDeviceIdentity(directory string) string {
	readAttribute := func(name string) string {
		content, _ := os.ReadFile(filepath.Join(directory, name)) // Each kind of device has only some attributes.
		return strings.ToValidUTF8(strings.TrimSpace(string(content)), "?")
	}
	if readAttribute("partition") != "" {
		if resolved, err := filepath.EvalSymlinks(directory); err == nil {
			if disk := readDeviceIdentity(filepath.Dir(resolved)); disk != "" {
				return disk + ",start:" + readAttribute("start")
			}
		}
		return ""
	}
	if path := readAttribute("loop/backing_file"); path != "" {
		if backing, err := Stat(path); err == nil && backing.Identity != "" {
			return "loop:" + backing.Identity + ",offset:" + readAttribute("loop/offset")
		}
		return ""
	}
	for _, name := range []string{"dm/uuid", "md/uuid", "wwid", "device/wwid", "serial"} {
		if value := readAttribute(name); value != "" {
			return name + ":" + value
		}
	}
	return ""
}

// Stat implements FileSystem.
func (d *Disk) Stat(path string) (Info, error) { return Stat(path) }

// EvalSymlinks implements FileSystem.
func (d *Disk) EvalSymlinks(path string) (string, error) { return filepath.EvalSymlinks(path) }
