package recovery

import (
	"math/rand/v2"
	"testing"

	"twindisk/internal/blockset"
	"twindisk/internal/checksum"
	"twindisk/internal/writelog"
)

// drawEvidence also returns combinations that no history produces, for which the invariants must hold too.
func drawEvidence(random *rand.Rand) (e Evidence) {
	drawBool := func() bool { return random.IntN(4) == 0 }
	e.Actual, e.Stored = checksum.Sum(random.IntN(5)), checksum.Sum(random.IntN(3))
	e.Digest[0], e.IsUnreadable = byte(e.Actual), drawBool()
	if drawBool() {
		e.Stored, e.HasLostSum = checksum.Unknown, drawBool()
	}
	e.Sets = blockset.Kinds(random.Uint32()&random.Uint32()) & (blockset.AwaitingMerge | blockset.Rejected)
	e.IsListed, e.IsRecordInSync, e.HasLostWrites, e.HasLostRecords = !drawBool(), drawBool(), drawBool(), drawBool()
	e.Checkpoint, e.RestoredAt = writelog.Position(random.IntN(3)), writelog.Position(random.IntN(3))
	for position := writelog.Position(1); position <= 2; position++ {
		if drawBool() {
			e.Versions = append(e.Versions, Version{Position: position, Sum: checksum.Sum(position), Outcome: Outcome(random.IntN(int(Skipped) + 1))})
		}
	}
	return e
}

// findViolation returns the invariant that the decision about b violates, or "".
func findViolation(b Block) string {
	decision, sum := Decide(b)
	source, target := b.getSides(decision.Source)
	isKnown := func(e *Evidence) bool { return source.knows(e.Actual) || target.knows(e.Actual) }
	switch isAccepted := decision.Action == Keep || decision.Action == Overwrite; {
	case decision.Action == Reject && sum != checksum.Unknown && (source.holds(sum) || target.holds(sum)):
		return "a rejected copy matches the checksum that must fail its reads"
	case !isAccepted && decision.Cause == noCause:
		return "a block without a decided copy is not reported"
	case isAccepted && (source.IsUnreadable || sum != source.Actual):
		return "the checksum is not that of a readable source"
	case decision.Action == Keep && !b.areEqual():
		return "different copies are kept"
	case decision.Action == Overwrite && target.IsUnreadable && !b.IsLastAttempt && !isKnown(source) && len(target.Versions) > 0 && b.AwaitsMerge:
		return "unknown content replaces an unreadable copy that a record could prove good"
	case decision.Action == Overwrite && !isKnown(source) && source.Stored != checksum.Unknown && len(source.Versions) == 0 && source.IsListed &&
		!source.Sets.Has(blockset.Outdated) && !decision.KeepsOverwritten:
		return "content that fails its checksum replaces bytes which are not saved"
	}
	return ""
}

func TestDecideKeepsItsInvariantsForAnyEvidence(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300_000 {
		b := Block{Sides: [2]Evidence{drawEvidence(random), drawEvidence(random)}, AwaitsMerge: random.IntN(4) > 0, IsLastAttempt: random.IntN(4) == 0, EraStart: testEraStart}
		if violation := findViolation(b); violation != "" {
			t.Fatalf("%s: %+v", violation, b)
		}
	}
}
