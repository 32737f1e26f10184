package recovery

import (
	"bytes"
	"slices"
	"strings"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
)

// checkReports requires a report of each damaged block that no write explains, and none of any other block.
func (s *scenario) checkReports(before [2]images) {
	reports := append(s.ListReports(nodeA), s.ListReports(nodeB)...)
	reported := listReportedBlocks(reports)
	isUnverified := func(report divergence.Report) bool { return report.Cause == divergence.Unverified }
	reportedAsWrong := listReportedBlocks(slices.DeleteFunc(slices.Clone(reports), isUnverified))
	isDamaged := func(id blockID) bool {
		data := getBlock(before[s.faultyNode][id.volume], id.index)
		if data == nil {
			data = make([]byte, block.Size) // The image is too short, and is extended with zeros.
		}
		return !s.isCorrect(id, data)
	}
	s.requireNoBlocks(listBlocks(func(id blockID) bool {
		// The records of the last writes explain an older image of a node that has lost the entries of their syncs.
		isLastFlushed := isImage(s.target) && id.index >= lastFlushedIndex && id.index < lastFlushedIndex+rangeLength
		isExplained := s.stop == powerLoss && !s.isDegraded && (isInUnflushedRange(id) || isLastFlushed)
		needsReport := isDamaged(id) && !isExplained && !s.mayHaveLoggedPayload(id) || slices.Contains(s.replayConflicts, id)
		return needsReport && !reported[id]
	}), "damage is not reported")

	// Equal copies of an unflushed write that no log lists are reported as unverified, if both nodes' evidence is intact.
	mayLoseEvidence := isImage(s.target) || strings.HasSuffix(s.target, bothCopies) || strings.HasSuffix(s.target, ".log")
	s.requireNoBlocks(listBlocks(func(id blockID) bool {
		if !reported[id] || id == (blockID{"vm00", repairedIndex}) || s.hasFailedRead[id] || slices.Contains(s.replayConflicts, id) {
			return false
		}
		a, b := getBlock(before[nodeA][id.volume], id.index), getBlock(before[nodeB][id.volume], id.index)
		switch {
		case s.isUnflushed(id):
			return !mayLoseEvidence && bytes.Equal(a, b) && reportedAsWrong[id]
		case bytes.Equal(a, b):
			return s.isCorrect(id, a)
		}
		// A write that the peer has missed, or that a power loss has undone, is no divergence.
		return !mayLoseEvidence && (!isDamaged(id) || s.stop == powerLoss && !s.isDegraded && isInUnflushedRange(id))
	}), "intact blocks are reported")
}
