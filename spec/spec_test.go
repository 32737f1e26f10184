// Package spec_test checks the Spin model: it holds with every rule, and fails without any one.
package spec_test

import (
	"embed"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

//go:embed *.pml
var modelFiles embed.FS

// property is an assertion of properties.pml, and the definition that selects it.
type property struct{ name, definition string }

var (
	oneWriter          = property{"one_writer", "PROPERTY=1"}
	acknowledgedWrites = property{"acknowledged_writes_survive", "PROPERTY=2"}
	flushedWrites      = property{"flushed_writes_are_durable", "PROPERTY=3"}
	identicalCopies    = property{"copies_are_identical", "PROPERTY=4"}
	currentReads       = property{"reads_are_current", "PROPERTY=5"}
)

// configurations maps the definitions of each passing configuration to its
// switches, and each switch to the property that it violates.
var configurations = map[string]map[string]property{
	"WRITE_COUNT=2": nil,
	"WRITE_COUNT=1": {
		"NO_COMPARE_AND_SWAP":       oneWriter,
		"NO_DURABLE_REJOIN":         oneWriter,
		"NO_HIGHER_TERM_TO_RESOLVE": acknowledgedWrites,
		"NO_WAIT_FOR_EXCLUSION":     acknowledgedWrites,
		"NO_TERM_COMPARISON":        acknowledgedWrites,
		"NO_COMPLETENESS":           acknowledgedWrites,
		"NO_SEAL_SYNC":              acknowledgedWrites,
		"NO_SEAL_CLEARING":          acknowledgedWrites,
		"NO_DEGRADED_SYNC":          acknowledgedWrites,
		"NO_BOOT_ID":                acknowledgedWrites,
		"NO_SOURCE_SYNC":            acknowledgedWrites,
		"NO_INCONSISTENT_MARK":      acknowledgedWrites,
		"NO_SYNC_DURING_RESYNC":     acknowledgedWrites,
		"NO_COPY_ORDERING":          identicalCopies,
		"NO_WAIT_FOR_RECEIVED":      identicalCopies,
		"NO_REPLAY_CHECK":           identicalCopies,
	},
	"WRITE_COUNT=1 FLUSHES": {"NO_SECONDARY_FLUSH": flushedWrites},
	"WRITE_COUNT=1 LEASES": {
		"NO_READ_LEASE":               currentReads,
		"NO_LEASE_WAIT":               currentReads,
		"NO_LEASE_WAIT_AFTER_RESTART": currentReads,
	},
	"WRITE_COUNT=1 OLD_DISK EARLY_BACKUP": {
		"NO_PEER_CHECKPOINT":         acknowledgedWrites,
		"NO_WITNESS_CHECKPOINT":      acknowledgedWrites,
		"NO_LEARN_BEFORE_DROP":       acknowledgedWrites,
		"NO_TERM_INCREMENT":          acknowledgedWrites,
		"NO_DISK_UUID":               acknowledgedWrites,
		"NO_FULL_COMPARISON":         identicalCopies,
		"NO_CHECKPOINT_AFTER_RESYNC": identicalCopies,
		"ENTER_SOLE_COPY_WINDOW":     acknowledgedWrites,
		"ENTER_SEAL_WINDOW":          acknowledgedWrites,
		"ENTER_DOUBLE_FAULT_WINDOW":  acknowledgedWrites,
	},
}

func runCommand(t *testing.T, directory, program string, arguments ...string) string {
	command := exec.CommandContext(t.Context(), program, arguments...) //nolint:gosec // The arguments are constants of this file.
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NotErrorIs(t, err, exec.ErrNotFound, "%s is missing: run `make test`", program)
	require.NoError(t, err, "%s", output)
	return string(output)
}

// runVerifier searches the model under the space-separated definitions, and returns the report.
func runVerifier(t *testing.T, definitions string) string {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, modelFiles))
	arguments := []string{"-o7"}
	for definition := range strings.FieldsSeq(definitions) {
		arguments = append(arguments, "-D"+definition)
	}
	runCommand(t, directory, "spin", append(arguments, "-a", "membership.pml")...)
	runCommand(t, directory, "gcc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c")
	return runCommand(t, directory, "./pan", "-m100000", "-w23", "-n")
}

func TestModel(t *testing.T) {
	for definitions, switches := range configurations {
		t.Run(definitions, func(t *testing.T) {
			t.Parallel()
			report := runVerifier(t, definitions)
			require.Contains(t, report, "errors: 0")
			require.NotContains(t, report, "Search not completed")
			require.NotContains(t, report, "search depth too small")
		})
		for name, expected := range switches {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				report := runVerifier(t, definitions+" "+name+" "+expected.definition)
				require.Contains(t, report, "assertion violated "+expected.name)
			})
		}
	}
}
