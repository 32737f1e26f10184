package mutant

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	subjectPackage = "./test/mutant/testdata/sum"
	subjectFile    = "test/mutant/testdata/sum/main.go"
)

var subtract = Edit{File: subjectFile, Old: "left + right", New: "left - right"}

func TestBuildAppliesEditsInOrder(t *testing.T) {
	for expected, edits := range map[string][]Edit{
		"8":  nil,
		"2":  {subtract},
		"-1": {subtract, {File: subjectFile, Old: "- right", New: "- 2*right"}},
	} {
		output, err := exec.Command(Build(t, subjectPackage, edits...)).Output()
		require.NoError(t, err)
		require.Equal(t, expected, string(output))
	}
}

func TestRequireTestFailsReturnsTheFailure(t *testing.T) {
	require.Contains(t, RequireTestFails(t, subjectPackage, "TestAdd", subtract), "add(5, 3) = 2")
}

func TestOldTextMustOccurOnce(t *testing.T) {
	for old, expected := range map[string]string{"absent": "0 times", "left": "2 times"} {
		_, err := WriteOverlay(findModuleRoot(t), t.TempDir(), Edit{File: subjectFile, Old: old})
		require.ErrorContains(t, err, expected)
	}
}
