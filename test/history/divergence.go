package history

import (
	"fmt"
	"slices"

	"twindisk/internal/divergence"
)

// Damage is a range of one node's image that a test has overwritten. It is aligned to blocks.
type Damage struct {
	Volume, Node   string
	Offset, Length int64
}

// CheckReports holds the reports that appeared during one fault against the damage that
// it injected. Together they must cover exactly the damaged blocks, and name the damaged
// node. Reports with one of excusedCauses need no damage.
func CheckReports(reports []divergence.Report, injected []Damage, excusedCauses []divergence.Cause) []Violation {
	type blockAddress struct {
		volume string
		offset int64
	}
	damagedNodes, reported := map[blockAddress]string{}, map[blockAddress]bool{}
	for _, damage := range injected {
		for offset := damage.Offset; offset < damage.Offset+damage.Length; offset += BlockSize {
			damagedNodes[blockAddress{damage.Volume, offset}] = damage.Node
		}
	}
	var violations []Violation
	for _, report := range reports {
		if slices.Contains(excusedCauses, report.Cause) {
			continue
		}
		reportedNode := "none"
		if report.DamagedNode != nil {
			reportedNode = report.DamagedNode.String()
		}
		isExact := report.Length > 0 && report.Length%BlockSize == 0
		for offset := report.Offset; isExact && offset < report.Offset+report.Length; offset += BlockSize {
			address := blockAddress{report.Volume, offset}
			isExact, reported[address] = damagedNodes[address] == reportedNode, true
		}
		if !isExact {
			violations = append(violations, Violation{FalseDivergence, report.Volume, fmt.Sprintf(
				"report of %v with offset %d, length %d, cause %s and damaged node %s; injected damage: %+v",
				report.Time.UTC().Format("15:04:05.000"), report.Offset, report.Length, report.Cause, reportedNode, injected)})
		}
	}
	for _, damage := range injected {
		for offset := damage.Offset; offset < damage.Offset+damage.Length; offset += BlockSize {
			if !reported[blockAddress{damage.Volume, offset}] {
				violations = append(violations, Violation{UnreportedDivergence, damage.Volume, fmt.Sprintf("no report covers offset %d of %+v", offset, damage)})
				break
			}
		}
	}
	return violations
}
