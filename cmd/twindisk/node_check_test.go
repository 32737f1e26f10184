package main

import (
	"net"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/provision"
)

func TestNodeCheckRefusesUnusableAddressOrDirectory(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	regularFile := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(regularFile, nil, 0o600))
	for _, test := range []struct {
		expected  string
		configure func(*config.Node)
	}{
		{"are valid", func(*config.Node) {}},
		{"are valid", func(n *config.Node) {
			n.MetricsAddress, n.RunDirectory = listener.Addr().String(), t.TempDir()
			require.NoError(t, os.WriteFile(n.PIDPath(), []byte(strconv.Itoa(os.Getpid())+"\n"), 0o600))
		}},
		{"is not this node", func(n *config.Node) { n.MetricsAddress = listener.Addr().String() }},
		{"are valid", func(n *config.Node) { n.DataDirectory = "missing/data" }},
		{"address already in use", func(n *config.Node) { n.MetricsAddress, n.DataDirectory = listener.Addr().String(), "missing" }},
		{"metrics_address 192.0.2.11:9420: ", func(n *config.Node) { n.MetricsAddress = "192.0.2.11:9420" }},
		{"listen_address 192.0.2.10:7420: ", func(n *config.Node) { n.ListenAddress = "192.0.2.10:7420" }},
		{"both use port", func(n *config.Node) { n.MetricsAddress = n.ListenAddress }},
		{"run_directory: ", func(n *config.Node) { n.RunDirectory = "/proc/twindisk" }},
		{"run_directory: ", func(n *config.Node) { n.RunDirectory = regularFile }},
		{"data_directory: ", func(n *config.Node) { n.DataDirectory = "/proc/twindisk" }},
	} {
		fleet := provision.Fleet(t.TempDir())
		require.NoError(t, fleet.CreateWitness(provision.WitnessOptions{Addresses: []string{"127.0.0.1"}}))
		require.NoError(t, fleet.CreatePair(provision.PairOptions{
			Name: "p", Addresses: [2]string{"127.0.0.2", "127.0.0.3"}, DataDirectory: ".", RunDirectory: "/dev/shm", Configure: test.configure,
		}))
		output, exitCode := runCommandLine(t, "", "node", "--check", "--config", fleet.NodeConfigPath("p", block.NodeA))
		require.Contains(t, output, test.expected)
		require.Equal(t, test.expected == "are valid", exitCode == 0, output)
	}
}
