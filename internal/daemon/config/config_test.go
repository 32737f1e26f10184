package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

const (
	nodeKeys     = "pair = 'p1'\nnode = 'b'\nlisten_address = ':7420'\npeer_address = '192.0.2.1:7420'\n"
	witnessTable = "\n[witness]\nendpoints = ['https://192.0.2.9:2379']\n"
)

func writeFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "node.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestLoadNodeReadsWindowsText(t *testing.T) {
	text := nodeKeys + "data_directory = 'data'\non_promote = ['./start', 'a b']\nverify_rate = '55MB'\nhook_retries = 0" + witnessTable
	path := writeFile(t, "\ufeff"+strings.ReplaceAll(text, "\n", "\r\n"))
	node, err := LoadNode(path)
	require.NoError(t, err)
	directory := filepath.Dir(path)
	require.Equal(t, block.NodeB, node.Node)
	require.Equal(t, directory+"/data/volumes/vm00.img", node.ImagePath("vm00"))
	require.Equal(t, []string{directory + "/start", "a b"}, node.OnPromote)
	require.Equal(t, directory+"/node.key", node.Witness.TLS.Key)
	require.Equal(t, []string{"192.0.2.9:2379"}, node.Witness.ListAddresses())
	require.Equal(t, 500*time.Millisecond, node.PeerTimeout)
	require.EqualValues(t, 55<<20, node.VerifyRate)

	node.BufferPoolSize++
	require.NoError(t, Save(path, node))
	saved, err := LoadNode(path)
	require.NoError(t, err)
	require.Equal(t, node, saved)
}

func TestLoadNodeNamesInvalidKey(t *testing.T) {
	for _, line := range []string{
		"peer_timeuot = '1s'", "peer_timeout = 500", "peer_timeout = '2s'", "io_hold_timeout = '1s'", "verify_period = '1 day'",
		"degraded_writes = 'yes'", "polling = 'on'", "buffer_pool_size = 'large'", "buffer_pool_size = 64", "on_promote = 'start vms'",
		"hook_retries = -1", "metrics_address = 'localhost'", "log_level = 'loud'", "plaintext = 'no'",
		"log_size = '4KiB'", "log_size = '1TiB'", "log_size = '8388609'", "degraded_flush = 'peer'",
		"run_directory = '/" + strings.Repeat("x", 100) + "'",
	} {
		_, err := LoadNode(writeFile(t, nodeKeys+line+witnessTable))
		require.ErrorContains(t, err, strings.Fields(line)[0], line)
	}
	_, err := LoadNode(writeFile(t, strings.Replace(nodeKeys, "node = 'b'", "", 1)+witnessTable))
	require.ErrorContains(t, err, `missing key "node"`)
}

func TestKeyCanBeAppendedToSavedFile(t *testing.T) {
	const appended = "on_promote = ['true']\n"
	_, err := LoadNode(writeFile(t, nodeKeys+witnessTable+appended))
	require.ErrorContains(t, err, "put top-level keys above")

	path := writeFile(t, nodeKeys+witnessTable)
	expected, err := LoadNode(path)
	require.NoError(t, err)
	require.NoError(t, Save(path, expected))
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	actual, err := LoadNode(writeFile(t, string(text)+appended))
	require.NoError(t, err)
	expected.OnPromote = []string{"true"}
	require.Equal(t, expected, actual)
}

func TestParseSize(t *testing.T) {
	for _, text := range []string{"100G", "100GB", "100GiB", " 100 gib ", "107374182400"} {
		size, err := ParseSize(text)
		require.NoError(t, err)
		require.EqualValues(t, 100<<30, size)
	}
	for _, text := range []string{"", "G", "-1G", "1,5G", "1e30", "100X", "NaN G"} {
		_, err := ParseSize(text)
		require.ErrorContains(t, err, "invalid size", text)
	}
}
