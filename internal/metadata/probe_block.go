package metadata

import (
	"twindisk/internal/checksum"
	"twindisk/internal/store"
	"twindisk/internal/task"
)

const (
	probesMagic = "TWDPROBE"
	// probeBlockIndex follows the bitmap in the intent file.
	probeBlockIndex = 1
)

// Probe is the checksum of a block that both copies must hold.
type Probe struct {
	Block int64        `json:"block"`
	Sum   checksum.Sum `json:"sum"`
}

// WriteProbes stores up to 64 probes in intentFile. It does not sync, so a power loss may leave earlier probes or none.
func WriteProbes(t *task.Task, intentFile store.File, probes []Probe) error {
	return writeUnsyncedBlock(t, intentFile, probeBlockIndex, encodeJSON(probesMagic, probes))
}

// ReadProbes returns what WriteProbes has stored, or nil if that is missing or damaged.
func ReadProbes(t *task.Task, intentFile store.File) (probes []Probe) {
	if content, err := readBlock(t, intentFile, probeBlockIndex); err != nil || decodeJSON(probesMagic, content, &probes) != nil {
		return nil
	}
	return probes
}
