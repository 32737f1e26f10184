package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
)

func (f *fixture) rewriteFile(path string) error {
	result := make(chan error, 1)
	f.loop.Post(func() {
		task.NewScheduler(f.loop).Go(func(t *task.Task) { result <- RewriteWithoutCopyOnWrite(t, path) })
	})
	return <-result
}

func TestRewriteWithoutCopyOnWrite(t *testing.T) {
	f, directory := newFixture(t), mountNewFileSystem(t, "btrfs", 320<<20)
	path, linkPath, content := filepath.Join(directory, "log"), filepath.Join(t.TempDir(), "link"), allocateBuffer(t, imageSize, 1)
	require.NoError(t, os.WriteFile(path, content, fileMode))
	require.NoError(t, os.Symlink(path, linkPath))
	original, err := Stat(path)
	require.NoError(t, err)
	requireOriginalFile := func() {
		actual, err := os.ReadFile(linkPath)
		require.NoError(t, err)
		require.True(t, string(actual) == string(content), "the content has changed")
		info, err := Stat(linkPath)
		require.NoError(t, err)
		require.Equal(t, original.Identity, info.Identity)
		require.True(t, info.IsLink)
		require.NoFileExists(t, filepath.Join(directory, ".log.0"))
	}
	require.NoError(t, f.rewriteFile(filepath.Join(directory, "missing")))

	opened, err := f.disk.Open(path, false, f.loop)
	require.NoError(t, err)
	require.ErrorIs(t, f.rewriteFile(linkPath), ErrNotRewritten, "the file is in use")
	require.NoError(t, opened.Close())
	requireOriginalFile()

	require.NoError(t, syncPath(path))
	fillFileSystem(t, directory)
	err = f.rewriteFile(linkPath)
	require.ErrorIs(t, err, ErrNotRewritten)
	require.True(t, IsNoSpace(err), "got %v, expected ENOSPC", err)
	requireOriginalFile()

	require.NoError(t, os.Remove(filepath.Join(directory, "filler")))
	runCommand(t, "btrfs", "filesystem", "sync", directory)
	require.NoError(t, os.WriteFile(filepath.Join(directory, ".log.0"), []byte("of an interrupted rewrite"), fileMode))
	require.NoError(t, f.rewriteFile(linkPath))
	requireOriginalFile()

	runCommand(t, "btrfs", "filesystem", "sync", directory)
	fillFileSystem(t, directory)
	require.NoError(t, f.rewriteFile(linkPath), "a second rewrite needs no space")
	f.requireSuccess(f.openFile(path, imageSize), &Op{Kind: Write, Data: allocateBuffer(t, imageSize, 2), IsDurable: true})
}
