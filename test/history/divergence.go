package history

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"twindisk/internal/mirror/divergence"
)

// Damage is a block of one node's image that a test has overwritten, or replaced by an earlier version.
type Damage struct {
	Volume, Node string
	Offset       int64
}

// ExpectedReports says which divergence reports one fault requires and permits.
type ExpectedReports struct {
	// Injected holds the blocks that must be reported.
	Injected []Damage
	// Outdated holds the blocks that a restored backup has changed. They may be reported as
	// checksum-mismatch, but not after ProvenTime, when the pair claimed that it had checked both images.
	Outdated   map[Damage]bool
	ProvenTime time.Time
	// HasRestoredNodeServedAlone means that it has lost its peer before that. It may report those blocks as no-good-copy too.
	HasRestoredNodeServedAlone bool
	// Dropped holds the blocks whose writes a failed sync has lost. They may be reported as checksum-mismatch.
	Dropped []Damage
	// Unreadable holds the blocks whose reads have failed. They may be reported as read-error, and must be if their value is true.
	Unreadable map[Damage]bool
	// Discarded holds the blocks in which a rejoining node differs from its promoted peer. They must be reported as forced-promotion.
	Discarded map[Damage]bool
	// Earlier holds the stored reports of earlier faults. A new report may have merged with
	// those of the same cause and node.
	Earlier []divergence.Report
	// Interrupted holds, by volume, the blocks of unacknowledged writes that a power loss may have torn.
	// They may be reported as unverified.
	Interrupted map[string]BlockSet
}

// listBlocks returns the blocks that report overlaps. Their node is "none" if it blames none.
func listBlocks(report divergence.Report) (blocks []Damage) {
	node := "none"
	if report.DamagedNode != nil {
		node = report.DamagedNode.String()
	}
	for offset := report.Offset; offset < report.Offset+report.Length; offset += BlockSize {
		blocks = append(blocks, Damage{report.Volume, node, offset})
	}
	return blocks
}

func (e ExpectedReports) isNewDivergence(report divergence.Report, block Damage) bool {
	index := block.Offset / BlockSize
	isOutdated := e.Outdated[block] && !report.Time.After(e.ProvenTime)
	switch report.Cause {
	case divergence.Unverified:
		return e.Interrupted[block.Volume][index] && !report.Repaired
	case divergence.NoGoodCopy:
		return isOutdated && e.HasRestoredNodeServedAlone
	case divergence.ChecksumMismatch:
		return isOutdated || slices.Contains(e.Injected, block) || slices.Contains(e.Dropped, block)
	case divergence.ForcedPromotion:
		return e.Discarded[block]
	case divergence.ReadError:
		_, isUnreadable := e.Unreadable[block]
		return isUnreadable
	default:
		return false
	}
}

// CheckReports holds the reports that appeared during one fault against expected. Each must
// name the right node and cause, and cover a new divergence and no block without one.
func CheckReports(reports []divergence.Report, expected ExpectedReports) []Violation {
	type reportedBlock struct {
		Damage
		cause divergence.Cause
	}
	earlier, reported := map[reportedBlock]bool{}, map[Damage]bool{}
	for _, report := range expected.Earlier {
		for _, block := range listBlocks(report) {
			earlier[reportedBlock{block, report.Cause}] = true
		}
	}
	var violations []Violation
	for _, report := range reports {
		var intactBlocks []Damage
		coversNewDivergence := false
		mayCoverIntactBlocks := report.Coarse && (report.Cause == divergence.Unverified || report.Cause == divergence.ForcedPromotion)
		for _, block := range listBlocks(report) {
			if expected.isNewDivergence(report, block) {
				reported[block], coversNewDivergence = true, true
			} else if !earlier[reportedBlock{block, report.Cause}] && !mayCoverIntactBlocks {
				intactBlocks = append(intactBlocks, block)
			}
		}
		if report.Length%BlockSize != 0 || len(intactBlocks) > 0 || !coversNewDivergence {
			violations = append(violations, Violation{FalseDivergence, report.Volume, fmt.Sprintf(
				"report of %v with offset %d, length %d and cause %s; first unexpected blocks: %+v; injected damage: %+v",
				report.Time.UTC().Format("15:04:05.000"), report.Offset, report.Length, report.Cause,
				intactBlocks[:min(len(intactBlocks), 3)], expected.Injected)})
		}
	}
	required := slices.AppendSeq(slices.Clone(expected.Injected), maps.Keys(expected.Discarded))
	for block, isRequired := range expected.Unreadable {
		if isRequired {
			required = append(required, block)
		}
	}
	for _, damage := range required {
		if !reported[damage] {
			violations = append(violations, Violation{UnreportedDivergence, damage.Volume, fmt.Sprintf("no report covers %+v", damage)})
		}
	}
	return violations
}
