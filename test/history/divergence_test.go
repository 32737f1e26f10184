package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
)

const (
	nodeA, nodeB           = block.NodeA, block.NodeB
	mismatch, readError    = divergence.ChecksumMismatch, divergence.ReadError
	unverified, noGoodCopy = divergence.Unverified, divergence.NoGoodCopy
)

type reportTest struct {
	reports  []divergence.Report
	expected []Rule
}

func newReport(firstBlock, blockCount int64, node block.NodeID, cause divergence.Cause) divergence.Report {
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
		Earlier:  []divergence.Report{newReport(1, 1, nodeB, mismatch), newReport(4, 1, nodeA, mismatch), newReport(4, 1, nodeB, readError)},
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
		"wrong cause":                {[]divergence.Report{newReport(2, 2, nodeB, readError)}, []Rule{FalseDivergence, UnreportedDivergence}},
		"accepted block":             {[]divergence.Report{exact, newReport(9, 1, nodeA, unverified)}, []Rule{FalseDivergence}},
	})
}

func TestReportsOfARestoreMustCoverOnlyOutdatedBlocks(t *testing.T) {
	exact, provenTime := newReport(2, 2, nodeB, mismatch), time.Unix(100, 0)
	otherVolume, late := exact, exact
	otherVolume.Volume, late.Time = "vm01", provenTime.Add(time.Millisecond)
	runReportTests(t, ExpectedReports{
		Outdated:   map[Damage]bool{{"vm00", "b", 2 * BlockSize}: true, {"vm00", "b", 3 * BlockSize}: true},
		ProvenTime: provenTime,
		Earlier:    []divergence.Report{newReport(1, 1, nodeB, mismatch), newReport(4, 1, nodeB, readError)},
	}, map[string]reportTest{
		"none":                      {nil, nil},
		"exact":                     {[]divergence.Report{exact}, nil},
		"merged":                    {[]divergence.Report{newReport(1, 2, nodeB, mismatch)}, nil},
		"merged with another cause": {[]divergence.Report{newReport(2, 3, nodeB, mismatch)}, []Rule{FalseDivergence}},
		"unchanged block":           {[]divergence.Report{newReport(0, 3, nodeB, mismatch)}, []Rule{FalseDivergence}},
		"wrong node":                {[]divergence.Report{newReport(2, 2, nodeA, mismatch)}, []Rule{FalseDivergence}},
		"wrong volume":              {[]divergence.Report{otherVolume}, []Rule{FalseDivergence}},
		"no good copy":              {[]divergence.Report{newReport(2, 2, nodeB, noGoodCopy)}, []Rule{FalseDivergence}},
		"accepted":                  {[]divergence.Report{newReport(2, 2, nodeB, unverified)}, []Rule{FalseDivergence}},
		"found only once proven":    {[]divergence.Report{late}, []Rule{FalseDivergence}},
	})
}

func TestReportsOfAnOutageMustCoverOnlyInterruptedBlocks(t *testing.T) {
	repaired, withoutNode := newReport(8, 2, nodeA, unverified), newReport(9, 1, nodeA, mismatch)
	repaired.Repaired, withoutNode.DamagedNode = true, nil
	expected := ExpectedReports{Interrupted: map[string]BlockSet{"vm00": {8: true, 9: true}}}
	runReportTests(t, expected, map[string]reportTest{
		"accepted":                 {[]divergence.Report{newReport(8, 2, nodeA, unverified)}, nil},
		"accepted, but flushed":    {[]divergence.Report{newReport(8, 3, nodeA, unverified)}, []Rule{FalseDivergence}},
		"accepted as repaired":     {[]divergence.Report{repaired}, []Rule{FalseDivergence}},
		"mismatch":                 {[]divergence.Report{newReport(9, 1, nodeA, mismatch)}, []Rule{FalseDivergence}},
		"mismatch of equal copies": {[]divergence.Report{newReport(8, 1, nodeA, mismatch)}, []Rule{FalseDivergence}},
		"mismatch without a node":  {[]divergence.Report{withoutNode}, []Rule{FalseDivergence}},
		"no good copy":             {[]divergence.Report{newReport(9, 1, nodeA, noGoodCopy)}, []Rule{FalseDivergence}},
	})
}

func TestOnlyARestoredNodeThatHasServedAloneMayLackAGoodCopy(t *testing.T) {
	outdated := []divergence.Report{newReport(2, 1, nodeB, noGoodCopy)}
	expected := ExpectedReports{Outdated: map[Damage]bool{{"vm00", "b", 2 * BlockSize}: true}, ProvenTime: time.Unix(100, 0)}
	runReportTests(t, expected, map[string]reportTest{"beside its peer": {outdated, []Rule{FalseDivergence}}})
	expected.HasRestoredNodeServedAlone = true
	runReportTests(t, expected, map[string]reportTest{
		"alone":           {outdated, nil},
		"a current block": {[]divergence.Report{newReport(2, 2, nodeB, noGoodCopy)}, []Rule{FalseDivergence}},
		"the other node":  {[]divergence.Report{newReport(2, 1, nodeA, noGoodCopy)}, []Rule{FalseDivergence}},
	})
}

func TestReadErrorsMustCoverOnlyUnreadableBlocks(t *testing.T) {
	expected := ExpectedReports{Unreadable: map[Damage]bool{{"vm00", "b", 2 * BlockSize}: false, {"vm00", "b", 3 * BlockSize}: true}}
	runReportTests(t, expected, map[string]reportTest{
		"both blocks":        {[]divergence.Report{newReport(2, 2, nodeB, readError)}, nil},
		"the required block": {[]divergence.Report{newReport(3, 1, nodeB, readError)}, nil},
		"the optional block": {[]divergence.Report{newReport(2, 1, nodeB, readError)}, []Rule{UnreportedDivergence}},
		"a readable block":   {[]divergence.Report{newReport(3, 2, nodeB, readError)}, []Rule{FalseDivergence}},
		"wrong node":         {[]divergence.Report{newReport(3, 1, nodeA, readError)}, []Rule{FalseDivergence, UnreportedDivergence}},
		"wrong cause":        {[]divergence.Report{newReport(3, 1, nodeB, mismatch)}, []Rule{FalseDivergence, UnreportedDivergence}},
	})
}
