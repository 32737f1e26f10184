package recovery

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/writelog"
)

var (
	// contentNames is indexed by checksum.
	contentNames = []string{"v0", "v1", "v2", "junk1", "junk2"}
	actionNames  = []string{Keep: "keep", Overwrite: "overwrite", Reject: "reject", Refer: "refer", Retry: "retry"}
	outcomes     = map[string]Outcome{"applied": Applied, "unacknowledged": Unacknowledged, "uncertain": Uncertain}
	setKinds     = map[string]blockset.Kinds{
		"dirty": blockset.Dirty, "unresolved": blockset.Unresolved, "accepted": blockset.Accepted, "rejected": blockset.Rejected, "lost-sum": blockset.LostSum,
		"assumed":  blockset.Accepted | blockset.Assumed,
		"outdated": blockset.Outdated | blockset.Unresolved, "restored": blockset.Restored | blockset.Unresolved,
	}
)

const testEraStart = 100

func parseSum(t *testing.T, name string) checksum.Sum {
	if name == "unknown" {
		return checksum.Unknown
	}
	require.Contains(t, contentNames, name)
	return checksum.Sum(slices.Index(contentNames, name))
}

func parseNumber(t *testing.T, text string) int {
	number, err := strconv.Atoi(text)
	require.NoError(t, err)
	return number
}

func parseEvidence(t *testing.T, line string) (e Evidence) {
	e.IsListed = true
	for _, word := range strings.Fields(line)[1:] {
		switch key, value, _ := strings.Cut(word, ":"); {
		case word == "holds:unreadable":
			e.IsUnreadable = true
		case word == "table:unreadable":
			e.Stored, e.HasUnreadableSum, e.Sets = checksum.Unknown, true, e.Sets|blockset.LostSum
		case key == "holds":
			e.Actual = parseSum(t, value)
			e.Digest[0] = byte(e.Actual)
		case key == "collides":
			e.Digest[1]++
		case key == "table":
			e.Stored = parseSum(t, value)
		case key == "excluded":
			e.IsListed = false
		case key == "uninitialized":
			e.Stored, e.IsUninitialized = checksum.Unknown, true
		case key == "served-alone":
			e.HasServedAlone = true
		case key == "diverged":
			e.IsDiverged = true
		case key == "lists-all-writes":
			e.ListsAllWrites = true
		case key == "may-have-unlisted":
		case key == "lost-writes":
			e.HasLostWrites = true
		case key == "mismatches":
			e.MismatchCount = parseNumber(t, value)
		case key == "first-era":
			e.FirstEraStart = writelog.Position(parseNumber(t, value))
		case key == "checkpoint":
			e.Checkpoint = writelog.Position(parseNumber(t, value))
		case setKinds[key] != 0:
			e.Sets |= setKinds[key]
		default:
			require.Contains(t, outcomes, value, "unknown word %q", word)
			name, position, hasPosition := strings.Cut(key, "@")
			if !hasPosition {
				position = name[1:]
			}
			e.Versions = append(e.Versions, Version{Position: writelog.Position(parseNumber(t, position)), Sum: parseSum(t, name), Outcome: outcomes[value]})
		}
	}
	return e
}

// formatDecision returns the last line of a case. nodeNames is indexed by Side.
func formatDecision(decision Decision, sum checksum.Sum, nodeNames [2]string) string {
	text, opposite := actionNames[decision.Action], nodeNames[decision.Source.GetOpposite()]
	switch {
	case sum == checksum.Unknown:
	case decision.Action == Keep:
		text += " " + contentNames[sum]
	case decision.Action == Overwrite:
		text += " " + opposite + " with " + contentNames[sum]
	default:
		text += ", requiring " + contentNames[sum]
	}
	if decision.Action == Overwrite && decision.KeepsOverwritten {
		text += ", saving the bytes"
	}
	if decision.Cause != "" {
		text += "; report " + string(decision.Cause)
		if decision.IsDamaged[Local] != decision.IsDamaged[Peer] {
			text += " of " + nodeNames[slices.Index(decision.IsDamaged[:], true)]
		}
	}
	if decision.HasMismatch {
		text += ", and checksum-mismatch of " + nodeNames[slices.Index(decision.IsDamaged[:], false)]
	}
	return text
}

func TestDecide(t *testing.T) { checkDecisions(t, "testdata/decisions.txt") }

func TestDecideOnRareEvidence(t *testing.T) { checkDecisions(t, "testdata/rare_decisions.txt") }

func TestDecideOnRepeatedContent(t *testing.T) { checkDecisions(t, "testdata/repeated_content.txt") }

func TestDecideOnAcceptedBlocks(t *testing.T) { checkDecisions(t, "testdata/accepted_blocks.txt") }

func TestDecideOnUnreadableWrites(t *testing.T) { checkDecisions(t, "testdata/unreadable_writes.txt") }

func checkDecisions(t *testing.T, path string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for paragraph := range strings.SplitSeq(strings.TrimSpace(string(content)), "\n\n") {
		if strings.HasPrefix(paragraph, "#") {
			continue
		}
		lines := strings.Split(paragraph, "\n")
		title, nodes, expected := lines[0], lines[1:len(lines)-1], lines[len(lines)-1]
		t.Run(title, func(t *testing.T) {
			// A case in which the primary matters is checked only with a as the primary.
			primaryCount := len(nodes)
			if strings.Contains(title, "primary's") {
				primaryCount = 1
			}
			for primary := range primaryCount {
				b := Block{IsAlone: len(nodes) == 1, EraStart: testEraStart, IsAboveGuestSize: strings.Contains(title, "above the guest size")}
				var nodeNames [2]string
				for index, line := range nodes {
					b.Sides[index^primary], nodeNames[index^primary] = parseEvidence(t, line), line[:1]
				}
				decision, sum := Decide(&b)
				require.Equal(t, expected, formatDecision(decision, sum, nodeNames), "with %s as the primary", nodeNames[Local])
				if strings.Contains(paragraph, "may-have-unlisted") || strings.Contains(paragraph, "lists-all-writes") {
					continue
				}
				for index, line := range nodes {
					b.Sides[index^primary] = parseEvidence(t, line+" lists-all-writes")
				}
				decision, sum = Decide(&b)
				require.Equal(t, expected, formatDecision(decision, sum, nodeNames), "with %s as the primary, and every write listed", nodeNames[Local])
			}
		})
	}
}
