package fleet

import (
	"cmp"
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

func buildUsageReport() Report {
	now := time.Now()
	newEntry := func(name string, a, b witness.Summary) witness.PairEntry {
		a.Time, b.Time, a.Serving, a.CanFailOver, b.CanFailOver = now, cmp.Or(b.Time, now), true, true, true
		return witness.PairEntry{Pair: name, Record: membership.Record{Term: 1}, Summaries: [2]*witness.Summary{&a, &b}}
	}
	large := witness.Summary{Version: "0.5.0", Space: admin.Space{FreeBytes: 500 << 30}, VMCount: 1}
	busy := witness.Summary{Version: "0.5.0", Space: admin.Space{FreeBytes: 200 << 30}, VMCount: 40, Load: admin.Load{RequestsPerSecond: 900, WriteP99Microseconds: 250}}
	promised := witness.Summary{
		Version: "0.5.1", Space: admin.Space{FreeBytes: 300 << 30, UnallocatedBytes: 190 << 30}, VMCount: 40,
		Load: admin.Load{RequestsPerSecond: 100, WriteP99Microseconds: 1500}, Warnings: []string{"low space"},
	}
	return BuildReport([]witness.PairEntry{
		newEntry("busy", busy, promised), newEntry("large", large, large), newEntry("old", large, witness.Summary{}),
		newEntry("degraded", witness.Summary{Version: "0.5.0", Space: admin.Space{FreeBytes: 900 << 30}}, witness.Summary{Time: now.Add(-time.Hour), VMCount: 99}),
	}, now)
}

func TestTableCombinesTheUsageOfBothNodes(t *testing.T) {
	var table strings.Builder
	require.NoError(t, buildUsageReport().WriteTable(&table))
	require.Regexp(t, `\nbusy .* 0.5.0,0.5.1 +300 GiB +190 GiB +40 +1000 +1.50 ms +warning on node b: low space\n`, table.String())
	require.Regexp(t, `\ndegraded .* 0.5.0 +900 GiB +0 B +0 +0 +0.00 ms +node b has been silent`, table.String())
	require.Regexp(t, `\nold .* 0.5.0,unknown( +-){6}\n`, table.String())
}

func TestSelectionFiltersAndSorts(t *testing.T) {
	for selection, expected := range map[Selection]string{
		{Order: "health"}:                       "degraded busy large old",
		{Order: "name"}:                         "busy degraded large old",
		{Order: "version"}:                      "degraded large busy old",
		{Order: "space"}:                        "degraded large busy old",
		{Order: "vms"}:                          "busy large old degraded",
		{Order: "iops"}:                         "busy degraded large old",
		{Order: "latency"}:                      "busy degraded large old",
		{Order: "name", IsUnhealthy: true}:      "busy degraded",
		{Order: "space", FitBytes: 100 << 30}:   "large busy",
		{Order: "space", FitBytes: 101 << 30}:   "large",
		{Order: "name", FitBytes: 1<<63 - 4096}: "",
	} {
		report := buildUsageReport()
		require.NoError(t, report.Select(selection))
		var names []string
		for _, pair := range report.Pairs {
			names = append(names, pair.Name)
		}
		require.Equal(t, expected, strings.Join(names, " "), "%+v", selection)
		require.Equal(t, 4, report.PairCount)
	}
	require.ErrorContains(t, new(Report).Select(Selection{Order: "size"}), `cannot sort by "size"`)
}
