package wal

import (
	"slices"

	"twindisk/internal/base/faultpoint"
)

// run is the time from one Start or Reset to the next. It owns the offsets from start up to the next run's start.
type run struct {
	id    uint64
	start Offset
}

// runList holds the latest maxRunCount runs, the oldest first. It is immutable.
type runList []run

// logIDMask selects the bits that the IDs of all runs since a Reset share.
const logIDMask = 0xffffffff << 32

func (runs runList) appendRun(random uint64, start Offset) runList {
	added := run{id: random, start: start}
	if len(runs) > 0 {
		added.id = runs[0].id&logIDMask | random&^logIDMask
	}
	return slices.Concat(runs[max(len(runs)+1-maxRunCount, 0):], runList{added})
}

func (runs runList) getLastID() uint64 {
	if len(runs) == 0 {
		return 0
	}
	return runs[len(runs)-1].id
}

// contains reports whether position is in the history of a log that ends at end.
// A position from before the oldest of maxRunCount runs is compared by its log ID and its offset.
func (runs runList) contains(position Position, end Offset) bool {
	if faultpoint.IsActive("log-position-ignores-run") {
		return position.Offset <= end
	}
	for _, r := range slices.Backward(runs) {
		if r.id == position.Run {
			return position.Offset <= end
		}
		end = min(end, r.start)
	}
	return len(runs) == maxRunCount && (position.Run^runs[0].id)&logIDMask == 0 && position.Offset <= end
}

// isOwner reports whether the run with id may have written the batch at offset.
func (runs runList) isOwner(id uint64, offset Offset) bool {
	for _, r := range slices.Backward(runs) {
		if r.start <= offset {
			return r.id == id
		}
	}
	return true
}
