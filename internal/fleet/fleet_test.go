package fleet

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/admin"
	"twindisk/internal/membership"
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
	require.Equal(t, 6, report.UnhealthyCount)
	require.True(t, slices.EqualFunc(report.Pairs, worstFirst, func(pair Pair, expected Health) bool {
		return pair.Health == expected && pair.Name == string(expected)
	}), "%+v", report.Pairs)
	var table strings.Builder
	require.NoError(t, report.WriteTable(&table))
	require.Contains(t, table.String(), "node b has been silent for 1m0s")
	require.Contains(t, table.String(), `two\nlines`)
}
