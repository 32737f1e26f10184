package pair

import (
	"maps"
	"slices"

	"twindisk/internal/control/peer"
	"twindisk/internal/storage/replica"
)

// summaries holds one node's summaries by volume ID.
type summaries map[uint64]*replica.Summary

// ListAttachments implements peer.Attacher.
func (s summaries) ListAttachments() (attachments []peer.Attachment) {
	for _, id := range slices.Sorted(maps.Keys(s)) {
		if s[id] != nil { // The peer's JSON may hold a null.
			attachments = append(attachments, &s[id].Dirty)
		}
	}
	return attachments
}
