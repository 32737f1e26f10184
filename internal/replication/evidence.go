package replication

import (
	"slices"

	"twindisk/internal/checksum"
	"twindisk/internal/metadata"
	"twindisk/internal/rangeset"
	"twindisk/internal/task"
	"twindisk/internal/wire"
)

// This file keeps the evidence that exposes a restored image after both nodes have crashed. Neither
// has the checksums of the latest writes then, so each checkpoint stores a few, of the same blocks on both nodes.

// sampleWrites samples a generation of writes evenly, and starts to store the current checksums of the
// last two samples. So the nodes share one even if only one of them has seen the last checkpoint.
// Older samples would do harm: a restored image passes them, and an intact one may have overwritten them.
func (v *Volume) sampleWrites(writes []rangeset.Range) {
	if len(writes) == 0 {
		return
	}
	v.samples[0], v.samples[1] = v.samples[1], v.samples[0][:0]
	for index := len(writes) - 1; index >= 0; index -= (len(writes) + probeCount - 1) / probeCount {
		v.samples[1] = append(v.samples[1], writes[index].End()-1)
	}
	if !v.isStoringSample {
		v.isStoringSample = true
		v.startActiveTask(v.storeSample)
	}
}

func (v *Volume) storeSample(t *task.Task) {
	var probes []wire.Probe
	for _, index := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(v.samples[:]...)))) {
		// Zeros prove nothing, since a restored image is likely to hold them too.
		if sum := v.lookUpSums(t, rangeset.Range{First: index, Count: 1})[0]; sum != checksum.Unknown && sum != checksum.Zero {
			probes = append(probes, wire.Probe{Block: index, Sum: sum})
		}
	}
	// Without the probes, the primary wins a tie. That is no reason to fail the disk.
	_ = metadata.WriteProbes(t, v.intentFile, probes)
	v.isStoringSample = false
}

// LoadEvidence checks the unserved image, after Open, against the probes of the last checkpoint.
func (v *Volume) LoadEvidence(t *task.Task) (evidence wire.Evidence) {
	for _, probe := range metadata.ReadProbes(t, v.intentFile) {
		if v.FailsProbes(t, []wire.Probe{probe}) {
			evidence.Failed = append(evidence.Failed, probe)
		} else {
			evidence.Passed = append(evidence.Passed, probe)
		}
	}
	return evidence
}
