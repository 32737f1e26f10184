package recoverymodel

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var checksLargeBounds = flag.Bool("large", false, "also search the bounds that take minutes")

var (
	staleState  = Bounds{WriteCount: 1, FaultCount: 2, HasImageReplacement: true, HasStateRestore: true}
	laterRecord = Bounds{WriteCount: 1, FaultCount: 1, DamageCount: 1, HasLaterWrite: true}

	quickBounds = []Bounds{
		{WriteCount: 2, FaultCount: 2},
		{WriteCount: 2, FaultCount: 1, DamageCount: 1},
		{WriteCount: 1, FaultCount: 2, DamageCount: 2},
		{WriteCount: 1, FaultCount: 2, ReadErrorCount: 1},
		{WriteCount: 1, FaultCount: 2, DamageCount: 1, HasLostSum: true},
		{WriteCount: 1, FaultCount: 2, HasRestore: true},
		{WriteCount: 1, FaultCount: 2, HasImageFailure: true},
		{WriteCount: 1, FaultCount: 1, HasRestore: true, HasImageFailure: true},
		{WriteCount: 1, FaultCount: 1, HasRestore: true, HasImageReplacement: true},
		{WriteCount: 1, FaultCount: 2, HasImageReplacement: true},
		{WriteCount: 2, FaultCount: 1, HasImageFailure: true, HasHoles: true},
		laterRecord, staleState,
	}
	largeBounds = []Bounds{
		{WriteCount: 3, FaultCount: 3},
		{WriteCount: 2, FaultCount: 4},
		{WriteCount: 2, FaultCount: 3, DamageCount: 1},
		{WriteCount: 2, FaultCount: 2, ReadErrorCount: 1},
		{WriteCount: 2, FaultCount: 2, DamageCount: 1, ReadErrorCount: 1},
		{WriteCount: 2, FaultCount: 2, DamageCount: 1, HasLostSum: true},
		{WriteCount: 2, FaultCount: 2, HasRestore: true},
		{WriteCount: 2, FaultCount: 2, HasImageFailure: true},
		{WriteCount: 1, FaultCount: 3, DamageCount: 2},
		{WriteCount: 1, FaultCount: 3, DamageCount: 1, ReadErrorCount: 1},
		{WriteCount: 1, FaultCount: 4, HasRestore: true},
		{WriteCount: 1, FaultCount: 2, HasRestore: true, DamageCount: 1},
		{WriteCount: 1, FaultCount: 2, HasRestore: true, ReadErrorCount: 1},
		{WriteCount: 1, FaultCount: 2, HasRestore: true, HasLostSum: true},
		{WriteCount: 1, FaultCount: 2, HasRestore: true, HasImageFailure: true},
		{WriteCount: 1, FaultCount: 2, DamageCount: 1, HasImageFailure: true},
		{WriteCount: 1, FaultCount: 1, HasRestore: true, HasImageFailure: true, HasImageReplacement: true},
		{WriteCount: 1, FaultCount: 2, HasRestore: true, HasImageReplacement: true},
		{WriteCount: 2, FaultCount: 2, HasImageFailure: true, HasImageReplacement: true},
		{WriteCount: 1, FaultCount: 2, HasImageFailure: true, HasImageReplacement: true, HasStateRestore: true},
		{WriteCount: 2, FaultCount: 2, DamageCount: 1, HasLaterWrite: true},
		{WriteCount: 1, FaultCount: 2, HasRestore: true, HasLaterWrite: true},
		{WriteCount: 2, FaultCount: 2, HasImageFailure: true, HasHoles: true},
	}
)

func TestDesignKeepsPromises(t *testing.T) {
	allBounds := quickBounds
	if *checksLargeBounds {
		allBounds = slices.Concat(quickBounds, largeBounds)
	}
	for _, bounds := range allBounds {
		t.Run(fmt.Sprint(bounds), func(t *testing.T) {
			t.Parallel()
			result := Search(bounds, NoRule)
			t.Logf("%d states", result.StateCount)
			maps.DeleteFunc(result.Traces, func(outcome, _ string) bool {
				return outcome == LimitDamageUnderOpenRecord || outcome == LimitUnflushedWrite
			})
			require.Empty(t, result.Traces)
		})
	}
}

func TestEachRuleHasCounterexample(t *testing.T) {
	var (
		crashes = Bounds{WriteCount: 1, FaultCount: 2}
		damage  = Bounds{WriteCount: 1, FaultCount: 2, DamageCount: 1}
		restore = Bounds{WriteCount: 1, FaultCount: 2, HasRestore: true}
	)
	counterexamples := map[string]struct {
		rule    Rule
		bounds  Bounds
		outcome string
	}{
		"NewestRecord":        {NewestRecord, Bounds{WriteCount: 2, FaultCount: 1}, FalseReport},
		"RepeatKeepsPrevious": {RepeatKeepsPrevious, crashes, FalseReport},
		"DecideBeforeWrite":   {DecideBeforeWrite, Bounds{WriteCount: 2, FaultCount: 2, DamageCount: 1}, WrongReadInClass1},
		"BadBeforeWrite": {
			BadBeforeWrite, Bounds{WriteCount: 2, FaultCount: 2, DamageCount: 1, ReadErrorCount: 1}, WrongReadInClass2,
		},
		"CloseChecksum":         {CloseChecksum, crashes, FalseReport},
		"CloseAfterBoth":        {CloseAfterBoth, crashes, WrongRead},
		"SourceClosesLast":      {SourceClosesLast, damage, FailedReadInClass1},
		"PayloadOutlastsRecord": {PayloadOutlastsRecord, damage, WrongReadInClass2},
		"ReleaseBeforeWrite":    {ReleaseBeforeWrite, Bounds{WriteCount: 2, FaultCount: 1}, WrongRead},
		"TornOnWriter":          {TornOnWriter, Bounds{WriteCount: 2, FaultCount: 1, HasRestore: true}, WrongReadInClass1},
		"SyncAtStart":           {SyncAtStart, crashes, FailedRead},
		"ClosePosition":         {ClosePosition, restore, WrongReadInClass1},
		"ConnectionPosition":    {ConnectionPosition, restore, WrongReadInClass1},
		"ResyncPosition":        {ResyncPosition, Bounds{WriteCount: 1, FaultCount: 3, HasRestore: true}, WrongReadInClass2},
		"ReadmissionCloses":     {ReadmissionCloses, damage, WrongReadInClass2},
		"DirtyIncludesLogs":     {DirtyIncludesLogs, crashes, WrongRead},
		"TargetChecksum":        {TargetChecksum, damage, WrongReadInClass2},
		"BadEnds":               {BadEnds, damage, IntactCopyRefused},
		"NoFlushException":      {NoFlushException, restore, WrongReadInClass2},
		"ExclusionPosition":     {ExclusionPosition, restore, WrongReadInClass2},
		"ReplacementKeepsRecord": {
			ReplacementKeepsRecord,
			Bounds{WriteCount: 1, FaultCount: 1, HasRestore: true, HasImageReplacement: true}, WrongReadInClass2,
		},
		"LogExposesDefect":        {LogExposesDefect, staleState, UndecidedInClass1},
		"LaterRecordFollowsClose": {LaterRecordFollowsClose, laterRecord, WrongReadInClass2},
	}
	rules := map[Rule]bool{NoRule: true}
	for name, expected := range counterexamples {
		rules[expected.rule] = true
		t.Run(name, func(t *testing.T) {
			if slices.Contains(largeBounds, expected.bounds) && !*checksLargeBounds {
				t.Skip("the search needs -large")
			}
			t.Parallel()
			traces := Search(expected.bounds, expected.rule, expected.outcome).Traces
			require.Contains(t, traces, expected.outcome)
			t.Logf("%s: %s", expected.outcome, traces[expected.outcome])
		})
	}
	require.Len(t, rules, int(ruleCount))
}

// A limit that no history reaches would hide nothing, and must be removed from the documentation.
func TestLimitsAreReachable(t *testing.T) {
	for limit, bounds := range map[string]Bounds{
		LimitDamageUnderOpenRecord: {WriteCount: 1, FaultCount: 1, DamageCount: 1},
		LimitUnflushedWrite:        {WriteCount: 1, FaultCount: 2, HasRestore: true},
	} {
		require.Contains(t, Search(bounds, NoRule, limit).Traces, limit)
	}
}
