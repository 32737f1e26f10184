package divergence

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

func getTime(second int) time.Time { return time.Unix(1e9+int64(second), 0).UTC() }

func newReport(first, count int64, second int, isRepaired bool) Report {
	return Report{
		Volume: "vm00", Offset: first * block.Size, Length: count * block.Size, FirstBlock: first, BlockCount: count,
		Time: getTime(second), Cause: ChecksumMismatch, Repaired: isRepaired,
	}
}

func mergeReports(reports ...Report) []Report {
	var set Set
	for _, report := range reports {
		set.Add(report)
	}
	return set.List()
}

func TestSetMergesOnlyMatchingReports(t *testing.T) {
	otherNode, otherCause, otherVolume := newReport(6, 1, 1, false), newReport(7, 1, 1, false), newReport(8, 1, 1, false)
	otherNode.DamagedNode, otherCause.Cause, otherVolume.Volume = new(block.NodeB), ReadError, "vm01"
	require.Equal(t,
		[]Report{newReport(0, 6, 3, false), otherNode, otherCause, otherVolume},
		mergeReports(otherVolume, newReport(0, 2, 1, false), newReport(3, 3, 3, false), newReport(2, 2, 2, false), otherNode, otherCause))
}

func TestSetMatchesModelInAnyOrder(t *testing.T) {
	const blockCount = 60
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var reports []Report
		var lastDamage, lastRepair [blockCount]int
		for range 15 {
			first, count, second, isRepaired := random.Int64N(50), 1+random.Int64N(10), 1+random.IntN(8), random.IntN(2) == 0
			reports = append(reports, newReport(first, count, second, isRepaired))
			latest := &lastDamage
			if isRepaired {
				latest = &lastRepair
			}
			for index := first; index < first+count; index++ {
				latest[index] = max(latest[index], second)
			}
		}
		var set Set
		for _, report := range reports {
			set.Add(report)
		}
		listed := set.List()
		require.Len(t, listed, set.reportCount)
		for _, merged := range [][]Report{listed, mergeReports(listed...), mergeReports(slices.Concat(listed, reports, listed)...)} {
			for index := range int64(blockCount) {
				require.Equal(t, lastDamage[index] > lastRepair[index], slices.ContainsFunc(merged, func(report Report) bool {
					return !report.Repaired && report.FirstBlock <= index && index < report.FirstBlock+report.BlockCount
				}), "seed %d, block %d", seed, index)
			}
		}
		slices.Reverse(reports)
		require.Equal(t, listed, mergeReports(reports...), "seed %d", seed)
	}
}

func TestSetIsBoundedAndCoversEveryRange(t *testing.T) {
	const reportCount, stride = 3 * MaxReports, 5000 // 4 TB
	var set Set
	for index := range int64(reportCount) {
		if index == MaxReports {
			require.Len(t, set.List(), MaxReports)
			require.False(t, slices.ContainsFunc(set.List(), func(report Report) bool { return report.Coarse }))
		}
		set.Add(newReport(index*stride, 1+index%7, int(index), index%3 == 0))
	}
	require.LessOrEqual(t, len(set.List()), MaxReports)
	isCovered := make([]bool, reportCount)
	for _, report := range set.List() {
		require.Equal(t, report.BlockCount > 7, report.Coarse)
		for index := report.FirstBlock / stride; index*stride+index%7 < report.FirstBlock+report.BlockCount; index++ {
			isCovered[index] = isCovered[index] || report.Repaired == (index%3 == 0)
		}
	}
	require.Equal(t, -1, slices.Index(isCovered, false))
}

func TestContiguousReportsUseBoundedMemory(t *testing.T) {
	var set Set
	for index := range 2 * maxSpanCount {
		set.Add(newReport(int64(index), 1, index, false))
	}
	require.LessOrEqual(t, set.spanCount, maxSpanCount)
	require.Equal(t, []Report{newReport(0, 2*maxSpanCount, 2*maxSpanCount-1, false)}, set.List())
}

func TestCoarseRepairSupersedesNothing(t *testing.T) {
	repair, damage := newReport(0, 10, 5, true), newReport(3, 1, 1, false)
	repair.Coarse = true
	require.Equal(t, []Report{repair, damage}, mergeReports(repair, damage, repair))
}

func TestRepairOfOtherNodeKeepsReadError(t *testing.T) {
	readError, repair := newReport(0, 4, 1, false), newReport(0, 2, 5, true)
	readError.Cause, readError.DamagedNode, repair.DamagedNode = ReadError, new(block.NodeA), new(block.NodeB)
	ended, lasting := newReport(0, 2, 1, true), newReport(2, 2, 1, false)
	ended.Cause, ended.DamagedNode, lasting.Cause, lasting.DamagedNode = ReadError, readError.DamagedNode, ReadError, readError.DamagedNode
	require.Equal(t, []Report{ended, repair, lasting}, mergeReports(readError, repair))
	require.Equal(t, []Report{ended, repair, lasting}, mergeReports(repair, readError))
}

func TestNoGoodCopyWithoutNodeRepeatsOneWithNode(t *testing.T) {
	newFailure := func(first, count int64, second int, node *block.NodeID) Report {
		report := newReport(first, count, second, false)
		report.Cause, report.DamagedNode = NoGoodCopy, node
		return report
	}
	node := new(block.NodeA)
	require.Equal(t, []Report{newFailure(4, 1, 2, nil), newFailure(5, 1, 2, node), newFailure(6, 1, 2, nil)},
		mergeReports(newFailure(5, 1, 1, node), newFailure(4, 3, 2, nil)))
	reports := mergeReports(newFailure(5, 1, 1, node), newReport(5, 1, 2, true), newFailure(5, 1, 3, nil))
	require.Contains(t, reports, newFailure(5, 1, 3, nil), "a repair has ended the first report")
}
