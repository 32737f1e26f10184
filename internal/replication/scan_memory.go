package replication

import (
	"sync"

	"twindisk/internal/checksum"
	"twindisk/internal/recovery"
	"twindisk/internal/replica"
	"twindisk/internal/wire"
)

// scanMemory is what the comparison of one chunk needs on either node. Continuous verify would otherwise cause most garbage collections.
type scanMemory struct {
	local replica.Examination
	peer  [wire.MaxBlockCount]recovery.Copy
	sums  [wire.MaxBlockCount]checksum.Sum
	// payload holds the encoded copies, unless they have many versions.
	payload [2 << 10]byte
}

var scanMemories = sync.Pool{New: func() any { return new(scanMemory) }}
