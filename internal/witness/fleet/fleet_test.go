package fleet

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/internal/witness"
)

func TestReportListsWorstFirst(t *testing.T) {
	now := time.Now()
	var entries []witness.PairEntry
	for health, edit := range map[Health]func(a, b *witness.Summary){
		Healthy:    func(_, _ *witness.Summary) {},
		Warning:    func(a, _ *witness.Summary) { a.Problem = "two\nlines" },
		Resyncing:  func(_, b *witness.Summary) { b.State = admin.Resyncing },
		Degraded:   func(_, b *witness.Summary) { b.Time = now.Add(-time.Minute) },
		VMFault:    func(_, b *witness.Summary) { b.Problem, b.HasVMProblem = "no hooks", true },
		Diverged:   func(_, b *witness.Summary) { b.UnrepairedDivergences = 1 },
		NotServing: func(a, _ *witness.Summary) { a.Time = now.Add(-time.Minute) },
		Silent:     func(a, b *witness.Summary) { a.Time, b.Time = now.Add(-time.Minute), now.Add(time.Hour) },
	} {
		a := &witness.Summary{Time: now, State: admin.InSync, Serving: true, CanFailOver: true}
		b := &witness.Summary{Time: now, State: admin.InSync, CanFailOver: true}
		edit(a, b)
		entries = append(entries, witness.PairEntry{Pair: string(health), Record: membership.Record{Term: 1}, Summaries: [2]*witness.Summary{a, b}})
	}
	report := BuildReport(entries, now)
	require.Equal(t, 7, report.UnhealthyCount)
	require.True(t, slices.EqualFunc(report.Pairs, worstFirst, func(pair Pair, expected Health) bool {
		return pair.Health == expected && pair.Name == string(expected)
	}), "%+v", report.Pairs)
	var table strings.Builder
	require.NoError(t, report.WriteTable(&table))
	require.Contains(t, table.String(), "node b has been silent for 1m0s")
	require.Contains(t, table.String(), `two\nlines`)
}

func TestPrimaryAddress(t *testing.T) {
	secondary := &witness.Summary{ListenAddress: "192.0.2.10:7420", PeerAddress: "b.example:7420"}
	for _, test := range []struct {
		summaries [2]*witness.Summary
		expected  string
	}{
		{[2]*witness.Summary{secondary, {ListenAddress: "[2001:db8::1]:7420"}}, "2001:db8::1"},
		{[2]*witness.Summary{secondary, {ListenAddress: "0.0.0.0:7420"}}, "b.example"},
		{[2]*witness.Summary{secondary, nil}, "b.example"},
		{[2]*witness.Summary{nil, {ListenAddress: ":7420"}}, ""},
	} {
		entry := witness.PairEntry{Record: membership.Record{Term: 1, Primary: block.NodeB}, Summaries: test.summaries}
		require.Equal(t, test.expected, BuildReport([]witness.PairEntry{entry}, time.Now()).Pairs[0].PrimaryAddress)
	}
}

func TestFindVolumesPrefersThePrimarysList(t *testing.T) {
	record := membership.Record{Term: 1, Primary: block.NodeB}
	entries := []witness.PairEntry{
		{Pair: "both", Record: record, Volumes: [2][]witness.ListedVolume{{{Name: "web-deleted"}}, {{Name: "web\n2"}, {Name: "db"}}}},
		{Pair: "empty", Record: record, Volumes: [2][]witness.ListedVolume{{{Name: "web-deleted"}}, {}}},
		{Pair: "secondary", Record: record, Volumes: [2][]witness.ListedVolume{{{Name: "web", Size: 1 << 30}}, nil}},
		{Pair: "unlisted"},
	}
	report, err := FindVolumes(entries, []string{"mail", "web*"}, time.Now())
	require.NoError(t, err)
	require.Equal(t, []string{"unlisted"}, report.UnlistedPairs)
	var table strings.Builder
	require.NoError(t, report.WriteTable(&table))
	require.Regexp(t, `^VOLUME.*\nweb +1.0 GiB +secondary +silent +b +-\nweb\\n2 +0 B +both .*\n$`, table.String())
	_, err = FindVolumes(entries, []string{"web["}, time.Now())
	require.ErrorContains(t, err, `invalid pattern "web["`)
}

func TestReportHasEachNodesProblemsAndWarnings(t *testing.T) {
	now := time.Now()
	a := &witness.Summary{Time: now, Serving: true, Problem: "this node's disk is full", Problems: []string{"this node's disk is full", "second"}}
	b := &witness.Summary{Time: now, Warnings: []string{"low space"}}
	report := BuildReport([]witness.PairEntry{{Pair: "rack7", Record: membership.Record{Term: 1}, Summaries: [2]*witness.Summary{a, b}}}, now)
	require.Equal(t, []string{"node a: this node's disk is full", "node a: second"}, report.Pairs[0].Problems)
	var table strings.Builder
	require.NoError(t, report.WriteTable(&table))
	require.Contains(t, table.String(), "node a: second; warning on node b: low space")
}
