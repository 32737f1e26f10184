package simulation

import (
	"testing"

	"twindisk/internal/base/block"
)

// maxRepeatDistance is how many of a sector's latest writes a write may repeat.
const maxRepeatDistance = 3

// File systems return blocks to earlier contents, so that a checksum does not identify a write.
func TestRandomFaultsWithRepeatedContent(t *testing.T) {
	forEachSeed(t, 100, func(s *simulation) {
		s.repeatRate = drawElement(s, []float64{0.3, 0.7})
		runRandomFaults(s)
	})
}

// drawStamp returns the stamp of a write at offset: a new one, or at repeatRate that of a recent write there, which is 0 for zeros.
func (g *guests) drawStamp(volume string, offset int64) uint64 {
	if g.repeatRate > 0 && g.requestRandom.Float64() < g.repeatRate {
		writes := g.histories[volume].list(offset / block.SectorSize)
		return writes[len(writes)-1-g.requestRandom.IntN(min(len(writes), maxRepeatDistance))].stamp
	}
	g.lastStamp++
	return g.lastStamp
}
