package provision

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/pki"
)

func TestNodeWithHostNameListensOnAllInterfaces(t *testing.T) {
	fleet := Fleet(t.TempDir())
	require.NoError(t, fleet.CreateWitness(WitnessOptions{Addresses: []string{"w.example"}}))
	require.ErrorContains(t, fleet.CreatePair(PairOptions{Name: "p", Addresses: [2]string{"a.example", "a.example"}}), "must differ")
	require.NoError(t, fleet.CreatePair(PairOptions{Name: "p", Addresses: [2]string{"a.example", "192.0.2.11"}}))
	for node, expected := range map[block.NodeID][]string{
		block.NodeA: {"0.0.0.0:7420", "192.0.2.11:7420"},
		block.NodeB: {"192.0.2.11:7420", "a.example:7420"},
	} {
		settings, err := config.LoadNode(fleet.NodeConfigPath("p", node))
		require.NoError(t, err)
		require.Equal(t, expected, []string{settings.ListenAddress, settings.PeerAddress})
	}
}

func TestRepeatedInitKeepsKeysAndEdits(t *testing.T) {
	fleet := Fleet(t.TempDir())
	witness := WitnessOptions{Addresses: []string{"w0.example", "2001:db8::1", "192.0.2.3:9000"}}
	pair := PairOptions{Name: "p1", Addresses: [2]string{"192.0.2.10", "192.0.2.11:8000"}}
	require.ErrorContains(t, fleet.CreatePair(pair), "init witness")
	require.NoError(t, fleet.CreateWitness(witness))
	require.NoError(t, fleet.CreatePair(pair))
	path := fleet.NodeConfigPath("p1", block.NodeB)
	node, err := config.LoadNode(path)
	require.NoError(t, err)
	require.Equal(t, "192.0.2.10:7420", node.PeerAddress)
	require.Equal(t, []string{"w0.example:7421", "[2001:db8::1]:7421", "192.0.2.3:9000"}, node.Witness.Endpoints)
	key, err := os.ReadFile(node.TLS.Key)
	require.NoError(t, err)
	node.DegradedWrites = config.RefuseDegradedWrites
	require.NoError(t, config.Save(path, node))

	require.NoError(t, fleet.CreateWitness(witness))
	require.NoError(t, fleet.CreatePair(pair))
	renewed, err := fleet.Renew(time.Hour)
	require.NoError(t, err)
	require.Len(t, renewed, 7)

	reloaded, err := config.LoadNode(path)
	require.NoError(t, err)
	require.Equal(t, node, reloaded)
	currentKey, err := os.ReadFile(node.TLS.Key)
	require.NoError(t, err)
	require.Equal(t, key, currentKey)
	info, err := os.Stat(node.TLS.Key)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode().Perm())
	_, _, err = pki.NewReplicationConfigs(node.TLS, "p1", block.NodeB)
	require.NoError(t, err)

	pair.Addresses[0] = "192.0.2.20"
	require.ErrorContains(t, fleet.CreatePair(pair), "other addresses")
	for _, pair.Name = range []string{"ca", "../p1", "P1", ""} {
		require.ErrorContains(t, fleet.CreatePair(pair), "pair name")
	}
	require.ErrorContains(t, fleet.CreateWitness(WitnessOptions{Addresses: witness.Addresses[:1]}), "already has a witness")
}

func TestCertificateFollowsTheWitnessAddress(t *testing.T) {
	const oldHost, newHost = "192.0.2.3", "w.example"
	createWitness := func(fleet Fleet) error { return fleet.CreateWitness(WitnessOptions{Addresses: []string{newHost}}) }
	renew := func(fleet Fleet) error { _, err := fleet.Renew(time.Hour); return err }
	for _, reissue := range []func(Fleet) error{createWitness, renew} {
		fleet := Fleet(t.TempDir())
		require.NoError(t, fleet.CreateWitness(WitnessOptions{Addresses: []string{oldHost}}))
		files := pki.NewFiles(fleet.join("witness"), "witness")
		key, err := os.ReadFile(files.Key)
		require.NoError(t, err)
		for _, path := range []string{fleet.WitnessConfigPath("witness"), fleet.OperatorConfigPath()} {
			require.ErrorContains(t, createWitness(fleet), "first edit "+path)
			text, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(text, []byte(oldHost), []byte(newHost)), 0o600))
		}
		require.NoError(t, reissue(fleet))
		require.NoError(t, pki.CheckHosts(files, []string{newHost}))
		require.Error(t, pki.CheckHosts(files, []string{oldHost}))
		currentKey, err := os.ReadFile(files.Key)
		require.NoError(t, err)
		require.Equal(t, key, currentKey)
	}
}
