package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/divergence"
	"twindisk/internal/membership"
)

const nodeA, nodeB, mismatch, oldDisk = membership.NodeA, membership.NodeB, divergence.ChecksumMismatch, divergence.OldDisk

type reportTest struct {
	reports  []divergence.Report
	expected []Rule
}

func newReport(firstBlock, blockCount int64, node membership.Node, cause divergence.Cause) divergence.Report {
	return divergence.Report{Volume: "vm00", Offset: firstBlock * BlockSize, Length: blockCount * BlockSize, DamagedNode: &node, Cause: cause}
}

func runReportTests(t *testing.T, expected ExpectedReports, tests map[string]reportTest) {
	for name, test := range tests {
		t.Run(name, func(t *testing.T) { require.Equal(t, test.expected, listRules(CheckReports(test.reports, expected))) })
	}
}

func TestReportsMustMatchTheDamageExactly(t *testing.T) {
	exact := newReport(2, 2, nodeB, mismatch)
	runReportTests(t, ExpectedReports{
		Injected: []Damage{{"vm00", "b", 2 * BlockSize}, {"vm00", "b", 3 * BlockSize}},
		Earlier:  []divergence.Report{newReport(1, 1, nodeB, mismatch), newReport(4, 1, nodeA, mismatch), newReport(4, 1, nodeB, oldDisk)},
	}, map[string]reportTest{
		"exact":                      {[]divergence.Report{exact}, nil},
		"split":                      {[]divergence.Report{newReport(2, 1, nodeB, mismatch), newReport(3, 1, nodeB, mismatch)}, nil},
		"merged with earlier damage": {[]divergence.Report{newReport(1, 3, nodeB, mismatch)}, nil},
		"earlier damage again":       {[]divergence.Report{exact, newReport(1, 1, nodeB, mismatch)}, []Rule{FalseDivergence}},
		"merged past earlier damage": {[]divergence.Report{newReport(0, 4, nodeB, mismatch)}, []Rule{FalseDivergence}},
		"missing":                    {nil, []Rule{UnreportedDivergence}},
		"too short":                  {[]divergence.Report{newReport(2, 1, nodeB, mismatch)}, []Rule{UnreportedDivergence}},
		"too long":                   {[]divergence.Report{newReport(2, 3, nodeB, mismatch)}, []Rule{FalseDivergence}},
		"wrong node":                 {[]divergence.Report{exact, newReport(2, 2, nodeA, mismatch)}, []Rule{FalseDivergence}},
		"wrong cause":                {[]divergence.Report{newReport(2, 2, nodeB, oldDisk)}, []Rule{FalseDivergence, UnreportedDivergence}},
		"unclean restart":            {[]divergence.Report{exact, newReport(9, 1, nodeA, divergence.UncleanRestart)}, []Rule{FalseDivergence}},
	})
}

func TestReportsOfARestoreMustCoverOnlyOutdatedBlocks(t *testing.T) {
	exact, inSyncTime := newReport(2, 2, nodeB, oldDisk), time.Unix(100, 0)
	otherVolume, late := exact, newReport(2, 2, nodeB, mismatch)
	otherVolume.Volume, late.Time = "vm01", inSyncTime.Add(time.Millisecond)
	runReportTests(t, ExpectedReports{
		Outdated:   map[Damage]bool{{"vm00", "b", 2 * BlockSize}: true, {"vm00", "b", 3 * BlockSize}: true},
		InSyncTime: inSyncTime, Earlier: []divergence.Report{newReport(1, 1, nodeB, oldDisk)}, Torn: map[string]BlockSet{"vm00": {9: true}},
	}, map[string]reportTest{
		"none":                      {nil, nil},
		"exact":                     {[]divergence.Report{exact}, nil},
		"checksum mismatch":         {[]divergence.Report{newReport(3, 1, nodeB, mismatch)}, nil},
		"unclean restart":           {[]divergence.Report{newReport(9, 1, nodeA, divergence.UncleanRestart)}, nil},
		"unclean restart, not torn": {[]divergence.Report{newReport(9, 2, nodeA, divergence.UncleanRestart)}, []Rule{FalseDivergence}},
		"merged":                    {[]divergence.Report{newReport(1, 2, nodeB, oldDisk)}, nil},
		"merged with another cause": {[]divergence.Report{newReport(1, 2, nodeB, mismatch)}, []Rule{FalseDivergence}},
		"unchanged block":           {[]divergence.Report{newReport(2, 3, nodeB, oldDisk)}, []Rule{FalseDivergence}},
		"wrong node":                {[]divergence.Report{newReport(2, 2, nodeA, oldDisk)}, []Rule{FalseDivergence}},
		"wrong volume":              {[]divergence.Report{otherVolume}, []Rule{FalseDivergence}},
		"wrong cause":               {[]divergence.Report{newReport(2, 2, nodeB, divergence.NoGoodCopy)}, []Rule{FalseDivergence}},
		"found only once in sync":   {[]divergence.Report{late}, []Rule{FalseDivergence}},
	})
}
