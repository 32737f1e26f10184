package forwarding_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/pki"
	"twindisk/internal/tools/guest/client"
	"twindisk/test/campaign/powerloss"
	"twindisk/test/pairtest"
)

// revokePeerKey lists the key of the peer of node on node alone, and returns once node has read that.
func (f fixture) revokePeerKey(node block.NodeID) {
	listPath := filepath.Join(filepath.Dir(f.LoadConfig(node).TLS.CA), pki.RevocationFileName)
	_, err := pki.RevokeKey(listPath, f.LoadConfig(node.Peer()).TLS, "test")
	require.NoError(f.t, err)
	f.WaitUntil("the node has read the list", func() bool {
		return strings.Contains(pairtest.ReadText(f.GetPath(node, "node.log")), "revoked keys has grown")
	})
}

// waitForUnansweredWrite repeats a write, since a node's loops close their connections in parallel with its log.
func (f fixture) waitForUnansweredWrite(disk *client.Disk) {
	f.t.Helper()
	f.WaitUntil("a forwarded write gets no reply", func() bool {
		ctx, cancel := context.WithTimeout(f.t.Context(), 3*time.Second)
		defer cancel()
		return disk.Write(ctx, 0, make([]byte, block.Size)) != nil
	})
}

func TestRevokedSecondaryCannotForward(t *testing.T) {
	for name, isPlaintext := range map[string]bool{"TLS": false, "plaintext": true} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, 1, func(node *config.Node) { node.Plaintext = isPlaintext })
			disk := f.openDisk(f.attachVolume(nodeB, "vm00"), client.Options{})
			f.writeData(disk, 1)
			f.revokePeerKey(nodeA)
			f.waitForUnansweredWrite(disk)
			f.AwaitDegraded(nodeA)
		})
	}
}

func TestNodeWithoutADiskStopsForwardingToARevokedPrimary(t *testing.T) {
	f := startFixture(t, 1)
	disk := f.openDisk(f.getTarget(nodeA, client.VhostUser, "vm00"), client.Options{ReconnectTimeout: pairtest.WaitTimeout})
	f.setDiskFault(nodeA, powerloss.FailingWrites)
	f.writeData(disk, 1)
	f.AwaitDegraded(nodeB)
	f.StopNodes(syscall.SIGTERM, nodeA)
	directory := f.LoadConfig(nodeA).MetadataDirectory()
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	f.StartNodes(nodeA)
	f.writeData(disk, 2)
	f.revokePeerKey(nodeA)
	f.waitForUnansweredWrite(disk)
}
