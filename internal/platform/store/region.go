package store

import (
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// sysfsSectorSize is the unit of a device's start and size attributes.
const sysfsSectorSize = 512

// allocatorPrefixes holds the prefixes of the device-mapper UUIDs of LVM, kpartx and Stratis.
var allocatorPrefixes = []string{"LVM-", "part", "stratis-"}

// Region is a byte range of the file or whole disk whose Info.Instance is Base.
type Region struct {
	Base       string
	Start, End int64
	// Allocator is empty if the image has all bytes of the range. Otherwise it names the file system or
	// volume manager that has given the image some of them, and that gives no byte to two images.
	Allocator string
}

// Overlap says whether two images share a byte.
type Overlap uint8

// The values of Overlap.
const (
	Disjoint Overlap = iota
	// MayOverlap means that both are mapped to one range, and that sysfs does not show to which of its bytes.
	MayOverlap
	Overlaps
)

// FindOverlap compares the Info.Regions of two images.
func FindOverlap(first, second []Region) (overlap Overlap) {
	for _, a := range first {
		for _, b := range second {
			switch {
			case a.Base != b.Base || max(a.Start, b.Start) >= min(a.End, b.End):
			case a.Allocator == "" && b.Allocator == "":
				return Overlaps
			case a.Allocator != b.Allocator:
				overlap = MayOverlap
			}
		}
	}
	return overlap
}

// listRegions returns the Info.Regions of d.
func (d sysfsDevice) listRegions() []Region {
	disk, _ := d.splitPartition()
	regions := []Region{{Base: disk.identifyInstance()}}
	if backing, err := Stat(disk.readAttribute("loop/backing_file")); err == nil {
		regions = backing.Regions
		regions[0].Start += disk.readInteger("loop/offset")
	}
	regions[0].Start += d.readInteger("start") * sysfsSectorSize
	regions[0].End = regions[0].Start + d.readInteger("size")*sysfsSectorSize
	for _, lower := range disk.listLowerDevices() {
		regions = append(regions, lower.listAllocatedRegions(disk.identifyAllocator())...)
	}
	return regions
}

// listAllocatedRegions returns the regions of an image to which allocator has given a part of d.
func (d sysfsDevice) listAllocatedRegions(allocator string) []Region {
	regions := d.listRegions()
	regions[0].Allocator = allocator
	return regions
}

// identifyAllocator returns the Region.Allocator of a stacked disk. A table from dmsetup has none but itself.
func (d sysfsDevice) identifyAllocator() string {
	uuid := d.readAttribute("dm/uuid")
	index := slices.IndexFunc(allocatorPrefixes, func(prefix string) bool { return strings.HasPrefix(uuid, prefix) })
	switch {
	case index >= 0:
		return allocatorPrefixes[index]
	case d.readAttribute("dm/name") == "":
		return "driver" // MD and bcache allocate the devices below them.
	}
	return d.identifyInstance()
}

// listLowerDevices returns the devices that a stacked disk is built on.
func (d sysfsDevice) listLowerDevices() (devices []sysfsDevice) {
	paths, _ := filepath.Glob(filepath.Join(string(d), "slaves", "*")) // The pattern is valid.
	for _, path := range paths {
		devices = append(devices, resolveSysfsDevice(path))
	}
	return devices
}

func (d sysfsDevice) readInteger(name string) int64 {
	value, _ := strconv.ParseInt(d.readAttribute(name), 10, 64) // A missing attribute counts as 0.
	return value
}
