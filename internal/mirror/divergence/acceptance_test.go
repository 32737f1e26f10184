package divergence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

func TestAcceptanceEndsEarlierReportAndIsNeverRepaired(t *testing.T) {
	start := time.Unix(1e9, 0)
	for _, cause := range []Cause{Unverified, AcceptedLoss} {
		lost := Report{Volume: "vm", Length: block.Size, Time: start, Cause: NoGoodCopy}
		accepted := Report{Volume: "vm", Length: block.Size, Time: start.Add(time.Second), Cause: cause}
		for _, order := range [][]Report{{lost, accepted}, {accepted, lost}} {
			var set Set
			for _, report := range order {
				set.Add(report)
			}
			require.False(t, set.resolveRange("vm", 0, block.Size, start.Add(time.Minute)))
			require.Zero(t, set.unrepairedCount)
			set.Add(Report{Volume: "vm", Length: block.Size, Time: start.Add(time.Hour), Cause: ChecksumMismatch, Repaired: true})
			reports := set.List()
			require.Len(t, reports, 2)
			require.Equal(t, cause, reports[0].Cause)
			require.False(t, reports[0].Repaired)
		}
	}
}

func TestReportsWithCausesOfEarlierReleasesStayValid(t *testing.T) {
	var set Set
	for index, cause := range []Cause{"unclean-restart", "old-disk"} {
		set.Add(Report{Volume: "vm", Offset: int64(index) * block.Size, Length: block.Size, Cause: cause, Repaired: true})
		require.Equal(t, cause, set.List()[index].Cause)
	}
	require.Zero(t, set.unrepairedCount)
}
