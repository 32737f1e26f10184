package backup

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
)

var unlimited = Pace{StartStep: func(string) func(admin.Progress) { return func(admin.Progress) {} }}

// fixture is a directory whose backups the test writes without a node.
type fixture struct {
	*Directory
	t           *testing.T
	chains      map[string][]File
	backupCount int
}

func newFixture(t *testing.T) *fixture {
	directory, err := Open(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { directory.Close() })
	return &fixture{Directory: directory, t: t, chains: map[string][]File{}}
}

func formatTime(number int) string { return fmt.Sprintf("20270101T%02d%02d00Z", number/60, number%60) }

func (f *fixture) getPath(name string) string { return filepath.Join(f.path, name) }

// addFile appends an image with clusters to the chain of the volume called name.
func (f *fixture) addFile(name string, diskSize int64, clusters map[int64][]byte) Volume {
	chain := append(slices.Clone(f.chains[name]), File{Time: formatTime(f.backupCount), DiskSize: diskSize})
	volume := Volume{Name: name, Chain: chain}
	target := volume.listImages()[0]
	require.NoError(f.t, os.MkdirAll(f.getPath(name), 0o700))
	file, err := os.Create(f.getPath(target.path))
	require.NoError(f.t, err)
	defer file.Close()
	require.NoError(f.t, writeImage(file, target.imageHeader, func(write clusterWriter) error {
		for _, index := range slices.Sorted(maps.Keys(clusters)) {
			require.NoError(f.t, write(index, clusters[index]))
		}
		return nil
	}))
	target.FileSize, err = file.Seek(0, io.SeekEnd)
	require.NoError(f.t, err)
	visited := map[int64][]byte{}
	meter := unlimited.startMeter(f.t.Context(), "", 0)
	target.Digest, err = scanFile(file, target, meter, func(index int64, data []byte) {
		visited[index] = bytes.Clone(data)
	})
	require.NoError(f.t, err)
	require.True(f.t, maps.EqualFunc(clusters, visited, bytes.Equal))
	chain[len(chain)-1], f.chains[name] = target.File, chain
	return volume
}

// addBackup adds an increment of each volume, or its first backup.
func (f *fixture) addBackup(names ...string) {
	manifest := Manifest{Version: manifestVersion, Time: formatTime(f.backupCount)}
	for _, name := range names {
		clusters := map[int64][]byte{1: bytes.Repeat([]byte{byte(f.backupCount + 1)}, clusterSize), 2: nil}
		manifest.Volumes = append(manifest.Volumes, f.addFile(name, 1<<20, clusters))
	}
	manifest.Digest = manifest.computeDigest()
	content, err := json.Marshal(manifest)
	require.NoError(f.t, err)
	require.NoError(f.t, os.WriteFile(f.getPath(manifest.Time+manifestSuffix), content, 0o600))
	f.backupCount++
}

// listProblems returns the result of Verify for each backup.
func (f *fixture) listProblems() (problems []string) {
	backups, err := f.List()
	require.NoError(f.t, err)
	require.NoError(f.t, f.Verify(f.t.Context(), backups, unlimited))
	for _, backup := range backups {
		problems = append(problems, backup.Problem)
	}
	return problems
}

func runTool(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s %q: %s", name, arguments, output)
	return string(output)
}
