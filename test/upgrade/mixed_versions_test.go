package upgrade

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
	"twindisk/internal/platform/pki"
	"twindisk/internal/platform/transport"
	"twindisk/internal/witness"
	"twindisk/test/pairtest"
)

// startExcludedNode returns a pair in which only node b runs, after node a of release 0.2.1 has excluded it.
func startExcludedNode(t *testing.T) *pairtest.Pair {
	p := restoreArchive(t, "testdata/0.2.1/degraded.tar.gz", nil)
	p.StartWitness()
	p.StartNodes(nodeB)
	p.WaitUntil("node b reaches the witness", func() bool { return p.GetStatus(nodeB).WitnessReachable })
	return p
}

func requireFirstProblem(t *testing.T, p *pairtest.Pair, expected string) {
	var problems []string
	p.WaitUntil("the first problem says: "+expected, func() bool {
		problems = p.GetStatus(nodeB).Problems
		return len(problems) > 0 && strings.Contains(problems[0], expected)
	})
	require.Contains(t, problems[0], "do not promote this node")
	require.NotContains(t, strings.Join(problems, "\n"), "promote --force")
}

// answerHandshakes replies in node a's place with a hello of version, until stop.
func answerHandshakes(t *testing.T, p *pairtest.Pair, version *atomic.Uint32) (stop func() error) {
	settings := p.LoadConfig(nodeA)
	serverTLS, _, err := pki.NewReplicationConfigs(settings.TLS, settings.Pair, settings.Node)
	require.NoError(t, err)
	listener, err := tls.Listen("tcp", settings.ListenAddress, serverTLS)
	require.NoError(t, err)
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			hello := append(binary.BigEndian.AppendUint32(nil, version.Load()), make([]byte, 17)...)
			// After an error, node b dials again.
			_, _ = io.ReadFull(connection, make([]byte, len(hello)))
			_, _ = connection.Write(hello)
			_ = connection.Close()
		}
	}()
	return listener.Close
}

func TestPeerOfAnotherProtocolVersionPreventsForcedPromotion(t *testing.T) {
	t.Parallel()
	p := startExcludedNode(t)
	var peerVersion atomic.Uint32
	stop := answerHandshakes(t, p, &peerVersion)
	for _, version := range []uint32{1, 2, 3, 5, transport.ProtocolVersion + 1} {
		peerVersion.Store(version)
		versions := fmt.Sprintf("the peer has wire protocol version %d and this node has version %d", version, transport.ProtocolVersion)
		requireFirstProblem(t, p, versions)
		p.RequireRefusal(nodeB, versions, "promote", "--force", "--yes")
	}
	require.NoError(t, stop())
	p.WaitUntil("node b finds its peer stopped", func() bool { return !strings.Contains(p.GetStatus(nodeB).Problems[0], "protocol") })
	p.RunCommand(nodeB, 0, "promote", "--force", "--yes")
	p.AwaitDegraded(nodeB)
}

// Release 0.2.1 has no lease, so behind a cut link only its status shows that it serves.
func TestStatusAtTheWitnessPreventsForcedPromotion(t *testing.T) {
	t.Parallel()
	p := startExcludedNode(t)
	settings := p.LoadConfig(nodeA)
	client, err := witness.Dial(settings.Witness, settings.Pair)
	require.NoError(t, err)
	defer client.Close()
	ticker, stop, stopped := time.NewTicker(witness.StatusInterval), make(chan struct{}), make(chan struct{})
	defer ticker.Stop()
	go func() {
		defer close(stopped)
		for {
			_ = client.PublishStatus(admin.Status{Node: nodeA, Role: admin.Primary, Serving: true}) // An error fails the test below.
			select {
			case <-ticker.C:
			case <-stop:
				return
			}
		}
	}()
	const evidence = "node a serves and reports to the witness"
	requireFirstProblem(t, p, evidence)
	p.RequireRefusal(nodeB, evidence, "promote", "--force", "--yes")

	close(stop)
	<-stopped
	p.RunCommand(nodeB, 0, "promote", "--force", "--yes")
	p.AwaitDegraded(nodeB)
}
