package history

import (
	"fmt"
	"slices"

	"twindisk/internal/divergence"
)

// Damage is a block of one node's image that a test has overwritten.
type Damage struct {
	Volume, Node string
	Offset       int64
}

// CheckReports holds the reports that appeared during one fault against the damage that
// it injected. Together they must cover exactly the damaged blocks, and name the damaged
// node. Since stored reports merge, one that covers new damage may extend over earlier damage
// of the same node. Reports with one of excusedCauses need no damage.
func CheckReports(reports []divergence.Report, injected, earlier []Damage, excusedCauses []divergence.Cause) []Violation {
	reported := map[Damage]bool{}
	var violations []Violation
	for _, report := range reports {
		if slices.Contains(excusedCauses, report.Cause) {
			continue
		}
		reportedNode := "none"
		if report.DamagedNode != nil {
			reportedNode = report.DamagedNode.String()
		}
		isExact, coversNewDamage := report.Length%BlockSize == 0, false
		for offset := report.Offset; isExact && offset < report.Offset+report.Length; offset += BlockSize {
			block := Damage{report.Volume, reportedNode, offset}
			reported[block] = slices.Contains(injected, block)
			isExact, coversNewDamage = reported[block] || slices.Contains(earlier, block), coversNewDamage || reported[block]
		}
		if !isExact || !coversNewDamage {
			violations = append(violations, Violation{FalseDivergence, report.Volume, fmt.Sprintf(
				"report of %v with offset %d, length %d, cause %s and damaged node %s; injected damage: %+v",
				report.Time.UTC().Format("15:04:05.000"), report.Offset, report.Length, report.Cause, reportedNode, injected)})
		}
	}
	for _, damage := range injected {
		if !reported[damage] {
			violations = append(violations, Violation{UnreportedDivergence, damage.Volume, fmt.Sprintf("no report covers %+v", damage)})
		}
	}
	return violations
}
