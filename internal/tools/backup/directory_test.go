package backup

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
)

func startChain(t *testing.T, length int) *fixture {
	f := newFixture(t)
	for range length {
		f.addBackup("vm")
	}
	return f
}

func formatImagePath(number int) string { return "vm/" + formatTime(number) + imageSuffix }

func TestDamageInAnyClusterFailsTheBackupsThatNeedIt(t *testing.T) {
	f := startChain(t, 3)
	path := f.getPath(formatImagePath(1))
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	for start := 0; start < len(original); start += clusterSize {
		for _, offset := range []int{0, 7, 15, 23, 79, 130, clusterSize - 1} {
			content := bytes.Clone(original)
			content[start+offset] ^= 1
			require.NoError(t, os.WriteFile(path, content, 0o600))
			problems := f.listProblems()
			require.Contains(t, problems[1], formatImagePath(1)+" is damaged", "offset %d", start+offset)
			require.Equal(t, []string{"", problems[1], problems[1]}, problems)
		}
	}
}

func TestUnusableFiles(t *testing.T) {
	moveAndLink := func(path, target string) error {
		return errors.Join(os.Rename(path, target), os.Symlink(target, path))
	}
	for name, test := range map[string]struct {
		message string
		change  func(path string) error
	}{
		"missing":   {"missing", os.Remove},
		"truncated": {"it has 393215 bytes", func(path string) error { return os.Truncate(path, 6*clusterSize-1) }},
		"zeroed": {"is damaged", func(path string) error {
			return errors.Join(os.Truncate(path, 4*clusterSize), os.Truncate(path, 6*clusterSize))
		}},
		"extended": {"it has 393217 bytes", func(path string) error { return os.Truncate(path, 6*clusterSize+1) }},
		"FIFO": {"file type", func(path string) error {
			return errors.Join(os.Remove(path), syscall.Mkfifo(path, 0o600))
		}},
		"link": {"symbolic link", func(path string) error { return moveAndLink(path, t.TempDir()+"/image") }},
		"linked directory": {"symbolic link", func(path string) error {
			return moveAndLink(filepath.Dir(path), t.TempDir()+"/vm")
		}},
		"link within the directory": {"symbolic link", func(path string) error {
			parent := filepath.Dir(path)
			return errors.Join(os.Rename(parent, parent+"2"), os.Symlink("vm2", parent))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startChain(t, 1)
			clear(f.chains)
			f.addBackup("vm")
			f.addBackup("vm")
			require.NoError(t, test.change(f.getPath(formatImagePath(1))))
			require.Contains(t, f.listProblems()[2], test.message)
			_, err := f.Prune(t.Context(), 1, unlimited)
			require.ErrorContains(t, err, test.message)
			require.FileExists(t, f.getPath(formatImagePath(0)))
		})
	}
}

// Whoever can change a file can also change its digest in the manifest.
func TestHeaderThatNamesAnotherFileIsRefusedDespiteItsDigest(t *testing.T) {
	for name, edit := range map[string]func(content []byte){
		"backing file":       func(content []byte) { copy(content, imageHeader{1 << 20, "/etc/shadow"}.encode()) },
		"external data file": func(content []byte) { content[79] |= 1 << 2 },
	} {
		f := startChain(t, 1)
		path := f.getPath(formatImagePath(0))
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf("%x", xxh3.Hash128(content).Bytes()), f.chains["vm"][0].Digest)
		edit(content)
		require.NoError(t, os.WriteFile(path, content, 0o600))
		f.chains["vm"][0].Digest = fmt.Sprintf("%x", xxh3.Hash128(content).Bytes())
		f.addBackup("vm")
		require.Contains(t, f.listProblems()[1], "expected the header", name)
	}
}

func TestLostNewestManifestSelectsNoEarlierBackup(t *testing.T) {
	for _, damage := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 50) }} {
		f := startChain(t, 2)
		require.NoError(t, damage(f.getPath(formatTime(1)+manifestSuffix)))
		message := formatTime(1) + ".json is missing or damaged"
		_, err := f.Select("", nil)
		require.ErrorContains(t, err, message)
		_, err = f.Prune(t.Context(), 1, unlimited)
		require.ErrorContains(t, err, message)
		require.Contains(t, f.listProblems()[1], message)
		_, err = f.Select(formatTime(0), nil)
		require.NoError(t, err)
	}
}

func TestEveryChangedByteOfAManifestIsFound(t *testing.T) {
	f := startChain(t, 1)
	path := f.getPath(formatTime(0) + manifestSuffix)
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	for offset := range original {
		content := bytes.Clone(original)
		content[offset] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
		require.NotEmpty(t, f.readBackup(formatTime(0)).Problem, "%s", content)
	}
}

func TestSelectionInADirectoryOfSeveralVMs(t *testing.T) {
	f := newFixture(t)
	f.addBackup("web-root", "web-data")
	f.addBackup("mail")
	_, err := f.Select("", nil)
	require.ErrorContains(t, err, "pass a TIME or --volume")
	selected, err := f.Select("", []string{"web-data"})
	require.NoError(t, err)
	require.Equal(t, []string{"web-data"}, listVolumeNames([]Backup{selected}))
	_, err = f.Select("", []string{"mail", "web-data"})
	require.ErrorIs(t, err, ErrNotFound)
	_, err = f.Select("../"+formatTime(0), nil)
	require.ErrorIs(t, err, ErrNotFound)
}

func (f *fixture) listImagePaths() []string {
	paths, err := filepath.Glob(f.getPath("*/*"))
	require.NoError(f.t, err)
	for index, path := range paths {
		paths[index] = path[len(f.path)+1:]
	}
	return paths
}

func TestPruneDeletesWholeChains(t *testing.T) {
	f := newFixture(t)
	f.addBackup("other")
	for range 2 {
		clear(f.chains)
		f.addBackup("vm")
		f.addBackup("vm")
	}
	require.NoError(t, os.CopyFS(f.getPath("vm.copy"), os.DirFS(f.getPath("vm"))))
	before := f.listImagePaths()
	_, err := f.Prune(t.Context(), 0, unlimited)
	require.ErrorContains(t, err, "at least 1")

	deleted, err := f.Prune(t.Context(), 3, unlimited)
	require.NoError(t, err)
	require.Empty(t, deleted)
	require.Equal(t, before, f.listImagePaths())

	require.NoError(t, os.Remove(f.getPath(formatTime(1)+manifestSuffix))) // The first step of a killed prune.
	require.Equal(t, make([]string, 4), f.listProblems())
	deleted, err = f.Prune(t.Context(), 1, unlimited)
	require.NoError(t, err)
	require.Equal(t, []string{formatTime(2)}, deleted)
	require.Equal(t, slices.Delete(before, 1, 3), f.listImagePaths())
	require.Equal(t, make([]string, 3), f.listProblems())
}

func TestPruneDeletesNothingThroughALink(t *testing.T) {
	f := newFixture(t)
	f.addBackup("linked")
	f.addBackup("vm")
	require.NoError(t, errors.Join(os.RemoveAll(f.getPath("linked")), os.Symlink("vm", f.getPath("linked"))))
	_, err := f.Prune(t.Context(), 1, unlimited)
	require.ErrorContains(t, err, "symbolic link")
	require.FileExists(t, f.getPath(formatImagePath(1)))
}

func TestChangesExcludeEachOther(t *testing.T) {
	f := startChain(t, 1)
	lock, err := f.lock()
	require.NoError(t, err)
	defer lock.Close()
	_, err = f.Prune(t.Context(), 1, unlimited)
	require.ErrorContains(t, err, "another `backup create` or `backup prune`")
	_, err = f.Create(t.Context(), Node{}, CreateOptions{})
	require.ErrorContains(t, err, "another `backup create` or `backup prune`")
}

func TestLockIsNotCreatedThroughALink(t *testing.T) {
	f, target := startChain(t, 1), filepath.Join(t.TempDir(), "outside")
	require.NoError(t, os.Symlink(target, f.getPath(lockName)))
	_, err := f.Prune(t.Context(), 1, unlimited)
	require.ErrorContains(t, err, "symbolic link")
	require.NoFileExists(t, target)
}
