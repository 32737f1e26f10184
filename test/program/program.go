// Package program builds this module's programs for tests.
package program

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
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
	// Race builds with the race detector, which needs a C compiler.
	Race = "race"
)

// FindCacheDirectory returns the repository's .cache, which keeps files between runs of the tests.
func FindCacheDirectory() (string, error) {
	modulePath, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	return filepath.Join(filepath.Dir(strings.TrimSpace(string(modulePath))), ".cache"), nil
}

// Compile builds the programs of cmd/ with tags, and copies them into outputDirectory.
// All test packages build in one directory, since go build does not link a program that is up to date.
func Compile(outputDirectory string, tags ...string) error {
	cacheDirectory, err := FindCacheDirectory()
	if err != nil {
		return err
	}
	tagsFlag := "-tags=" + strings.Join(tags, ",")
	buildDirectory := filepath.Join(cacheDirectory, "test-programs"+tagsFlag)
	if err := os.MkdirAll(buildDirectory, 0o755); err != nil {
		return err
	}
	// Without DWARF data, linking takes about half as long.
	const script = `go build -buildvcs=false -ldflags=-w "$1" -o . twindisk/cmd/... && cp ./* "$2"`
	command := exec.Command("flock", "--close", ".", "sh", "-c", script, "sh", tagsFlag, outputDirectory)
	command.Dir = buildDirectory
	if slices.Contains(tags, Race) {
		command.Env = append(os.Environ(), "CGO_ENABLED=1", "GOFLAGS=-race "+os.Getenv("GOFLAGS"))
	}
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("build the programs with %s: %w\n%s", tagsFlag, err, output)
	}
	return nil
}

// Build returns the path of the program in cmd/name, which is removed when the test ends.
func Build(t testing.TB, name string, tags ...string) string {
	t.Helper()
	outputDirectory := t.TempDir()
	require.NoError(t, Compile(outputDirectory, tags...))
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
