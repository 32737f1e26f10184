package history

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"

	"twindisk/internal/tools/guest/client"
)

// initialWrite stands for the zeros of a new volume.
var initialWrite = &Operation{
	Request: Request{Op: client.OpWriteZeroes}, session: &Session{node: "-"}, completedAt: 1, acknowledged: true,
}

// version is the effect of one update on one sector.
type version struct {
	update *Operation
	// supersededAt is the tick from which the sector must no longer hold this version.
	supersededAt Tick
	// marker is what a read returned after the update was acknowledged.
	marker    uint64
	hasMarker bool
}

func (v *version) matches(content Content) bool {
	if content.Write == 0 {
		return v.update.isZeroing()
	}
	return v.update.submittedAt == content.Write
}

func (v *version) isCurrentAt(tick Tick) bool { return v.supersededAt == 0 || v.supersededAt > tick }

func (c *Checker) supersedeVersion(v *version) { v.supersededAt = cmp.Or(v.supersededAt, c.clock) }

// findVersion returns the version with content that was superseded last, and the number with content.
func findVersion(versions []*version, content Content) (best *version, matchCount int) {
	for _, candidate := range versions {
		if candidate.matches(content) {
			if matchCount++; best == nil || best.supersededAt != 0 && candidate.isCurrentAt(best.supersededAt) {
				best = candidate
			}
		}
	}
	return best, matchCount
}

func describeVersions(versions []*version, tick Tick) string {
	var descriptions []string
	for _, candidate := range versions {
		if candidate.isCurrentAt(tick) && len(descriptions) < 4 {
			descriptions = append(descriptions, candidate.update.String())
		}
	}
	return fmt.Sprintf("expected at tick %d: %s", tick, strings.Join(descriptions, " or "))
}

type sectorState struct {
	// versions holds every version that no durable update has superseded.
	versions []*version
	// lastZeroing is the latest submission of a discard or write-zeroes.
	lastZeroing Tick
}

func (c *Checker) getBlock(index int64) *[sectorsPerBlock]sectorState {
	block := c.blocks[index]
	if block == nil {
		block = new([sectorsPerBlock]sectorState)
		for sector := range block {
			block[sector].versions = []*version{{update: initialWrite}}
		}
		c.blocks[index] = block
	}
	return block
}

// iterateSectors yields the index and the state of each sector of operation.
func (c *Checker) iterateSectors(operation *Operation) iter.Seq2[int64, *sectorState] {
	return func(yield func(int64, *sectorState) bool) {
		var block *[sectorsPerBlock]sectorState
		for index := operation.Offset / SectorSize; index < (operation.Offset+operation.Length)/SectorSize; index++ {
			if block == nil || index%sectorsPerBlock == 0 {
				block = c.getBlock(index / sectorsPerBlock)
			}
			if !yield(index, &block[index%sectorsPerBlock]) {
				return
			}
		}
	}
}

func (c *Checker) addVersions(update *Operation) {
	for _, sector := range c.iterateSectors(update) {
		sector.versions = append(sector.versions, &version{update: update})
		if update.isZeroing() {
			sector.lastZeroing = update.submittedAt
		}
	}
}

func (c *Checker) supersedeVersions(update *Operation) {
	for _, sector := range c.iterateSectors(update) {
		for _, older := range sector.versions {
			if older.update.hasEndedBefore(update.submittedAt) {
				c.supersedeVersion(older)
			}
		}
	}
	if update.FUA {
		c.markDurable(update)
	} else {
		c.unflushed = append(c.unflushed, update)
	}
}

// applyFlush marks the updates that were acknowledged before flush was submitted.
func (c *Checker) applyFlush(flush *Operation) {
	c.unflushed = slices.DeleteFunc(c.unflushed, func(update *Operation) bool {
		if update.completedAt > flush.submittedAt {
			return false
		}
		c.markDurable(update)
		return true
	})
}

func (c *Checker) markDurable(update *Operation) {
	for index, sector := range c.iterateSectors(update) {
		sector.versions = slices.DeleteFunc(sector.versions, func(older *version) bool {
			if !older.update.hasEndedBefore(update.submittedAt) {
				return false
			}
			if c.retention != nil {
				c.supersedeVersion(older)
				c.retention.versions[index] = append(c.retention.versions[index], older)
			}
			return true
		})
		if cap(sector.versions) > 16 && cap(sector.versions) > 4*len(sector.versions) {
			sector.versions = slices.Clone(sector.versions)
		}
	}
}
