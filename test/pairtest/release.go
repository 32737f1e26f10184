package pairtest

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/program"
)

// releaseCommits holds the commit of each earlier format.
var releaseCommits = map[int]string{1: "2fc8806", 2: "cb9df79", 3: "009fd02", 4: "e2607a65", 5: "a9d18a25"}

// laterKeys matches the lines of a node.toml that some earlier release refuses.
var laterKeys = regexp.MustCompile(`(?m)^(vm_directory|log_size|degraded_flush|polling|role_return_delay|control_address) .*\n`)

// BuildRelease returns the twindisk program of an earlier format. It builds that once, from the repository's history.
func BuildRelease(t *testing.T, format int) string {
	t.Helper()
	cacheDirectory, err := program.FindCacheDirectory()
	require.NoError(t, err)
	commit, root := releaseCommits[format], filepath.Dir(cacheDirectory)
	directory := filepath.Join(cacheDirectory, "release-"+commit)
	executable := filepath.Join(directory, "twindisk")
	if _, err := os.Stat(executable); err == nil {
		return executable
	}
	if exec.Command("git", "-C", root, "cat-file", "-e", commit).Run() != nil {
		t.Skipf("it needs a clone with commit %s", commit)
	}
	require.NoError(t, os.MkdirAll(directory, 0o755))
	const script = `set -e; [ -e twindisk ] && exit; mkdir -p source; cd source
		git -C "$1" archive "$2" cmd internal go.mod go.sum | tar -x
		go build -buildvcs=false -ldflags=-w -o ../built ./cmd/twindisk; cd ..; rm -r source; mv built twindisk`
	command := exec.Command("flock", "--close", ".", "sh", "-c", script, "sh", root, commit)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "build commit %s: %s", commit, output)
	return executable
}

// InstallOver makes Executable this version beside the previous program, as the package installs them.
func (p *Pair) InstallOver(previous string) {
	p.t.Helper()
	p.Executable = filepath.Join(p.Directory, "usr/bin/twindisk")
	previousPath := filepath.Join(p.Directory, "usr/lib/twindisk/twindisk-previous")
	require.NoError(p.t, os.MkdirAll(filepath.Dir(p.Executable), 0o755))
	require.NoError(p.t, os.MkdirAll(filepath.Dir(previousPath), 0o755))
	require.NoError(p.t, exec.Command("cp", GetExecutable(), p.Executable).Run())
	require.NoError(p.t, os.Symlink(previous, previousPath))
}

// SetSmallLog sets log_size, or removes the keys that earlier releases refuse.
func (p *Pair) SetSmallLog(isSmall bool, nodes ...block.NodeID) {
	p.t.Helper()
	for _, node := range nodes {
		path := p.GetPath(node, "node.toml")
		text := laterKeys.ReplaceAllString(ReadText(path), "")
		if isSmall {
			text = "log_size = '8MiB'\n" + text
		}
		require.NoError(p.t, os.WriteFile(path, []byte(text), 0o600))
	}
}

// StartPrevious starts nodes whose directories this version must refuse, so that it runs the previous program.
func (p *Pair) StartPrevious(nodes ...block.NodeID) {
	p.t.Helper()
	p.SetSmallLog(false, nodes...)
	p.StartNodes(nodes...)
	p.SetSmallLog(true, nodes...)
	for _, node := range nodes {
		require.False(p.t, p.IsConverted(node))
		require.Contains(p.t, ReadText(p.GetPath(node, "node.log")), "running the previous release")
	}
}

// IsConverted reports whether node's data directory has a format that needs no conversion.
func (p *Pair) IsConverted(node block.NodeID) bool {
	paths, err := filepath.Glob(p.GetPath(node, "metadata/volumes/*.state"))
	require.NoError(p.t, err)
	return len(paths) == 0
}
