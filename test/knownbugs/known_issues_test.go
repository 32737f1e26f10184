package knownbugs_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// knownIssuePattern matches a known issue's link in README.md, with its ID and its file in the journal.
var knownIssuePattern = regexp.MustCompile(`\[([A-Z]\d+)\]\((journal/[^)]+)\)`)

// simulatedFailurePattern matches an expected failure of the simulator, with its bug's ID.
var simulatedFailurePattern = regexp.MustCompile(`(?m)^func TestExpectedFailure([A-Z]\d+)\(`)

func listKnownIssues(t *testing.T, section string) (ids []string) {
	for _, match := range knownIssuePattern.FindAllStringSubmatch(section, -1) {
		require.FileExists(t, filepath.Join("../..", match[2]))
		ids = append(ids, match[1])
	}
	return ids
}

func TestKnownIssuesMatchTheExpectedFailures(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	tested, untested, hasHeading := strings.Cut(string(readme), "\n### Without a test\n")
	require.True(t, hasHeading)
	listKnownIssues(t, untested)
	var ids, scripts []string
	for _, failure := range listExpectedFailures(t) {
		ids, scripts = append(ids, failure.getID()), append(scripts, filepath.Join("scripts", failure.command[0]))
	}
	source, err := os.ReadFile("../simulation/expected_failures_test.go")
	require.NoError(t, err)
	for _, match := range simulatedFailurePattern.FindAllStringSubmatch(string(source), -1) {
		ids = append(ids, match[1])
	}
	require.ElementsMatch(t, slices.Compact(slices.Sorted(slices.Values(ids))), listKnownIssues(t, tested))
	files, err := filepath.Glob("scripts/*.py")
	require.NoError(t, err)
	require.ElementsMatch(t, slices.Compact(slices.Sorted(slices.Values(scripts))), files)
}
