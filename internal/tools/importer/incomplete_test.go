package importer

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"twindisk/internal/base/imageformat"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestExistingVolumeOfAnotherSizeDoesNotMatch(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, Import(t.Context(), f.service.ListMethods(), f.options))
	require.NoError(t, os.Truncate(f.options.Source, 2*volumeSize))
	require.ErrorContains(t, Import(t.Context(), f.service.ListMethods(), f.options), "does not match")
}

// The script stands for a writer on another host, or one that has waited until the kernel ended the lease. It then renews the lease.
func TestFileThatChangesDespiteItsLeaseLeavesTheImportUnfinished(t *testing.T) {
	f := newFixture(t)
	toolDirectory := t.TempDir()
	setLease := func(kind int) string {
		return fmt.Sprintf("/usr/bin/python3 -c 'import fcntl; fcntl.fcntl(3, %d, %d)'", unix.F_SETLEASE, kind)
	}
	script := fmt.Sprintf("#!/bin/sh\n%s\nprintf changed 1<>'%s'\n%s\nexec %s \"$@\"",
		setLease(unix.F_UNLCK), f.options.Source, setLease(unix.F_RDLCK), lookPath(t, "qemu-io"))
	require.NoError(t, os.WriteFile(filepath.Join(toolDirectory, "qemu-io"), []byte(script), 0o700))
	t.Setenv("PATH", toolDirectory+":"+os.Getenv("PATH"))
	require.ErrorContains(t, Import(t.Context(), f.service.ListMethods(), f.options), "has changed during the copy")
	require.True(t, IsUnfinished(f.service.Status.Volumes, "vm00"))
}

// Only qemu-img convert pads the last sector of compressed data.
func TestCompressedClusterMayEndWithinASector(t *testing.T) {
	for _, compression := range []string{"zlib", "zstd"} {
		f := newFixture(t)
		f.options.Format = imageformat.QCOW2
		runQEMUImg(t, "create", "-f", "qcow2", "-o", "compression_type="+compression, f.options.Source, "1M")
		require.NoError(t, exec.Command("qemu-io", "-f", "qcow2", "-c", "write -c -P 7 0 64k", f.options.Source).Run())
		whole, err := os.ReadFile(f.options.Source)
		require.NoError(t, err)
		require.NotZero(t, len(whole)%qcow2SectorSize)
		require.NoError(t, os.WriteFile(f.options.Source, whole[:len(whole)-8], 0o600))
		require.ErrorContains(t, Import(t.Context(), f.service.ListMethods(), f.options), "truncated or damaged")
		require.NoError(t, os.WriteFile(f.options.Source, whole, 0o600))
		require.NoError(t, Import(t.Context(), f.service.ListMethods(), f.options))
		f.requireContent(t, bytes.Repeat([]byte{7}, 64<<10))
	}
}

func TestQCOW2ImageThatLacksPartOfItsLastClusterIsRefused(t *testing.T) {
	data := make([]byte, len(content))
	random := rand.New(rand.NewPCG(1, 0))
	for index := range data {
		data[index] = byte('a' + random.IntN(16)) // It compresses to about half.
	}
	for flags, missingCounts := range map[string][]int64{
		"-o cluster_size=64K":         {513, 60 << 10},
		"-o cluster_size=2M":          {1<<20 + 513},
		"-o cluster_size=4K":          {513},
		"-o compat=0.10":              {4096},
		"-o extended_l2=on":           {4096},
		"-o preallocation=metadata":   {4096},
		"-c":                          {600},
		"-c -o compression_type=zstd": {600},
	} {
		t.Run(flags, func(t *testing.T) {
			f := newFixture(t)
			require.NoError(t, os.WriteFile(f.options.Source, data, 0o600))
			options := f.options
			options.Format, options.Source = imageformat.QCOW2, f.options.Source+".qcow2"
			runQEMUImg(t, append(append([]string{"convert", "-f", "raw", "-O", "qcow2"}, strings.Fields(flags)...), f.options.Source, options.Source)...)
			whole, err := os.ReadFile(options.Source)
			require.NoError(t, err)
			for _, missingCount := range missingCounts {
				require.NoError(t, os.WriteFile(options.Source, whole[:int64(len(whole))-missingCount], 0o600))
				require.ErrorContains(t, Import(t.Context(), f.service.ListMethods(), options),
					"truncated or damaged", "%d bytes are missing", missingCount)
				require.Empty(t, f.service.ListCalls())
			}
			require.NoError(t, os.WriteFile(options.Source, whole, 0o600))
			require.NoError(t, Import(t.Context(), f.service.ListMethods(), options))
			f.requireContent(t, data)
		})
	}
}

// The file of an empty image ends within its L1 table's cluster.
func TestEmptyQCOW2ImageIsImported(t *testing.T) {
	f := newFixture(t)
	f.options.Format = imageformat.QCOW2
	runQEMUImg(t, "create", "-f", "qcow2", f.options.Source, "1M")
	require.NoError(t, Import(t.Context(), f.service.ListMethods(), f.options))
	f.requireContent(t, nil)
}

// QEMU reads the missing end as zeros both times, so the comparison passes.
func TestFileThatIsTruncatedDuringTheCopyLeavesTheImportUnfinished(t *testing.T) {
	f := newFixture(t)
	toolDirectory := t.TempDir()
	script := fmt.Sprintf("#!/bin/sh\nif [ \"$1\" = convert ]; then /usr/bin/python3 -c 'import fcntl; fcntl.fcntl(3, %d, %d)'; truncate -s 4096 '%s'; fi\nexec %s \"$@\"",
		unix.F_SETLEASE, unix.F_UNLCK, f.options.Source, lookPath(t, "qemu-img"))
	require.NoError(t, os.WriteFile(filepath.Join(toolDirectory, "qemu-img"), []byte(script), 0o700))
	t.Setenv("PATH", toolDirectory+":"+os.Getenv("PATH"))
	require.ErrorContains(t, Import(t.Context(), f.service.ListMethods(), f.options), "has changed during the copy")
	require.True(t, IsUnfinished(f.service.Status.Volumes, "vm00"))
}
