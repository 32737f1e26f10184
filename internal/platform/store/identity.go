package store

import (
	"cmp"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// statBlockSize is the unit of statx's stx_blocks.
	statBlockSize = 512
	// zfsMagic is the type of a ZFS file system in statfs.
	zfsMagic = 0x2fc12fc1
	// deviceSeparator precedes Info.Device in a stored identity, and mediumSeparator precedes Info.Medium.
	deviceSeparator, mediumSeparator = ";on:", ";medium:"
	// fileSystemPrefix starts the ID of a file system.
	fileSystemPrefix = "fsid:"
	// noDevice is the Info.Device of a file that is on no block device.
	noDevice = "none"
)

// Stat describes the file or block device at path, through symbolic links. It does not open it.
func Stat(path string) (info Info, err error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &status); err != nil {
		return Info{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	if status.Mode&unix.S_IFMT == unix.S_IFBLK {
		info = findSysfsDevice(status.Rdev_major, status.Rdev_minor).describe(diskDirectory)
	} else {
		var fileSystem unix.Statfs_t
		if err := unix.Statfs(path, &fileSystem); err != nil {
			return Info{}, &fs.PathError{Op: "statfs", Path: path, Err: err}
		}
		info = describeFile(&status, &fileSystem)
	}
	_, err = os.Readlink(path)
	info.IsLink = err == nil
	return info, nil
}

func describeFile(status *unix.Statx_t, fileSystem *unix.Statfs_t) Info {
	info := Info{Size: int64(status.Size), AllocatedBytes: int64(status.Blocks) * statBlockSize}
	fileSystemID := fileSystemPrefix + fmt.Sprintf("%08x%08x", uint32(fileSystem.Fsid.Val[0]), uint32(fileSystem.Fsid.Val[1]))
	info.Identity = fmt.Sprintf("inode:%d,%s", status.Ino, fileSystemID)
	// The birth time separates file systems, and files that reuse an inode number. Unlike
	// the ID of an XFS file system, it does not change when a reboot renumbers the devices.
	if status.Mask&unix.STATX_BTIME != 0 {
		info.Identity = fmt.Sprintf("inode:%d,birth:%d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec)
	}
	info.Instance = fmt.Sprintf("%s,device:%d:%d", info.Identity, status.Dev_major, status.Dev_minor)
	info.Regions = []Region{{Base: info.Instance, End: math.MaxInt64}}
	// A file system that stores whole seconds would hide a write that closely follows the node's last.
	if status.Ctime.Nsec != 0 {
		info.ChangeToken = fmt.Sprintf("%s,change:%d.%09d", info.Identity, status.Ctime.Sec, status.Ctime.Nsec)
	}
	info.Medium = fmt.Sprintf("%s%s,device:%d:%d,%s", bootPrefix, getBootID(), status.Dev_major, status.Dev_minor, fileSystemID)
	switch {
	case fileSystem.Type == unix.BTRFS_SUPER_MAGIC || fileSystem.Type == zfsMagic:
		info.Device = fileSystemID // It differs in each subvolume, snapshot and clone.
	case status.Dev_major != 0:
		device := findSysfsDevice(status.Dev_major, status.Dev_minor)
		info.Device, info.Medium = device.identifyAsFileSystem(), device.identifyMedium()
		info.Regions = append(info.Regions, device.listAllocatedRegions("file system")...)
	default:
		info.Device = noDevice
	}
	return info
}

// GetImageIdentity returns what recognizes the image. A file's includes its device's identity, because
// a cloned file system repeats inode numbers and birth times. That of a device whose own is missing or shared lasts for one boot.
func (i Info) GetImageIdentity() string {
	if i.Device == "" {
		return i.Identity
	}
	return i.Identity + deviceSeparator + i.Device
}

// FormatStoredIdentity returns what a catalog stores: the result of GetImageIdentity, and the Medium.
func (i Info) FormatStoredIdentity() string {
	if i.Medium == "" {
		return i.GetImageIdentity()
	}
	return i.GetImageIdentity() + mediumSeparator + i.Medium
}

// ImageIdentity is a parsed result of Info.FormatStoredIdentity. Format 2 stored neither Device nor Medium.
type ImageIdentity struct{ Identity, Device, Medium string }

// String returns the result of Info.GetImageIdentity.
func (i ImageIdentity) String() string {
	return Info{Identity: i.Identity, Device: i.Device}.GetImageIdentity()
}

// ParseImageIdentity accepts any stored identity, including the empty one.
func ParseImageIdentity(stored string) ImageIdentity {
	remainder, medium, _ := strings.Cut(stored, mediumSeparator)
	identity, device, _ := strings.Cut(remainder, deviceSeparator)
	return ImageIdentity{identity, device, medium}
}

// Matches reports whether info has the identity. It may be that of a clone or of another disk, unless it has the Medium too.
func (i ImageIdentity) Matches(info Info) bool {
	switch {
	case !i.MatchesFile(info) || cmp.Or(i.Identity, i.Device) == "":
		return false
	case i.Device == info.Device:
		return true
	case !IsFileIdentity(strings.TrimPrefix(i.Identity, loopPrefix)):
		return false
	}
	// The inode is the only evidence if the file's device is not recorded, or has had no identity across a reboot.
	recordedBoot, currentBoot := findBootID(i.Device), findBootID(info.Device)
	return i.Device == "" || recordedBoot != "" && currentBoot != "" && recordedBoot != currentBoot
}

// MatchesFile is Matches without the comparison of the devices that hold a file.
func (i ImageIdentity) MatchesFile(info Info) bool {
	isOnSameDevice := IsFileIdentity(i.Identity) && i.Device == info.Device && info.Device != noDevice
	return i.Identity == info.Identity || isOnSameDevice && GetIdentityKey(i.Identity) == GetIdentityKey(info.Identity)
}

// GetIdentityKey returns a part that all matching identities have in common. It omits the ID of an XFS, which
// stands for the birth time before version 5, and which a reboot that renumbers the devices changes.
func GetIdentityKey(identity string) string {
	key, _, _ := strings.Cut(identity, ","+fileSystemPrefix)
	return key
}

// IsReattached reports that the identity was recorded in this boot on another disk than that of info, or before that
// disk was detached. A file system that is not on one block device has another Medium at each mount, and is exempt.
func (i ImageIdentity) IsReattached(info Info) bool {
	isExempt := !info.IsDevice && (info.Device == noDevice || strings.HasPrefix(info.Device, fileSystemPrefix))
	bootID := findBootID(i.Medium)
	return !isExempt && bootID != "" && bootID == findBootID(info.Medium) && i.Medium != info.Medium
}

// IsLasting is false for a device whose identity is missing or shared, which no later boot recognizes.
func (i ImageIdentity) IsLasting() bool {
	return findBootID(i.Device) == "" || IsFileIdentity(strings.TrimPrefix(i.Identity, loopPrefix))
}

// IsFileIdentity reports whether identity is that of a regular file.
func IsFileIdentity(identity string) bool { return strings.HasPrefix(identity, "inode:") }

// SurvivesReboot reports whether identity is certain to be the same after a reboot, which the ID of a file system is not.
func SurvivesReboot(identity string) bool {
	return identity != "" && !strings.Contains(identity, ","+fileSystemPrefix)
}

// Stat implements FileSystem.
func (d *Disk) Stat(path string) (Info, error) { return Stat(path) }

// EvalSymlinks implements FileSystem.
func (d *Disk) EvalSymlinks(path string) (string, error) { return filepath.EvalSymlinks(path) }
