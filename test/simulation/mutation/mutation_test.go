// Package mutation plants faults in the product, and requires a test of the
// simulator, of membership or of pair to fail for each.
package mutation

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/mutant"
)

const (
	simulationPackage = "./test/simulation"
	// guardPlaceholder stands, in an edit's new text, for the condition that its fault is selected.
	guardPlaceholder = "MUTATED"
	faultVariable    = "TWINDISK_PLANTED_FAULT"
)

var unitTestPackages = []string{"./internal/membership", "./internal/pair"}

// fault is one planted fault, and the test that must fail with it.
type fault struct {
	name string
	// test is a test of the simulator, or a unit test with its package's name as a prefix, such as "pair.TestName".
	test string
	// file is relative to internal/.
	file string
	// old occurs once in file, after the edits of the earlier faults.
	old, new string
}

// guardEdits returns the edits of one build that holds every fault, each behind faultVariable.
func guardEdits() (edits []mutant.Edit) {
	hasImport := map[string]bool{}
	for _, f := range faults {
		file := "internal/" + f.file
		if !hasImport[file] {
			hasImport[file] = true
			edits = append(edits, mutant.Edit{File: file, Old: "\nimport ", New: "\nimport mutationOS \"os\"\nimport "})
		}
		guard := fmt.Sprintf("(mutationOS.Getenv(%q) == %q)", faultVariable, f.name)
		edits = append(edits, mutant.Edit{File: file, Old: f.old, New: strings.ReplaceAll(f.new, guardPlaceholder, guard)})
	}
	return edits
}

func TestPlantedFaultsAreCaught(t *testing.T) {
	executables := map[string]string{}
	for _, packagePath := range append([]string{simulationPackage}, unitTestPackages...) {
		executables[packagePath] = mutant.BuildTest(t, packagePath, guardEdits()...)
	}
	runTests := func(t *testing.T, packagePath, faultName string, arguments ...string) (string, error) {
		command := exec.CommandContext(t.Context(), executables[packagePath], append(arguments, "-test.failfast", "-test.timeout=5m")...)
		command.Env = append(os.Environ(), faultVariable+"="+faultName)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	t.Run("none", func(t *testing.T) {
		output, err := runTests(t, simulationPackage, "", "-seeds=2")
		require.NoError(t, err, output)
		for _, packagePath := range unitTestPackages {
			output, err = runTests(t, packagePath, "")
			require.NoError(t, err, output)
		}
	})
	for _, f := range faults {
		t.Run(f.name, func(t *testing.T) {
			packagePath, test := simulationPackage, f.test
			if packageName, unitTest, found := strings.Cut(f.test, "."); found {
				packagePath, test = "./internal/"+packageName, unitTest
			}
			output, err := runTests(t, packagePath, f.name, "-test.run=^"+test+"$")
			require.Error(t, err, "%s passes with the fault:\n%s", f.test, output)
			require.Contains(t, output, "--- FAIL: "+test)
			t.Logf("%.300s", output)
		})
	}
}
