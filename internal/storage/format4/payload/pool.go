package payload

import (
	"math/bits"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/cpu"
	"twindisk/internal/storage/checksum"
)

const (
	// sizeClassCount covers the powers of two up to writelog.MaxSumCount blocks.
	sizeClassCount = 6
	// maxFreeBytes exceeds the variation of the pending payloads under a steady load.
	maxFreeBytes = 16 << 20
)

// Pool holds the unused payloads of a node, so that its writes cause no garbage. The zero value is ready, and safe for concurrent use.
type Pool struct {
	mutex     cpu.SpinMutex
	free      [sizeClassCount][]*payload
	freeBytes int
}

func getSizeClass(blockCount int64) int { return bits.Len64(uint64(blockCount - 1)) }

// getPayload returns a payload whose buffer, PreviousSums and lookup have room for blockCount blocks.
func (pool *Pool) getPayload(blockCount int64) *payload {
	sizeClass := getSizeClass(blockCount)
	p := pool.takeFreePayload(sizeClass)
	if p == nil {
		p = &payload{buffer: bufferpool.AllocateAligned(block.Size << sizeClass)}
		p.OnDone, p.lookup.OnDone = p.handleCommitted, p.startCommit
	}
	p.PreviousSums, p.lookup.Sums = p.previousSums[:blockCount], p.previousSums[:blockCount]
	return p
}

func (pool *Pool) takeFreePayload(sizeClass int) (p *payload) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	free := pool.free[sizeClass]
	if last := len(free) - 1; last >= 0 {
		p, free[last], pool.free[sizeClass] = free[last], nil, free[:last]
		pool.freeBytes -= len(p.buffer)
	}
	return p
}

// putPayload empties a full pool, whose sizes may be those of an earlier load.
func (pool *Pool) putPayload(p *payload) {
	p.Data, p.lookup = nil, checksum.Lookup{OnDone: p.lookup.OnDone} // The pool must not keep a deleted volume's table alive.
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if pool.freeBytes >= maxFreeBytes {
		pool.free, pool.freeBytes = [sizeClassCount][]*payload{}, 0
	}
	sizeClass := getSizeClass(p.Blocks.Count)
	pool.free[sizeClass] = append(pool.free[sizeClass], p)
	pool.freeBytes += len(p.buffer)
}
