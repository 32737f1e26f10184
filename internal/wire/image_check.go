package wire

import "twindisk/internal/checksum"

// Probe is the checksum of a block that both copies must hold.
type Probe struct {
	Block int64        `json:"block"`
	Sum   checksum.Sum `json:"sum"`
}

// ImageCheck is what the source of a resync sends to its target, by volume ID.
type ImageCheck struct {
	Probes map[uint64][]Probe `json:"probes,omitzero"`
	// LastWrites is the source's metadata.VolumeState.LastWrites.
	LastWrites map[uint64][]int64 `json:"last_writes,omitzero"`
}
