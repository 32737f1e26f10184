// Package program builds this module's programs for tests.
package program

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// The build tags of the twindisk program.
const (
	// FaultPoints enables package faultpoint.
	FaultPoints = "faultpoints"
	// PowerLoss puts the simulated disk of package powerloss below a node's files.
	PowerLoss = "powerloss"
)

// Compile builds the main packages that match pattern, such as "twindisk/cmd/...", into outputDirectory.
func Compile(outputDirectory, pattern string, tags ...string) error {
	// Without DWARF data, linking takes about half as long.
	command := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-w", "-tags="+strings.Join(tags, ","), "-o", outputDirectory, pattern)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("build %s: %w\n%s", pattern, err, output)
	}
	return nil
}

// Build returns the path of the program in cmd/name, which is removed when the test ends.
func Build(t testing.TB, name string, tags ...string) string {
	t.Helper()
	outputDirectory := t.TempDir()
	require.NoError(t, Compile(outputDirectory, "twindisk/cmd/"+name, tags...))
	return filepath.Join(outputDirectory, name)
}

// ActivateFaultPoint returns the path of a script that runs executable with the fault point faultName.
// executable must be built with the tag FaultPoints.
func ActivateFaultPoint(t testing.TB, executable, faultName string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), filepath.Base(executable))
	// A child that is forked while the script is open for writing would make its execution fail with ETXTBSY.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "#!/bin/sh\nTWINDISK_FAULT_POINT='%s' exec '%s' \"$@\"\n", faultName, executable), 0o700))
	return path
}
