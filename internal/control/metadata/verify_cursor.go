package metadata

import (
	"math"
	"slices"
	"time"
)

const markCount = 16

// VerifyCursor is the position of continuous verify, which visits volumes by ascending ID.
type VerifyCursor struct {
	VolumeID uint64 `json:"volume_id"`
	Block    int64  `json:"block"`
	// CycleStart and PreviousStart date the current and the previous cycle.
	CycleStart    time.Time  `json:"cycle_start"`
	PreviousStart time.Time  `json:"previous_start"`
	Marks         CycleMarks `json:"marks,omitzero"`
	PreviousMarks CycleMarks `json:"previous_marks,omitzero"`
}

// CycleMarks records how far a cycle had come over time.
type CycleMarks struct {
	Interval time.Duration `json:"interval"`
	// Positions holds a volume ID and a block. The cycle compared the blocks from
	// Positions[i] on no earlier than i+1 intervals after its start. Zero means unset.
	Positions [markCount][2]uint64 `json:"positions"`
}

func (c *VerifyCursor) getPosition() [2]uint64 { return [2]uint64{c.VolumeID, uint64(c.Block)} }

// StartCycle follows the completion of a cycle.
func (c *VerifyCursor) StartCycle(now time.Time) {
	*c = VerifyCursor{CycleStart: now, PreviousStart: c.CycleStart, PreviousMarks: c.Marks}
}

// Mark records that the cycle, which should take plannedLength, has not yet compared the block at the cursor.
func (c *VerifyCursor) Mark(now time.Time, plannedLength time.Duration) {
	if c.Marks.Interval == 0 {
		c.Marks.Interval = plannedLength / markCount
	}
	for index := range min(int(now.Sub(c.CycleStart)/c.Marks.Interval), markCount) {
		if c.Marks.Positions[index] == [2]uint64{} {
			c.Marks.Positions[index] = c.getPosition()
		}
	}
}

// CycleSegment is a part of a cycle, which ends before End's position. Its blocks were last compared no earlier than ComparedSince.
type CycleSegment struct {
	End           VerifyCursor
	ComparedSince time.Time
}

// ListPreviousSegments divides the previous cycle at its marks. It returns nil if that cycle has none.
func (c *VerifyCursor) ListPreviousSegments() (segments []CycleSegment) {
	if c.PreviousMarks.Interval == 0 {
		return nil
	}
	since := c.PreviousStart
	for _, mark := range c.PreviousMarks.Positions {
		if mark != [2]uint64{} {
			segments = append(segments, CycleSegment{VerifyCursor{VolumeID: mark[0], Block: int64(mark[1])}, since})
			since = since.Add(c.PreviousMarks.Interval)
		}
	}
	return append(segments, CycleSegment{VerifyCursor{VolumeID: math.MaxUint64, Block: math.MaxInt64}, since})
}

// GetComparedSince returns a time since which every block has been compared. It rests on
// recorded positions, because neither the pace nor the set of volumes is constant.
func (c *VerifyCursor) GetComparedSince() time.Time {
	if c.PreviousStart.IsZero() {
		return c.CycleStart
	}
	since, position := c.PreviousStart, c.getPosition()
	for _, mark := range c.PreviousMarks.Positions {
		if mark != [2]uint64{} && slices.Compare(mark[:], position[:]) <= 0 {
			since = since.Add(c.PreviousMarks.Interval)
		}
	}
	return since
}
