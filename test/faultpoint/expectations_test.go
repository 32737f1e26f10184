package faultpoint

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// expectation is one line of testdata.
type expectation struct {
	faultName string
	// directory is relative to the repository's root.
	directory, testName string
	// isDaemonFault means that the test activates the fault itself, in a daemon that it builds.
	isDaemonFault bool
}

// parseExpectations ignores empty lines and everything after a "#".
func parseExpectations(text string) (expectations []expectation, err error) {
	for line := range strings.Lines(text) {
		content, _, _ := strings.Cut(line, "#")
		switch fields := strings.Fields(content); {
		case len(fields) == 0:
		case len(fields) == 3 || len(fields) == 4 && fields[3] == "daemon":
			expectations = append(expectations, expectation{fields[0], path.Clean(fields[1]), fields[2], len(fields) == 4})
		default:
			return nil, fmt.Errorf("line %q does not have the form NAME DIRECTORY TEST [daemon]", line)
		}
	}
	return expectations, nil
}

func loadExpectations(t *testing.T) (expectations []expectation) {
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		parsed, err := parseExpectations(string(text))
		require.NoError(t, err, path)
		expectations = append(expectations, parsed...)
	}
	return expectations
}

func TestParseExpectations(t *testing.T) {
	parsed, err := parseExpectations("# A comment.\n\none ./internal/x TestOne # Why.\ntwo test/y TestTwo/case daemon\n")
	require.NoError(t, err)
	require.Equal(t, []expectation{{"one", "internal/x", "TestOne", false}, {"two", "test/y", "TestTwo/case", true}}, parsed)
	for _, line := range []string{"one TestOne", "one internal/x TestOne skip"} {
		_, err = parseExpectations(line)
		require.Error(t, err, line)
	}
}
