package recovery

import (
	"math/rand/v2"
	"testing"

	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/writelog"
)

// drawEvidence also returns combinations that no history produces, for which the invariants must hold too.
func drawEvidence(random *rand.Rand) (e Evidence) {
	drawBool := func() bool { return random.IntN(4) == 0 }
	e.Actual, e.Stored = checksum.Sum(random.IntN(5)), checksum.Sum(random.IntN(3))
	e.Digest[0], e.IsUnreadable = byte(e.Actual), drawBool()
	if drawBool() {
		e.Stored = checksum.Unknown
	}
	e.Sets = blockset.Kinds(random.Uint32()&random.Uint32()) & (blockset.AwaitingMerge | blockset.Defects | blockset.Rejected)
	e.IsListed, e.HasLostWrites, e.Checkpoint = !drawBool(), drawBool(), writelog.Position(random.IntN(3))
	for position := writelog.Position(1); position <= 2; position++ {
		if drawBool() {
			e.Versions = append(e.Versions, Version{Position: position, Sum: checksum.Sum(position), Outcome: Outcome(random.IntN(int(Uncertain) + 1))})
		}
	}
	return e
}

// findViolation returns the invariant that the decision about b violates, or "".
func findViolation(b Block) string {
	decision, sum := Decide(&b)
	source, target := b.getSides(decision.Source)
	isKnown := func(e *Evidence) bool { return source.Knows(e.Actual) || target.Knows(e.Actual) }
	hasChecksum := func(e *Evidence) bool { return e.IsAuthority() && e.Stored != checksum.Unknown }
	isUnproven := !isKnown(source) && hasChecksum(source) && hasChecksum(target)
	switch stands := decision.Action == Keep || decision.Action == Overwrite; {
	case decision.Action == Reject && sum != checksum.Unknown && (source.holds(sum) || target.holds(sum)):
		return "a rejected copy matches the checksum that must fail its reads"
	case decision.Action == Reject && (source.IsUnreadable || target.IsUnreadable):
		return "a read error is a verdict"
	case !stands && decision.Cause == "":
		return "a block without a decided copy is not reported"
	case stands && (source.IsUnreadable || sum != source.Actual):
		return "the checksum is not that of a readable source"
	case decision.Action == Keep && !b.areEqual():
		return "different copies are kept"
	case stands && isUnproven && (decision.Cause != divergence.Unverified || target.IsUnreadable):
		return "content that matches no checksum stands without a report, or beside an unreadable copy"
	case decision.Action == Overwrite && isUnproven && !decision.KeepsOverwritten:
		return "content that matches no checksum replaces bytes which are not kept"
	}
	return ""
}

func TestDecideKeepsItsInvariantsForAnyEvidence(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300_000 {
		b := Block{Sides: [2]Evidence{drawEvidence(random), drawEvidence(random)}, EraStart: testEraStart}
		if violation := findViolation(b); violation != "" {
			t.Fatalf("%s: %+v", violation, b)
		}
	}
}
