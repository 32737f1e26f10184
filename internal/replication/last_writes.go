package replication

import (
	"cmp"
	"slices"

	"twindisk/internal/metadata"
	"twindisk/internal/rangeset"
)

// A zone doubles in size while the written blocks span more than maxZoneCount zones, up to the size of an intent region.
const maxZoneCount = 4096

// lastWrites holds the last written block of each zone of a volume, and the order of
// those writes. An image that lacks a write to a zone lacks that zone's last write too.
// The zero value is empty.
type lastWrites struct {
	// A zone has 1<<zoneShift blocks.
	zoneShift uint
	zones     []lastWrite
	sequence  uint64
}

// lastWrite is the entry of one zone. Its sequence is 0 if the zone has no write.
type lastWrite struct {
	block    int64
	sequence uint64
	// isUnknown means that any block of the zone may be the last written one.
	isUnknown bool
}

// record makes blocks the latest write of each zone that it touches.
func (l *lastWrites) record(blocks rangeset.Range, isUnknown bool) {
	last := blocks.End() - 1
	if last>>l.zoneShift >= int64(len(l.zones)) {
		l.growZones(last)
	}
	for zone := blocks.First >> l.zoneShift; zone <= last>>l.zoneShift; zone++ {
		l.sequence++
		l.zones[zone] = lastWrite{block: min(last, (zone+1)<<l.zoneShift-1), sequence: l.sequence, isUnknown: isUnknown}
	}
}

// recordLists records the writes of lists, which are ordered oldest first.
func (l *lastWrites) recordLists(lists ...[]rangeset.Range) {
	for _, list := range lists {
		for _, blocks := range list {
			l.record(blocks, false)
		}
	}
}

// growZones makes the zones cover the block at index.
func (l *lastWrites) growZones(index int64) {
	writes := l.listWrites()
	for index>>l.zoneShift >= maxZoneCount && 1<<l.zoneShift < metadata.RegionBlocks {
		l.zoneShift++
	}
	l.zones = make([]lastWrite, (index>>l.zoneShift/maxZoneCount+1)*maxZoneCount)
	for _, write := range writes {
		l.zones[write.block>>l.zoneShift] = write
	}
}

// listWrites returns the last write of each written zone, oldest first.
func (l *lastWrites) listWrites() []lastWrite {
	writes := slices.DeleteFunc(slices.Clone(l.zones), func(write lastWrite) bool { return write.sequence == 0 })
	slices.SortFunc(writes, func(a, b lastWrite) int { return cmp.Compare(a.sequence, b.sequence) })
	return writes
}

// findZone returns the zone of the block at index.
func (l *lastWrites) findZone(index int64) rangeset.Range {
	return rangeset.Range{First: index >> l.zoneShift << l.zoneShift, Count: 1 << l.zoneShift}
}

// encode returns metadata.VolumeState.LastWrites as it would be after recordLists(laterWrites...).
func (l *lastWrites) encode(laterWrites ...[]rangeset.Range) (encoded []int64) {
	merged := *l
	merged.zones = slices.Clone(l.zones)
	merged.recordLists(laterWrites...)
	for _, write := range merged.listWrites() {
		if write.isUnknown {
			write.block = ^write.block
		}
		encoded = append(encoded, write.block)
	}
	return encoded
}

// decode records the entries of encoded that lie below blockCount.
func (l *lastWrites) decode(encoded []int64, blockCount int64) {
	for _, entry := range encoded {
		if index := max(entry, ^entry); index < blockCount {
			l.record(rangeset.Range{First: index, Count: 1}, entry < 0)
		}
	}
}
