package store

import "strconv"

// sysfsSectorSize is the unit of a device's start and size attributes.
const sysfsSectorSize = 512

// Region is a byte range of the file or whole disk whose Info.Instance is Base.
type Region struct {
	Base       string
	Start, End int64
}

// Overlaps reports that both regions are known, and share a byte.
func (r Region) Overlaps(other Region) bool {
	return r.Base != "" && r.Base == other.Base && max(r.Start, other.Start) < min(r.End, other.End)
}

// getRegion resolves partitions and loop devices. A device-mapper or MD device is its own base: it claims the devices below it exclusively.
func (d sysfsDevice) getRegion() Region {
	disk, _ := d.splitPartition()
	region := Region{Base: disk.identifyInstance(), Start: d.readInteger("start") * sysfsSectorSize}
	if backing, err := Stat(disk.readAttribute("loop/backing_file")); err == nil {
		region.Base = backing.Region.Base
		region.Start += backing.Region.Start + disk.readInteger("loop/offset")
	}
	region.End = region.Start + d.readInteger("size")*sysfsSectorSize
	return region
}

func (d sysfsDevice) readInteger(name string) int64 {
	value, _ := strconv.ParseInt(d.readAttribute(name), 10, 64) // A missing attribute counts as 0.
	return value
}
