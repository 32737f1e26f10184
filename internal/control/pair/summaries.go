package pair

import (
	"maps"
	"slices"

	"twindisk/internal/control/peer"
	"twindisk/internal/storage/replica"
)

// summaries holds one node's summaries by volume ID.
type summaries map[uint64]*replica.Summary

// summaryList is the form in which summaries are sent.
type summaryList []volumeSummary

type volumeSummary struct {
	ID uint64 `json:"id"`
	replica.Summary
}

func (s summaries) list() (list summaryList) {
	for _, id := range slices.Sorted(maps.Keys(s)) {
		list = append(list, volumeSummary{id, *s[id]})
	}
	return list
}

func (l summaryList) index() summaries {
	indexed := summaries{}
	for index := range l {
		indexed[l[index].ID] = &l[index].Summary
	}
	return indexed
}

// ListAttachments implements peer.Attacher.
func (l summaryList) ListAttachments() (attachments []peer.Attachment) {
	for index := range l {
		attachments = append(attachments, &l[index].Dirty)
	}
	return attachments
}
