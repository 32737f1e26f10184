// Package spec_test checks the Spin models: each holds with every rule, and fails without any one.
package spec_test

import (
	"embed"
	"flag"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

//go:embed */*.pml
var modelFiles embed.FS

var checksLargeBounds = flag.Bool("large", false, "also search the configurations that take minutes")

// property is an assertion of a model, and the definition that selects it.
type property struct{ name, definition string }

// counterexample is the configuration in which a switch violates a property.
type counterexample struct {
	definitions string
	property    property
}

// model describes the checks of one directory. Definitions are separated by spaces.
type model struct {
	directory                           string
	configurations, largeConfigurations []string
	// switches maps each NO_ and STRICT_ definition to its counterexample.
	switches, largeSwitches map[string]counterexample
}

func runCommand(t *testing.T, directory, program string, arguments ...string) string {
	command := exec.CommandContext(t.Context(), program, arguments...) //nolint:gosec // The arguments are constants of this package.
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NotErrorIs(t, err, exec.ErrNotFound, "%s is missing: run `make test`", program)
	require.NoError(t, err, "%s", output)
	return string(output)
}

// runVerifier searches the model under definitions, and returns the report. compiler is the command of a C compiler.
func (m *model) runVerifier(t *testing.T, definitions, compiler string) string {
	files, err := fs.Sub(modelFiles, m.directory)
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, files))
	var arguments []string
	for definition := range strings.FieldsSeq(definitions) {
		arguments = append(arguments, "-D"+definition)
	}
	runCommand(t, directory, "spin", append(arguments, "-a", "model.pml")...)
	options := []string{"-O2", "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"}
	runCommand(t, directory, compiler, options...)
	return runCommand(t, directory, "./pan", "-m300000", "-w21", "-n")
}

// listSwitches returns the switches that the model's source tests.
func (m *model) listSwitches(t *testing.T) (names []string) {
	pattern := regexp.MustCompile(`(?:#ifn?def |defined\()((?:NO|STRICT)_\w+)`)
	paths, err := fs.Glob(modelFiles, m.directory+"/*.pml")
	require.NoError(t, err)
	for _, path := range paths {
		source, err := modelFiles.ReadFile(path)
		require.NoError(t, err)
		for _, match := range pattern.FindAllStringSubmatch(string(source), -1) {
			names = append(names, match[1])
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (m *model) check(t *testing.T) {
	switches := maps.Clone(m.switches)
	maps.Copy(switches, m.largeSwitches)
	require.Equal(t, m.listSwitches(t), slices.Sorted(maps.Keys(switches)), "each switch needs a counterexample")
	// Except with large bounds, gcc takes longer to compile a verifier than it saves. tcc ignores -O2.
	configurations, compiler := m.configurations, "tcc"
	if *checksLargeBounds {
		configurations, compiler = slices.Concat(configurations, m.largeConfigurations), "gcc"
	} else {
		switches = m.switches
	}
	for _, definitions := range configurations {
		t.Run(definitions, func(t *testing.T) {
			t.Parallel()
			report := m.runVerifier(t, definitions, compiler)
			require.Contains(t, report, "errors: 0")
			require.NotContains(t, report, "Search not completed")
			require.NotContains(t, report, "search depth too small")
			t.Log(regexp.MustCompile(`\S+ states, stored`).FindString(report))
		})
	}
	for name, expected := range switches {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := m.runVerifier(t, name+" "+expected.definitions+" "+expected.property.definition, compiler)
			require.Contains(t, report, "assertion violated "+expected.property.name)
		})
	}
}
