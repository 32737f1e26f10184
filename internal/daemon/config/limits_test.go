package config

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeepNestingIsRefusedBeforeItIsParsed(t *testing.T) {
	const depth = 10_000
	for _, text := range []string{
		"a" + strings.Repeat(".a", depth) + " = 1",
		"[a" + strings.Repeat(".a", depth) + "]",
		"a = " + strings.Repeat("[\n", depth),
		"a = " + strings.Repeat("{a=", depth),
		"a = ['''\n#''', " + strings.Repeat("{a=", depth),
	} {
		_, err := LoadNode(writeFile(t, text))
		require.ErrorContains(t, err, "dots and opening brackets")
	}
	_, err := LoadNode(writeFile(t, strings.Repeat("  # See 192.0.2.1.\n", 1000)+nodeKeys+witnessTable))
	require.NoError(t, err)
}

func TestOnlySmallRegularFileIsRead(t *testing.T) {
	fifoPath := filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, syscall.Mkfifo(fifoPath, 0o600))
	for _, path := range []string{fifoPath, "/dev/zero", t.TempDir()} {
		_, err := LoadNode(path)
		require.ErrorContains(t, err, "is not a regular file")
	}
	_, err := LoadNode(writeFile(t, strings.Repeat("\n", maxFileSize+1)))
	require.ErrorContains(t, err, "is larger than")
}

func TestSizesMustFitInMemory(t *testing.T) {
	require.NoError(t, NewDefaultNode().CheckMemory())
	for _, key := range []string{"checksum_cache_size", "buffer_pool_size"} {
		node, err := LoadNode(writeFile(t, nodeKeys+key+" = '1000T'"+witnessTable))
		require.NoError(t, err)
		require.ErrorContains(t, node.CheckMemory(), key+" (1000TiB)")
	}
}

func TestDurationThatCouldOverflowIsRefused(t *testing.T) {
	_, err := LoadNode(writeFile(t, nodeKeys+"io_hold_timeout = '2562047h'"+witnessTable))
	require.ErrorContains(t, err, "io_hold_timeout must be at most")
}
