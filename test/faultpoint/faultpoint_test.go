package faultpoint

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFaultPointsAreCaught(t *testing.T) {
	outputDirectory := t.TempDir()
	builds := map[string]func() ([]byte, error){}
	for _, e := range loadExpectations(t) {
		if e.isDaemonFault {
			continue
		}
		directory := filepath.Join(repositoryRoot, e.directory)
		executable := filepath.Join(outputDirectory, strings.ReplaceAll(e.directory, "/", "-")+".test")
		if builds[directory] == nil {
			// Without symbols, linking takes about half as long.
			command := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-tags=faultpoints", "-ldflags=-s -w", "-o", executable)
			command.Dir = directory
			builds[directory] = sync.OnceValues(command.CombinedOutput)
		}
		build := builds[directory]
		t.Run(e.faultName, func(t *testing.T) {
			t.Parallel()
			output, err := build()
			require.NoError(t, err, "build the tests of %s:\n%s", e.directory, output)

			pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(e.testName), "/", "$/^") + "$"
			command := exec.CommandContext(t.Context(), executable, "-test.run="+pattern, "-test.failfast", "-test.timeout=20m")
			command.Dir, command.Env = directory, append(os.Environ(), "TWINDISK_FAULT_POINT="+e.faultName)
			output, err = command.CombinedOutput()
			require.Error(t, err, "%s of %s passes with the fault:\n%s", e.testName, e.directory, output)
			// A timeout, a crash of the test binary or a failure in TestMain has no such line.
			require.Contains(t, string(output), "--- FAIL: "+e.testName+" ")
			t.Logf("%.300s", output)
		})
	}
}
