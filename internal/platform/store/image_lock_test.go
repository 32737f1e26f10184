package store

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQEMUAndDiskExcludeEachOther(t *testing.T) {
	directory := createTemporaryDirectory(t, "/dev/shm")
	filePath := filepath.Join(directory, "image")
	require.NoError(t, os.WriteFile(filePath, make([]byte, 1<<20), 0o600))
	for _, path := range []string{filePath, attachLoopDevice(t, directory, imageSize)} {
		f := newFixture(t)
		opened, err := f.disk.Open(path, false, f.loop)
		require.NoError(t, err)
		output, err := exec.Command("qemu-io", "-f", "raw", "-c", "write 0 4k", path).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), `"write" lock`)
		runCommand(t, "qemu-img", "info", "--force-share", "-f", "raw", path)
		require.NoError(t, opened.Close())

		qemu := exec.CommandContext(t.Context(), "qemu-io", "-f", "raw", path)
		input, err := qemu.StdinPipe()
		require.NoError(t, err)
		prompt, err := qemu.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, qemu.Start())
		_, err = bufio.NewReader(prompt).ReadString('>') // The prompt follows the opening of the image.
		require.NoError(t, err)
		_, err = f.disk.Open(path, false, f.loop)
		require.ErrorIs(t, err, ErrInUse)
		require.NoError(t, input.Close())
		_, _ = io.Copy(io.Discard, prompt)
		require.NoError(t, qemu.Wait())

		opened, err = f.disk.Open(path, false, f.loop)
		require.NoError(t, err)
		require.NoError(t, opened.Close())
	}
}
