package divergence

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"twindisk/internal/base/block"
)

// MaxReports is the number of reports up to which a Set is exact.
const MaxReports = 1 << 16

// group holds the reports of one volume that may merge with each other.
type group struct {
	groupKey
	spanList
}

type groupKey struct {
	volume    string
	cause     Cause
	hasNode   bool
	node      block.NodeID
	isSettled bool
}

// Set merges and bounds reports in memory. The zero value is empty. It is not
// safe for concurrent use.
//
// Where a repaired and an unrepaired report of a volume overlap, the later Time
// decides, and the repaired one wins a tie. So the order of additions does not
// matter. A coarse repaired report supersedes nothing. An acceptance counts as a repair
// here, and is still listed as not repaired. An unrepaired Undecided supersedes NoGoodCopy
// in the same way, since it has found a copy that may be good.
//
// Only here the order matters: an unrepaired NoGoodCopy without a node repeats a stored one that names a node.
type Set struct {
	volumes                      map[string][]*group
	reportCount, unrepairedCount int
	spanCount                    int
}

// Add merges report into the set, and ignores it if its range is empty or invalid.
func (s *Set) Add(report Report) {
	if validateReport(report) == nil {
		s.addReport(report)
	}
}

func validateReport(report Report) error {
	if report.Offset < 0 || report.Length <= 0 || report.Length > math.MaxInt64-report.Offset {
		return fmt.Errorf("report for volume %q has an invalid range: offset %d, length %d", report.Volume, report.Offset, report.Length)
	}
	if _, err := report.Time.UTC().MarshalText(); err != nil {
		return fmt.Errorf("report for volume %q has an invalid time: %w", report.Volume, err)
	}
	if report.DamagedNode != nil && *report.DamagedNode > block.NodeB {
		return fmt.Errorf("report for volume %q has the invalid node %d", report.Volume, *report.DamagedNode)
	}
	return nil
}

// splitReport is the inverse of makeReport.
func splitReport(report Report) (groupKey, span) {
	key := groupKey{volume: report.Volume, cause: report.Cause, isSettled: report.IsSettled()}
	if report.DamagedNode != nil {
		key.hasNode, key.node = true, *report.DamagedNode
	}
	return key, span{report.Offset, report.Offset + report.Length, report.Time.UTC(), report.Coarse}
}

func makeReport(key groupKey, part span) Report {
	report := Report{
		Volume: key.volume, Offset: part.offset, Length: part.end - part.offset,
		FirstBlock: part.offset / block.Size, BlockCount: (part.end-1)/block.Size - part.offset/block.Size + 1,
		Time: part.time, Cause: key.cause, Repaired: key.isSettled && !key.cause.IsAcceptance(), Coarse: part.isCoarse,
	}
	if key.hasNode {
		report.DamagedNode = new(key.node)
	}
	return report
}

// addReport adds a valid report, and returns whether it is more than a repeat.
func (s *Set) addReport(report Report) (isFresh bool) {
	key, added := splitReport(report)
	if key.isSettled {
		isFresh = s.insertSpan(key, added)
	} else {
		superseded := spanList{spans: []span{added}}
		for _, part := range s.subtractSuperseded(key, added) {
			for _, unreported := range s.subtractRepeats(key, part) {
				isFresh = s.insertSpan(key, unreported) || isFresh
			}
			superseded.updateRange(part.offset, part.end, func(part span, _ bool) (span, bool) { return part, false })
		}
		for _, part := range superseded.spans {
			s.keepReadError(key, part)
		}
	}
	if !added.isCoarse {
		for _, superseded := range s.removeSuperseded(key, added) {
			s.keepReadError(splitReport(superseded))
			isFresh = true
		}
	}
	s.enforceBound()
	return isFresh
}

// subtractRepeats returns the parts of unrepaired, which has key, that repeat no report with a node. It advances the time
// of those that do. A sole node that reads a bad block again cannot tell whether its copy is damaged or has missed a write.
func (s *Set) subtractRepeats(key groupKey, unrepaired span) []span {
	remaining := spanList{spans: []span{unrepaired}}
	for _, named := range s.volumes[key.volume] {
		if key.cause != NoGoodCopy || key.hasNode || named.cause != NoGoodCopy || !named.hasNode || named.isSettled {
			continue
		}
		s.updateGroup(named, unrepaired, func(part span, isPresent bool) (span, bool) {
			if isPresent && !part.isCoarse && !unrepaired.isCoarse {
				part.time = getLaterTime(part.time, unrepaired.time)
				remaining.updateRange(part.offset, part.end, func(part span, _ bool) (span, bool) { return part, false })
			}
			return part, isPresent
		})
	}
	return remaining.spans
}

// keepReadError lists a superseded read error as repaired. The repair's own report may name only the other node.
func (s *Set) keepReadError(key groupKey, superseded span) {
	if key.isSettled = true; key.cause == ReadError {
		s.insertSpan(key, superseded)
	}
}

// resolveRange marks the unrepaired parts of a range that are older than before
// as repaired, and returns whether there were any.
func (s *Set) resolveRange(volume string, offset, length int64, before time.Time) bool {
	latest := before.UTC().Add(-time.Nanosecond)
	removed := s.removeSuperseded(groupKey{volume: volume, isSettled: true}, span{offset: offset, end: offset + length, time: latest})
	for _, report := range removed {
		report.Repaired, report.Time = true, latest
		s.insertSpan(splitReport(report))
	}
	s.enforceBound()
	return len(removed) > 0
}

// insertSpan returns whether added covers new bytes, or is a new repair of the same bytes.
func (s *Set) insertSpan(key groupKey, added span) bool {
	hasGap, isLatest := false, true
	s.updateGroup(s.getGroup(key), added, func(part span, isPresent bool) (span, bool) {
		hasGap = hasGap || !isPresent
		isLatest = isLatest && added.time.After(part.time)
		if !isPresent || part.isCoarse || !added.isCoarse {
			part.time = getLaterTime(part.time, added.time)
			part.isCoarse = added.isCoarse
		}
		return part, true
	})
	return hasGap || key.isSettled && isLatest
}

// supersedes reports that an exact report of k replaces the overlapping ones of other that are not later.
func (k groupKey) supersedes(other groupKey) bool {
	return !other.isSettled && (k.isSettled || k.cause == Undecided && other.cause == NoGoodCopy)
}

// removeSuperseded removes and returns the parts within repair that key supersedes, and that are not later than repair.
func (s *Set) removeSuperseded(key groupKey, repair span) (removed []Report) {
	for _, target := range s.volumes[key.volume] {
		if low, high := findSpans(target.spans, repair.offset, repair.end); !key.supersedes(target.groupKey) || low >= high {
			continue
		}
		s.updateGroup(target, repair, func(part span, isPresent bool) (span, bool) {
			if isPresent && !part.time.After(repair.time) {
				removed = append(removed, makeReport(target.groupKey, part))
				return part, false
			}
			return part, isPresent
		})
	}
	return removed
}

// subtractSuperseded returns the parts of unrepaired, which has key, that no stored report supersedes.
func (s *Set) subtractSuperseded(key groupKey, unrepaired span) []span {
	remaining := spanList{spans: []span{unrepaired}}
	for _, source := range s.volumes[key.volume] {
		if !source.supersedes(key) {
			continue
		}
		low, high := findSpans(source.spans, unrepaired.offset, unrepaired.end)
		for _, repair := range source.spans[low:high] {
			if !repair.isCoarse && !unrepaired.time.After(repair.time) {
				remaining.updateRange(repair.offset, repair.end, func(part span, _ bool) (span, bool) { return part, false })
			}
		}
	}
	return remaining.spans
}

func (s *Set) getGroup(key groupKey) *group {
	for _, candidate := range s.volumes[key.volume] {
		if candidate.groupKey == key {
			return candidate
		}
	}
	if s.volumes == nil {
		s.volumes = map[string][]*group{}
	}
	created := &group{groupKey: key}
	s.volumes[key.volume] = append(s.volumes[key.volume], created)
	return created
}

func (s *Set) updateGroup(target *group, within span, update func(span, bool) (span, bool)) {
	s.addCounts(target, -1)
	target.updateRange(within.offset, within.end, update)
	s.addCounts(target, 1)
}

func (s *Set) addCounts(source *group, sign int) {
	s.spanCount += sign * len(source.spans)
	s.reportCount += sign * source.reportCount
	if !source.isSettled {
		s.unrepairedCount += sign * source.reportCount
	}
}

// listGroups returns the groups in a deterministic order.
func (s *Set) listGroups() (groups []*group) {
	for _, volume := range slices.Sorted(maps.Keys(s.volumes)) {
		groups = append(groups, s.volumes[volume]...)
	}
	return groups
}

func (s *Set) listSpans() (reports []Report) {
	for _, source := range s.listGroups() {
		for _, part := range source.spans {
			reports = append(reports, makeReport(source.groupKey, part))
		}
	}
	return reports
}

// List returns the reports, sorted by volume and offset. The Time of each is its latest observation.
func (s *Set) List() []Report {
	reports := make([]Report, 0, s.reportCount)
	for _, volume := range slices.Sorted(maps.Keys(s.volumes)) {
		reports = appendReports(reports, s.volumes[volume])
	}
	slices.SortStableFunc(reports, func(first, second Report) int {
		if order := cmp.Or(cmp.Compare(first.Volume, second.Volume), cmp.Compare(first.Offset, second.Offset)); order != 0 {
			return order
		}
		return cmp.Or(first.Time.Compare(second.Time), cmp.Compare(first.Cause, second.Cause))
	})
	return reports
}

// appendReports appends the merged reports of one volume. Merging can raise the
// time of a repair above that of a later, overlapping divergence. The divergence's
// time is then raised too, so that it survives when the list is added to a set.
func appendReports(reports []Report, groups []*group) []Report {
	joined := make([][]span, len(groups))
	for index, source := range groups {
		joined[index] = joinAdjacentSpans(source.spans)
	}
	for index, source := range groups {
		for _, part := range joined[index] {
			for otherIndex, other := range groups {
				if !other.supersedes(source.groupKey) {
					continue
				}
				low, high := findSpans(joined[otherIndex], part.offset, part.end)
				for _, repair := range joined[otherIndex][low:high] {
					if !repair.isCoarse {
						part.time = getLaterTime(part.time, repair.time.Add(time.Nanosecond))
					}
				}
			}
			reports = append(reports, makeReport(source.groupKey, part))
		}
	}
	return reports
}
