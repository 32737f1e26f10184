package provision

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/platform/pki"
)

func createFleet(t *testing.T) Fleet {
	fleet := Fleet(t.TempDir())
	require.NoError(t, fleet.CreateWitness(WitnessOptions{Addresses: []string{"192.0.2.1"}}))
	require.NoError(t, fleet.CreatePair(PairOptions{Name: "rack7", Addresses: [2]string{"192.0.2.2", "192.0.2.3"}}))
	return fleet
}

func copyFleet(t *testing.T, fleet Fleet) Fleet {
	target := t.TempDir()
	require.NoError(t, os.CopyFS(target, os.DirFS(string(fleet))))
	return Fleet(target)
}

// connectNodes performs a handshake of node a, with the files in dialing, with node b.
func connectNodes(t *testing.T, dialing, accepting Fleet) error {
	_, clientTLS, err := pki.NewReplicationConfigs(pki.NewFiles(dialing.join("rack7", "a"), "node"), "rack7", block.NodeA)
	require.NoError(t, err)
	serverTLS, _, err := pki.NewReplicationConfigs(pki.NewFiles(accepting.join("rack7", "b"), "node"), "rack7", block.NodeB)
	require.NoError(t, err)
	listener, err := tls.Listen("tcp", "127.0.0.1:0", serverTLS)
	require.NoError(t, err)
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	clientErr := make(chan error)
	go func() { clientErr <- tls.Client(socket, clientTLS).Handshake() }()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	return errors.Join(accepted.(*tls.Conn).Handshake(), <-clientErr)
}

func TestConsecutiveStepsOfReplacementAcceptEachOther(t *testing.T) {
	fleet := createFleet(t)
	stolen := copyFleet(t, fleet)
	for _, step := range []pki.ReplacementStep{pki.AddNewAuthority, pki.IssueNewKeys, pki.RetireOldAuthority} {
		previous := copyFleet(t, fleet)
		directories, err := fleet.ReplaceAuthority(step)
		require.NoError(t, err)
		require.Len(t, directories, 5)
		_, err = fleet.Renew(pki.DefaultValidity)
		require.NoError(t, err)
		require.NoError(t, connectNodes(t, previous, fleet))
		require.NoError(t, connectNodes(t, fleet, previous))
	}
	for index, files := range stolen.listCredentials() {
		current := fleet.listCredentials()[index]
		_, err := tls.LoadX509KeyPair(current.Certificate, files.Key)
		require.ErrorContains(t, err, "does not match", "%s is still valid", files.Key)
	}
	trusted, err := os.ReadFile(fleet.join("ca", "ca.crt"))
	require.NoError(t, err)
	oldTrusted, err := os.ReadFile(stolen.join("ca", "ca.crt"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(stolen.join("rack7", "a", "ca.crt"), append(oldTrusted, trusted...), 0o600))
	require.ErrorContains(t, connectNodes(t, stolen, fleet), "unknown authority")
}

func TestStepsOfReplacementAreRefusedOutOfOrder(t *testing.T) {
	fleet := createFleet(t)
	runStep := func(step pki.ReplacementStep) error { _, err := fleet.ReplaceAuthority(step); return err }
	require.ErrorContains(t, runStep(pki.IssueNewKeys), "replace-ca add")
	require.ErrorContains(t, runStep(pki.RetireOldAuthority), "replace-ca add")
	require.NoError(t, runStep(pki.AddNewAuthority))
	added := copyFleet(t, fleet)
	require.NoError(t, runStep(pki.AddNewAuthority))
	require.ErrorContains(t, runStep(pki.RetireOldAuthority), "replace-ca issue")

	// An unreadable certificate interrupts the step.
	path := fleet.join("rack7", "b", "node.crt")
	require.NoError(t, os.Rename(path, path+".moved"))
	require.ErrorContains(t, runStep(pki.IssueNewKeys), path)
	require.NoError(t, os.Rename(path+".moved", path))
	require.ErrorContains(t, runStep(pki.RetireOldAuthority), "replace-ca issue")
	interrupted := copyFleet(t, fleet)
	require.NoError(t, runStep(pki.IssueNewKeys))
	require.NoError(t, connectNodes(t, added, fleet))
	require.NoError(t, runStep(pki.RetireOldAuthority))
	require.NoError(t, connectNodes(t, interrupted, fleet))
}
