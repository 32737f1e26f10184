package attach_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

// The script is taken from the manual, with this node's paths in place of the packaged ones.
func TestBackupScriptOfTheRunbook(t *testing.T) {
	f := startFixture(t)
	f.writePattern(nodeA, 7)
	directory := t.TempDir()
	script := regexp.MustCompile("(?s)# Usage: back-up-vm.*?```").FindString(pairtest.ReadText("../../docs/runbooks.md"))
	script = fmt.Sprintf("umask 022; twindisk() { %q \"$@\" --config %q; }\n", pairtest.GetExecutable(), f.GetPath(nodeA, "node.toml")) +
		strings.NewReplacer("```", "", "/run/twindisk/nbd.sock", f.GetPath(nodeA, "nbd.sock")).Replace(script)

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
