package recovery

import (
	"bytes"
	"strings"

	"twindisk/internal/base/block"
)

// checkReports requires a report of each damaged block that no open record explains, and none of any other block.
func (s *scenario) checkReports(before [2]images) {
	reported := listReportedBlocks(append(s.ListReports(nodeA), s.ListReports(nodeB)...))
	isDamaged := func(id blockID) bool {
		data := getBlock(before[s.faultyNode][id.volume], id.index)
		if data == nil {
			data = make([]byte, block.Size) // The image is too short, and is extended with zeros.
		}
		return !s.isCorrect(id, data)
	}
	s.requireNoBlocks(listBlocks(func(id blockID) bool {
		return isDamaged(id) && !s.mayHaveOpenRecord(id) && !reported[id]
	}), "damage is not reported")

	mayLoseEvidence := isImage(s.target) || strings.HasSuffix(s.target, bothCopies)
	s.requireNoBlocks(listBlocks(func(id blockID) bool {
		if !reported[id] || id == (blockID{"vm00", repairedIndex}) || s.hasFailedRead[id] {
			return false
		}
		a, b := getBlock(before[nodeA][id.volume], id.index), getBlock(before[nodeB][id.volume], id.index)
		if bytes.Equal(a, b) {
			return s.isCorrect(id, a)
		}
		// A write that the peer has missed is no divergence.
		return !mayLoseEvidence && !isDamaged(id)
	}), "intact blocks are reported")
}
