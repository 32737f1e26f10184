// Package knownbugs_test holds the expected failures: one script for each open bug, which shows it on the real programs.
//
// A test passes only if its script reports the violation that belongs to the bug. It fails if the bug
// no longer shows, and after a set-up error. A fix deletes the script, its row in testdata/bugs.txt and its known issue.
package knownbugs_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
	"twindisk/test/program"
)

const (
	// maxAttemptCount allows for scripts whose trigger is a race, which a busy machine can miss.
	maxAttemptCount = 5
	scriptTimeout   = 8 * time.Minute
	// cleanupTimeout is how long a script has to end its processes after SIGTERM.
	cleanupTimeout    = 30 * time.Second
	violationExitCode = 1
)

var (
	errUnexpectedPass = errors.New("the expected failure has passed: if the bug is fixed, delete its script and its known issue")
	errOtherFailure   = errors.New("the script has failed for another reason than its bug")
)

// TestMain runs 12 scripts at once on any machine: they mostly wait for timeouts, but more would disturb each other's timing.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", "12"); err != nil {
		panic(err)
	}
	pairtest.RunTests(m)
}

// expectedFailure is a row of testdata/bugs.txt.
type expectedFailure struct {
	// command is a file in scripts/, whose name starts with the bug's ID, and its arguments.
	command []string
	// violation matches the line in which the script reports the bug.
	violation *regexp.Regexp
}

func (f expectedFailure) getID() string {
	id, _, _ := strings.Cut(f.command[0], "-")
	return id
}

func listExpectedFailures(t *testing.T) (failures []expectedFailure) {
	content, err := os.ReadFile("testdata/bugs.txt")
	require.NoError(t, err)
	for line := range strings.Lines(string(content)) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		command, pattern, hasPattern := strings.Cut(strings.TrimSpace(line), " | ")
		require.True(t, hasPattern, "the row %q has no pattern", line)
		failures = append(failures, expectedFailure{strings.Fields(command), regexp.MustCompile(`VIOLATION: .*` + pattern)})
	}
	return failures
}

// checkResult returns nil if a script's exit code and output show the bug.
func (f expectedFailure) checkResult(exitCode int, output []byte) error {
	switch {
	case exitCode == 0:
		return errUnexpectedPass
	case exitCode != violationExitCode || !f.violation.Match(output):
		return fmt.Errorf("%w: exit code %d, expected a match of %q", errOtherFailure, exitCode, f.violation)
	}
	return nil
}

func (f expectedFailure) runScript(t *testing.T) (exitCode int, output []byte) {
	cacheDirectory, err := program.FindCacheDirectory()
	require.NoError(t, err)
	scriptDirectory, err := filepath.Abs("scripts")
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, filepath.Join(scriptDirectory, f.command[0]), f.command[1:]...)
	command.Dir = filepath.Dir(cacheDirectory)
	command.Env = append(os.Environ(), "TWINDISK_BIN="+filepath.Dir(pairtest.GetExecutable()),
		"TWINDISK_HOOKS=packaging/hooks", "TWINDISK_KERNEL_DIRECTORY=.cache/test-kernel",
		"PYTHONPATH="+filepath.Join(scriptDirectory, "lib"), "PYTHONDONTWRITEBYTECODE=1")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGTERM) }, cleanupTimeout
	output, err = command.CombinedOutput()
	require.NotNil(t, command.ProcessState, "start %s: %v", f.command[0], err)
	return command.ProcessState.ExitCode(), output
}

func TestExpectedFailures(t *testing.T) {
	for _, failure := range listExpectedFailures(t) {
		t.Run(strings.Join(failure.command, " "), func(t *testing.T) {
			t.Parallel()
			for attempt := 1; attempt <= maxAttemptCount; attempt++ {
				exitCode, output := failure.runScript(t)
				err := failure.checkResult(exitCode, output)
				if err == nil {
					t.Logf("expected failure in attempt %d: %s", attempt, failure.violation.Find(output))
					return
				}
				t.Logf("attempt %d: %v\n%s", attempt, err, output)
			}
			t.Errorf("bug %s has not shown in %d attempts", failure.getID(), maxAttemptCount)
		})
	}
}

func TestOnlyTheViolationOfTheBugCounts(t *testing.T) {
	failure := expectedFailure{violation: regexp.MustCompile("VIOLATION: lost")}
	require.NoError(t, failure.checkResult(1, []byte("VIOLATION: lost")))
	require.ErrorIs(t, failure.checkResult(0, nil), errUnexpectedPass)
	require.ErrorIs(t, failure.checkResult(1, []byte("VIOLATION: other")), errOtherFailure)
	require.ErrorIs(t, failure.checkResult(1, []byte("Traceback")), errOtherFailure)
	require.ErrorIs(t, failure.checkResult(2, []byte("VIOLATION: lost")), errOtherFailure)
}
