package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/divergence"
	"twindisk/internal/membership"
)

func TestReportsMustMatchTheDamageExactly(t *testing.T) {
	injected := []Damage{{"vm00", "b", 2 * BlockSize}, {"vm00", "b", 3 * BlockSize}}
	earlier := []Damage{{"vm00", "b", BlockSize}, {"vm00", "a", 4 * BlockSize}}
	newReport := func(firstBlock, blockCount int64, node membership.Node, cause divergence.Cause) divergence.Report {
		return divergence.Report{Volume: "vm00", Offset: firstBlock * BlockSize, Length: blockCount * BlockSize, DamagedNode: &node, Cause: cause}
	}
	const a, b, mismatch = membership.NodeA, membership.NodeB, divergence.ChecksumMismatch
	exact := newReport(2, 2, b, mismatch)
	for name, test := range map[string]struct {
		reports  []divergence.Report
		expected []Rule
	}{
		"exact":                      {[]divergence.Report{exact}, nil},
		"split":                      {[]divergence.Report{newReport(2, 1, b, mismatch), newReport(3, 1, b, mismatch)}, nil},
		"excused cause":              {[]divergence.Report{exact, newReport(9, 1, a, divergence.OldDisk)}, nil},
		"merged with earlier damage": {[]divergence.Report{newReport(1, 3, b, mismatch)}, nil},
		"earlier damage again":       {[]divergence.Report{exact, newReport(1, 1, b, mismatch)}, []Rule{FalseDivergence}},
		"merged past earlier damage": {[]divergence.Report{newReport(0, 4, b, mismatch)}, []Rule{FalseDivergence, UnreportedDivergence}},
		"missing":                    {nil, []Rule{UnreportedDivergence}},
		"too short":                  {[]divergence.Report{newReport(2, 1, b, mismatch)}, []Rule{UnreportedDivergence}},
		"too long":                   {[]divergence.Report{newReport(2, 3, b, mismatch)}, []Rule{FalseDivergence}},
		"wrong node":                 {[]divergence.Report{exact, newReport(2, 2, a, mismatch)}, []Rule{FalseDivergence}},
		"unexcused cause":            {[]divergence.Report{exact, newReport(9, 1, a, divergence.UncleanRestart)}, []Rule{FalseDivergence}},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, test.expected, listRules(CheckReports(test.reports, injected, earlier, []divergence.Cause{divergence.OldDisk})))
		})
	}
}
