package replication

import (
	"sync"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/replica"
)

// scanMemory is what the comparison of one chunk needs on either node. Continuous verify would otherwise cause most garbage collections.
type scanMemory struct {
	local replica.Examination
	peer  [wire.MaxBlockCount]replica.Copy
	sums  [2][wire.MaxBlockCount]checksum.Sum
	// payload holds the encoded copies.
	payload [wire.MaxBlockCount * wire.CopySize]byte
	// readBackBuffer is nil until a repair needs it.
	readBackBuffer []byte
}

func (m *scanMemory) getReadBackBuffer() []byte {
	if m.readBackBuffer == nil {
		m.readBackBuffer = bufferpool.AllocateAligned(block.MaxChunkSize)
	}
	return m.readBackBuffer
}

var scanMemories = sync.Pool{New: func() any { return new(scanMemory) }}
