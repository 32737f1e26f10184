package history

import (
	"fmt"
	"slices"
)

func (c *Checker) saveCandidates(read *Operation) {
	read.candidates = make([][]*version, 0, read.Length/SectorSize)
	for _, sector := range c.iterateSectors(read) {
		read.candidates = append(read.candidates, slices.Clone(sector.versions))
	}
}

// checkRead accepts, for each sector, a version that was current when read was submitted,
// or one submitted since. Without contents, as in a replay, it checks nothing.
func (c *Checker) checkRead(read *Operation, contents []Content) {
	if len(contents) == 0 {
		return
	}
	for index, sector := range c.iterateSectors(read) {
		position := index - read.Offset/SectorSize
		content, candidates := contents[position], read.candidates[position]
		describe := func() string {
			return fmt.Sprintf("%v returned %v at offset %d; %s", read, content, index*SectorSize, describeVersions(candidates, read.submittedAt))
		}
		if c.rejectContent(content, describe) || content.Write > read.submittedAt || content.Write == 0 && sector.lastZeroing > read.submittedAt {
			continue
		}
		observed, matchCount := findVersion(candidates, content)
		if observed == nil {
			c.addViolation(LostDurableWrite, "%s", describe())
			continue
		}
		if !observed.isCurrentAt(read.submittedAt) {
			c.addViolation(LostWrite, "%s", describe())
			continue
		}
		if matchCount > 1 || !observed.update.isAcknowledgedBefore(read.submittedAt) {
			continue
		}
		if observed.hasMarker && observed.marker != content.Marker {
			c.addViolation(UnstableData, "an earlier read returned marker %d, but %s", observed.marker, describe())
		}
		observed.marker, observed.hasMarker = content.Marker, true
		// The read has revealed the order of the concurrent updates that it followed.
		for _, other := range candidates {
			if other != observed && other.supersededAt == 0 && other.update.isAcknowledgedBefore(read.submittedAt) {
				c.supersedeVersion(other)
			}
		}
	}
}

// rejectContent reports content that no history permits.
func (c *Checker) rejectContent(content Content, describe func() string) bool {
	switch {
	case content.Corrupt || content.Write > c.clock:
		c.addViolation(InventedData, "%s", describe())
	case content.Flags&flagFenced != 0:
		c.addViolation(TwoWriters, "a write to the former primary took effect: %s", describe())
	default:
		return false
	}
	return true
}
