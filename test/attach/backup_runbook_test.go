package attach_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

// readBackupScript takes the script from the manual, with this node's paths in place of the packaged ones.
func (f *fixture) readBackupScript() string {
	script := regexp.MustCompile("(?s)# Usage: back-up-vm.*?```").FindString(pairtest.ReadText("../../docs/runbooks/customers.md"))
	return fmt.Sprintf("umask 022; twindisk() { %q \"$@\" --config %q; }\n", pairtest.GetExecutable(), f.GetPath(nodeA, "node.toml")) +
		strings.NewReplacer("```", "", "/run/twindisk/nbd.sock", f.GetPath(nodeA, "nbd.sock")).Replace(script)
}

// qemu-img convert writes the tables of a qcow2 file when it closes that, and exits with 0 if those writes fail.
func TestBackupScriptFailsWithoutTheFilesTables(t *testing.T) {
	f := startFixture(t)
	f.writePattern(nodeA, 7)
	directory := t.TempDir()
	const eraseTable = `sync() { dd if=/dev/zero of="$1" bs=64K seek=4 count=1 conv=notrunc; }` + "\n"
	output, err := exec.Command("sh", "-c", eraseTable+f.readBackupScript(), "back-up-vm", directory, "vm00").CombinedOutput()
	require.Error(t, err, "%s", output)
	require.Contains(t, string(output), "Content mismatch")
	paths, err := filepath.Glob(directory + "/*.qcow2")
	require.NoError(t, err)
	require.Empty(t, paths)
}

func TestBackupScriptOfTheRunbook(t *testing.T) {
	f := startFixture(t)
	f.writePattern(nodeA, 7)
	directory, script := t.TempDir(), f.readBackupScript()

	f.runTool("sh", "-c", script, "back-up-vm", directory, "vm00")
	paths, err := filepath.Glob(directory + "/*")
	require.NoError(t, err)
	require.Len(t, paths, 1)
	info, err := os.Stat(paths[0])
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
	f.runTool("qemu-img", "compare", "-F", "raw", paths[0], f.formatURI(nodeA, "vm00"))

	require.Contains(t, f.runTool("sh", "-c", script, "back-up-vm", "--space", "3M", t.TempDir(), "vm00"), "3.0 MiB")
	require.Empty(t, f.GetStatus(nodeA).Snapshots)
}
