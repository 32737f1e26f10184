package divergence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

func TestUndecidedSupersedesOnlyEarlierNoGoodCopy(t *testing.T) {
	createReport := func(cause Cause, seconds int64) Report {
		return Report{Volume: "vm", Length: block.Size, Cause: cause, Time: time.Unix(seconds, 0)}
	}
	listCauses := func(reports ...Report) (causes []Cause) {
		var set Set
		for _, report := range reports {
			set.Add(report)
		}
		for _, report := range set.List() {
			causes = append(causes, report.Cause)
		}
		return causes
	}
	earlier, undecided, later := createReport(NoGoodCopy, 1), createReport(Undecided, 2), createReport(NoGoodCopy, 3)
	require.Equal(t, []Cause{Undecided}, listCauses(earlier, undecided))
	require.Equal(t, []Cause{Undecided}, listCauses(undecided, earlier))
	require.Equal(t, []Cause{Undecided, NoGoodCopy}, listCauses(undecided, later))
	require.Equal(t, []Cause{Undecided, NoGoodCopy}, listCauses(later, undecided))
}
