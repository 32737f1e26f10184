// Package clienthistory keeps the facts about a volume's clients that must outlive a reboot, a promotion or the loss of one disk.
//
// Both nodes store them, and merge them in any order. They are written and sent in the background, and no client waits long for
// that, so the latest ones may be missing after a crash. A missing fact must therefore never refuse a client.
package clienthistory

import (
	"cmp"
	"slices"

	"twindisk/internal/base/block"
)

// MaxStopCount and MaxQueueCount bound the size of a Volume.
const (
	MaxStopCount  = 64
	MaxQueueCount = 8
)

// Stop is an instant at which a vhost-user VM has stopped all queues, and so may have been saved.
type Stop struct {
	// ID is random. Sequence exceeds that of each stop that its node knew.
	ID       uint64 `json:"id"`
	Sequence uint64 `json:"sequence"`
	// Term is the promotion term of its node, or the WrittenTerm that the node knew if that is higher.
	Term uint64 `json:"term"`
	// Positions holds the next available index of the first MaxQueueCount queues.
	Positions []uint16 `json:"positions"`
	// Marker is the value that the stop has left in the ring of queue 0.
	Marker uint16 `json:"marker"`
	// Size is the capacity in bytes that the guest knew.
	Size int64 `json:"size"`
	// IsStale means that a write has followed the stop. It is never cleared.
	IsStale bool `json:"is_stale,omitzero"`
}

// Volume is the history of one volume. Its slices are treated as immutable.
type Volume struct {
	// Stops lists the latest stops on either node, oldest first.
	Stops []Stop `json:"stops,omitempty"`
	// WrittenTerm is the highest promotion term that is known to have written the volume. Every stop with a lower Term is stale.
	WrittenTerm uint64 `json:"written_term,omitzero"`
	// ForwardedChangeCounts counts, by node, the changes of HasForwardedWriter. Only that node raises its count.
	ForwardedChangeCounts [2]uint64 `json:"forwarded_change_counts,omitzero"`
}

// HasForwardedWriter reports that a client behind a proxy may still try to write through node.
func (v Volume) HasForwardedWriter(node block.NodeID) bool {
	return v.ForwardedChangeCounts[node]%2 == 1
}

// ListCurrentStopIDs returns the IDs of the stops that are not known to be stale.
func (v Volume) ListCurrentStopIDs() (ids []uint64) {
	for _, stop := range v.Stops {
		if !stop.IsStale {
			ids = append(ids, stop.ID)
		}
	}
	return ids
}

func (v Volume) isEqual(other Volume) bool {
	isSameStop := func(a, b Stop) bool { return a.ID == b.ID && a.IsStale == b.IsStale }
	return v.WrittenTerm == other.WrittenTerm && v.ForwardedChangeCounts == other.ForwardedChangeCounts && slices.EqualFunc(v.Stops, other.Stops, isSameStop)
}

func mergeVolumes(own, other Volume) (merged Volume) {
	for node := range merged.ForwardedChangeCounts {
		merged.ForwardedChangeCounts[node] = max(own.ForwardedChangeCounts[node], other.ForwardedChangeCounts[node])
	}
	merged.WrittenTerm = max(own.WrittenTerm, other.WrittenTerm)
	stops := slices.Concat(own.Stops, other.Stops)
	slices.SortFunc(stops, func(a, b Stop) int { return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), cmp.Compare(a.ID, b.ID)) })
	for _, stop := range stops {
		stop.IsStale = stop.IsStale || stop.Term < merged.WrittenTerm
		if last := len(merged.Stops) - 1; last >= 0 && merged.Stops[last].ID == stop.ID {
			merged.Stops[last].IsStale = merged.Stops[last].IsStale || stop.IsStale
		} else {
			merged.Stops = append(merged.Stops, stop)
		}
	}
	merged.Stops = merged.Stops[max(0, len(merged.Stops)-MaxStopCount):]
	return merged
}
