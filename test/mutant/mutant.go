// Package mutant builds this module with planted faults, to prove that a test
// can fail. Edits go into a `go build -overlay`, so the work tree never changes.
package mutant

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Edit replaces Old, which must occur exactly once in File, with New.
type Edit struct {
	// File is relative to the module's root.
	File     string
	Old, New string
}

// Build builds the main package at packagePath, such as "./cmd/twindisk", with
// edits applied in order, and returns the executable's path. With no edits it
// builds the unchanged program. The executable is removed when the test ends.
func Build(t testing.TB, packagePath string, edits ...Edit) string {
	t.Helper()
	return compile(t, []string{"build"}, packagePath, edits)
}

// BuildTest is like Build, for the test binary of packagePath.
func BuildTest(t testing.TB, packagePath string, edits ...Edit) string {
	t.Helper()
	return compile(t, []string{"test", "-c", "-vet=off"}, packagePath, edits)
}

// RequireTestFails runs the tests of packagePath that match runPattern with edits
// applied, requires one to fail or panic, and returns their output. A build
// error or a timeout does not count as a failure of those tests.
func RequireTestFails(t testing.TB, packagePath, runPattern string, edits ...Edit) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), BuildTest(t, packagePath, edits...), "-test.run", runPattern, "-test.failfast", "-test.timeout=5m")
	command.Dir = filepath.Join(findModuleRoot(t), packagePath)
	output, err := command.CombinedOutput()
	require.ErrorAs(t, err, new(*exec.ExitError), "tests %q of %s passed with edits %+v:\n%s", runPattern, packagePath, edits, output)
	require.NotContains(t, string(output), "panic: test timed out")
	return string(output)
}

// WriteOverlay writes the edited files into directory, and returns the path of
// the file for `go build -overlay`. It serves programs that have no testing.TB.
func WriteOverlay(moduleRoot, directory string, edits ...Edit) (string, error) {
	replacements := map[string]string{}
	for index, edit := range edits {
		original := filepath.Join(moduleRoot, edit.File)
		source, isEdited := replacements[original]
		if !isEdited {
			source = original
		}
		content, err := os.ReadFile(source)
		if err != nil {
			return "", err
		}
		if count := bytes.Count(content, []byte(edit.Old)); count != 1 {
			return "", fmt.Errorf("%s contains %q %d times, expected once", edit.File, edit.Old, count)
		}
		replacements[original] = filepath.Join(directory, strconv.Itoa(index)+".go")
		if err := os.WriteFile(replacements[original], bytes.Replace(content, []byte(edit.Old), []byte(edit.New), 1), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}

func compile(t testing.TB, arguments []string, packagePath string, edits []Edit) string {
	t.Helper()
	root, directory := findModuleRoot(t), t.TempDir()
	overlayPath, err := WriteOverlay(root, directory, edits...)
	require.NoError(t, err)
	executable := filepath.Join(directory, filepath.Base(packagePath))
	command := exec.Command("go", append(arguments, "-buildvcs=false", "-overlay", overlayPath, "-o", executable, packagePath)...)
	command.Dir = root
	output, err := command.CombinedOutput()
	require.NoError(t, err, "building %s:\n%s", packagePath, output)
	return executable
}

func findModuleRoot(t testing.TB) string {
	t.Helper()
	output, err := exec.Command("go", "env", "GOMOD").Output()
	require.NoError(t, err)
	return filepath.Dir(strings.TrimSpace(string(output)))
}
