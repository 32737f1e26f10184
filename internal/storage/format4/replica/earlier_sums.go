package replica

import (
	"twindisk/internal/base/task"
	"twindisk/internal/storage/checksum"
)

// This file connects imagecheck.EarlierSums to the metadata whose log the run directory has repaired.

// sampleEarlierSums precedes the replay of logs, which hold encoded entries.
func (r *Replica) sampleEarlierSums(t *task.Task, logs ...[]byte) {
	r.loaded.earlierSums.SampleTable(t, r.getImageSource(), func(first int64, sums []checksum.Sum) { r.lookUpSums(t, &checksum.Lookup{}, first, sums) })
	for _, entries := range logs {
		r.loaded.earlierSums.SampleLog(entries)
	}
}

// HoldsEarlierData follows Load, and reports that the image has data of the volume which a repaired log has superseded.
func (r *Replica) HoldsEarlierData(t *task.Task) bool {
	return r.loaded.earlierSums.MatchesImage(t, r.getImageSource())
}
