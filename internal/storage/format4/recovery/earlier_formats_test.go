package recovery

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/storage/checksum"
)

// legacyOffset separates the legacy checksums of contentNames from their current ones.
const legacyOffset = 100

// parseEarlierEvidence is parseEvidence with further words. "legacy" makes the table and the records legacy checksums, and
// "unconfirmed" also makes the table's unconfirmed. "after-write" sets HasRejectedWrite. With hasCollision, v1 and v2 have the same legacy checksum.
func parseEarlierEvidence(t *testing.T, line string, hasCollision bool) Evidence {
	getLegacySum := func(sum checksum.Sum) checksum.Sum {
		if sum == checksum.Zero || sum == checksum.Unknown {
			return sum
		} else if hasCollision && sum == parseSum(t, "v2") {
			sum = parseSum(t, "v1")
		}
		return sum + legacyOffset
	}
	e := parseEvidence(t, strings.NewReplacer(" legacy", "", " unconfirmed", "", " after-write", "").Replace(line))
	e.HasRejectedWrite = strings.Contains(line, " after-write")
	isUnconfirmed := strings.Contains(line, " unconfirmed")
	e.LegacySum, e.MayHaveLegacySums = getLegacySum(e.Actual), isUnconfirmed || strings.Contains(line, " legacy")
	if !e.MayHaveLegacySums {
		return e
	}
	e.Stored = getLegacySum(e.Stored)
	for index := range e.Versions {
		e.Versions[index].Sum = getLegacySum(e.Versions[index].Sum)
	}
	if isUnconfirmed {
		e.HasUnconfirmedSum, e.UnconfirmedSum, e.Stored = true, e.Stored, checksum.Unknown
	}
	e.TranslateOwnLegacySum()
	return e
}

func TestDecideOnEvidenceOfEarlierFormats(t *testing.T) {
	const marked = " unconfirmed dirty unresolved"
	for _, test := range []struct {
		title, a, b, expected       string
		hasCollision, isLastAttempt bool
	}{
		{title: "a legacy checksum finds damage", a: "holds:junk1 table:v1 legacy", b: "holds:v1 table:v1 legacy",
			expected: "overwrite a with v1, saving the bytes; report checksum-mismatch of a"},
		{title: "an image that returns after a rejection is accepted", a: "holds:v2 table:v2 legacy rejected", b: "holds:v1 table:v2 legacy rejected",
			expected: "overwrite b with v2, saving the bytes; report unverified"},
		{title: "but not beside a version with the same legacy checksum", hasCollision: true,
			a: "holds:v1 table:v2 legacy rejected", b: "holds:v2 table:v2 legacy rejected", expected: "reject; report no-good-copy"},
		{title: "a converted copy repairs one that is not", a: "holds:junk1 table:v1 legacy", b: "holds:v1 table:v1",
			expected: "overwrite a with v1, saving the bytes; report checksum-mismatch of a"},
		{title: "a copy that is not converted repairs one that is", a: "holds:junk1 table:v1", b: "holds:v1 table:v1 legacy",
			expected: "overwrite a with v1, saving the bytes; report checksum-mismatch of a"},
		{title: "tables of two functions do not conflict", a: "holds:v2 table:v1 v2:uncertain lost-writes", b: "holds:v2 table:v1 legacy lost-writes",
			expected: "keep v2"},
		{title: "a collision without a crash is left to the operator", hasCollision: true, a: "holds:v1 table:v1 legacy", b: "holds:v2 table:v2 legacy",
			expected: "refer; report undecided"},
		{title: "so is one in a marked region whose logs list no write to it", hasCollision: true,
			a: "holds:v1 table:v1 legacy unresolved lost-writes lists-all-writes", b: "holds:v2 table:v2 legacy unresolved lost-writes lists-all-writes", expected: "refer; report undecided"},
		{title: "and one beside an unfinished write of other content", hasCollision: true,
			a: "holds:v1 table:v1 v0@3:unacknowledged legacy", b: "holds:v2 table:v2 legacy", expected: "refer; report undecided"},
		{title: "a collision keeps what a sole node overwrites", hasCollision: true,
			a: "holds:v2 table:v2 legacy dirty served-alone", b: "holds:v1 table:v1 legacy excluded", expected: "overwrite b with v2, saving the bytes"},
		{title: "in a collision, the node that completed the write is the source", hasCollision: true,
			a: "holds:v1 table:v1 v2:unacknowledged legacy", b: "holds:v2 table:v2 v2:applied legacy", expected: "overwrite a with v2, saving the bytes"},
		{title: "in a collision, the node that kept its writes is the source", hasCollision: true,
			a: "holds:v1 table:v1 v2:uncertain legacy lost-writes", b: "holds:v2 table:v2 v2:applied legacy", expected: "overwrite a with v2, saving the bytes"},
		{title: "in a collision, a write that no node completed is not reported", hasCollision: true,
			a: "holds:v1 table:v1 v2:uncertain legacy lost-writes", b: "holds:v2 table:v1 v2:unacknowledged legacy", expected: "overwrite a with v2, saving the bytes"},
		{title: "a missed write's legacy checksum does not prove the older copy", hasCollision: true,
			a: "holds:unreadable table:v2 legacy dirty served-alone", b: "holds:v1 table:v1 legacy excluded", expected: "retry, requiring v1; report read-error of a"},
		{title: "also beside damage", hasCollision: true,
			a: "holds:junk1 table:v2 legacy dirty served-alone", b: "holds:v1 table:v1 legacy excluded", expected: "reject; report no-good-copy of a"},
		{title: "also after the block was deferred", hasCollision: true,
			a: "holds:unreadable table:v2 legacy", b: "holds:v1 table:v2 legacy rejected", expected: "retry, requiring v1; report read-error of a, and checksum-mismatch of b"},
		{title: "a sole node's rejection is no write", a: "holds:junk1 table:v1 legacy dirty rejected served-alone", b: "holds:v1 table:v1 legacy excluded",
			expected: "overwrite a with v1, saving the bytes; report checksum-mismatch of a"},
		{title: "so a sole node does not reject its own write", a: "holds:junk1 table:v1 legacy dirty", expected: "retry, requiring v1; report no-good-copy of a"},
		{title: "the readable copy then repairs it", hasCollision: true,
			a: "holds:v2 table:v2 legacy", b: "holds:v1 table:v2 legacy rejected", expected: "overwrite b with v2, saving the bytes; report checksum-mismatch of b"},
		{title: "a rejection hides no write that has preceded it", hasCollision: true,
			a: "holds:junk1 table:v2 legacy dirty rejected after-write served-alone", b: "holds:v1 table:v1 legacy excluded", expected: "reject; report no-good-copy of a"},
		{title: "an unlisted write may explain a copy that matches no checksum",
			a: "holds:v1 table:v1 legacy unresolved lost-writes", b: "holds:junk1 table:v1 legacy unresolved lost-writes",
			expected: "overwrite b with v1, saving the bytes; report unverified"},
		{title: "a node that has kept its records refutes that write",
			a: "holds:v1 table:v1 legacy", b: "holds:junk1 table:v1 legacy unresolved lost-writes",
			expected: "overwrite b with v1, saving the bytes; report checksum-mismatch of b"},

		{title: "a sole node's change may be a write", a: "holds:junk1 table:v1 served-alone" + marked, b: "holds:v1 table:v1 legacy excluded",
			expected: "overwrite b with junk1, saving the bytes; report unverified"},
		{title: "a sole node reports that change", a: "holds:junk1 table:v1" + marked, expected: "keep junk1; report unverified"},
		{title: "a change on both nodes is a write", a: "holds:v2 table:v1 served-alone" + marked, b: "holds:v2 table:v2 legacy excluded", expected: "keep v2"},
		{title: "a node that kept its writes refutes the change", a: "holds:junk1 table:v1" + marked, b: "holds:v1 table:v1" + marked,
			expected: "overwrite a with v1, saving the bytes; report unverified"},
		{title: "a node that lost writes does not", a: "holds:v2 table:v1" + marked, b: "holds:v1 table:v1 lost-writes" + marked,
			expected: "overwrite b with v2, saving the bytes; report unverified"},
		{title: "a known write replaces a change", a: "holds:v2 table:v2 legacy dirty served-alone", b: "holds:junk1 table:v1 excluded" + marked,
			expected: "overwrite b with v2, saving the bytes"},
		{title: "a dirty block with the other's last content is no such write", a: "holds:v1 table:v1 legacy dirty served-alone", b: "holds:junk1 table:v1 excluded" + marked,
			expected: "overwrite b with v1, saving the bytes; report unverified"},
		{title: "a listed node repairs a bad sector", a: "holds:unreadable table:v1" + marked, b: "holds:v1 table:v1" + marked,
			expected: "overwrite a with v1; report read-error of a"},
		{title: "an excluded node's copy does not repair it", a: "holds:unreadable table:v1" + marked, b: "holds:v1 table:v1 legacy excluded",
			expected: "retry; report read-error of a"},
		{title: "it does not then either, since the unreadable copy may be a later write", isLastAttempt: true,
			a: "holds:unreadable table:v1" + marked, b: "holds:v1 table:v1 legacy excluded", expected: "retry; report read-error of a"},
		{title: "that write stands once it is readable", a: "holds:v2 table:v1 unconfirmed", b: "holds:v1 table:unknown rejected",
			expected: "overwrite b with v2, saving the bytes; report unverified"},
		{title: "it also stands after its node was excluded", a: "holds:v2 table:v1 unconfirmed excluded", b: "holds:v1 table:unknown v1@0:applied rejected dirty",
			expected: "overwrite b with v2, saving the bytes; report unverified"},
		{title: "unless the other may have written since", a: "holds:v2 table:v1 unconfirmed excluded", b: "holds:v1 table:unknown rejected dirty",
			expected: "reject; report no-good-copy of b"},
		{title: "the rejected copy does not stand beside an empty disk", a: "holds:v0 table:unknown outdated excluded", b: "holds:v1 table:unknown v1@0:applied rejected dirty",
			expected: "reject; report no-good-copy of b"},
		{title: "nor does another version", isLastAttempt: true, a: "holds:unreadable table:v2" + marked, b: "holds:v1 table:v1 legacy excluded",
			expected: "retry; report read-error of a"},
	} {
		t.Run(test.title, func(t *testing.T) {
			nodes := []string{"a " + test.a}
			if test.b != "" {
				nodes = append(nodes, "b "+test.b)
			}
			for primary := range nodes {
				b := Block{IsAlone: len(nodes) == 1, EraStart: testEraStart, IsLastAttempt: test.isLastAttempt}
				var nodeNames [2]string
				for index, line := range nodes {
					b.Sides[index^primary], nodeNames[index^primary] = parseEarlierEvidence(t, line, test.hasCollision), line[:1]
				}
				decision, sum := Decide(&b)
				if sum > legacyOffset && sum < 2*legacyOffset {
					sum -= legacyOffset // No copy has translated it. In a collision it is named v1.
				}
				require.Equal(t, test.expected, formatDecision(decision, sum, nodeNames), "with %s as the primary", nodeNames[Local])
			}
		})
	}
}
