package e2e_test

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"twindisk/internal/base/block"
	"twindisk/internal/control/membership"
	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/pki"
	"twindisk/internal/platform/transport"
	"twindisk/internal/serve/nbd"
	"twindisk/internal/tools/cluster"
	"twindisk/internal/tools/guest/client"
	"twindisk/internal/witness"
	"twindisk/test/pairtest"
)

// refusalTimeout is below NBD's negotiation timeout, which therefore cannot pass for a refusal.
const refusalTimeout = 8 * time.Second

func encodeFields(t *testing.T, order binary.ByteOrder, fields ...any) (encoded []byte) {
	for _, field := range fields {
		var err error
		encoded, err = binary.Append(encoded, order, field)
		require.NoError(t, err)
	}
	return encoded
}

func openConnection(t *testing.T, network, address string) (connection net.Conn) {
	t.Helper()
	pairtest.WaitUntil(t, "the listen queue of "+address+" has room", func() bool {
		var err error
		connection, err = net.Dial(network, address)
		return err == nil
	})
	t.Cleanup(func() { connection.Close() })
	return connection
}

// requireRefusal sends request, requires that the server closes connection, and returns its output.
func requireRefusal(t *testing.T, connection net.Conn, request []byte) string {
	t.Helper()
	require.NoError(t, connection.SetDeadline(time.Now().Add(refusalTimeout)))
	_, writeErr := connection.Write(request)
	output, readErr := io.ReadAll(connection)
	require.NotErrorIs(t, errors.Join(writeErr, readErr), os.ErrDeadlineExceeded)
	return string(output)
}

func TestForeignCredentialsAreRefused(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{Pairs: 2, Volumes: 1, Configure: setLongTimeouts})
	guests := p.a.startLoad(1)
	loadTLS := func(files pki.Files) *tls.Config {
		settings, err := pki.NewClientConfig(files)
		require.NoError(t, err)
		return settings
	}
	witnessClient, err := witness.Dial(p.a.settings.Witness, "pair0")
	require.NoError(t, err)
	defer witnessClient.Close()
	readRecord := func() (record membership.Record) {
		pairtest.WaitUntil(t, "the witness answers", func() bool {
			snapshot, err := witnessClient.Read()
			record = snapshot.Record
			return err == nil
		})
		return record
	}
	recordBefore := readRecord()

	const recordKey = "/twindisk/pairs/pair0/state/record"
	callWitness := func(settings *tls.Config, operation clientv3.Op, timeout time.Duration) (clientv3.OpResponse, error) {
		etcd, err := clientv3.New(clientv3.Config{Endpoints: p.a.settings.Witness.ListAddresses(), TLS: settings, Logger: zap.NewNop()})
		require.NoError(t, err)
		defer etcd.Close()
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return etcd.Do(ctx, operation)
	}
	response, err := callWitness(loadTLS(p.a.settings.TLS), clientv3.OpGet(recordKey), pairtest.WaitTimeout)
	require.NoError(t, err)
	require.Len(t, response.Get().Kvs, 1, "the pair's own certificate reads recordKey")

	otherPair, err := config.LoadNode(cluster.NodeConfigPath(p.Directory, 1, block.NodeA))
	require.NoError(t, err)
	anonymous := &tls.Config{RootCAs: loadTLS(p.a.settings.TLS).RootCAs}
	for _, operation := range []clientv3.Op{
		clientv3.OpGet(recordKey), clientv3.OpPut(recordKey, "{}"), clientv3.OpDelete(recordKey), clientv3.OpDelete("/twindisk/", clientv3.WithPrefix()),
	} {
		_, err = callWitness(loadTLS(otherPair.TLS), operation, pairtest.WaitTimeout)
		require.True(t, errors.Is(err, rpctypes.ErrPermissionDenied) || status.Code(err) == codes.PermissionDenied, "neither etcd nor the quota denied the request: %v", err)
		_, err = callWitness(anonymous, operation, 500*time.Millisecond) // etcd's client repeats a refused handshake.
		require.Error(t, err)
	}

	// The header names no current session, so that the accepted one has no effect either.
	hello := encodeFields(t, binary.BigEndian, transport.ProtocolVersion, false, transport.ConnectionHeader{ControlID: 1, LinkID: 1})
	_, peerTLS, err := pki.NewReplicationConfigs(p.a.settings.TLS, "pair0", block.NodeA)
	require.NoError(t, err)
	greetSecondary := func(settings *tls.Config) (reply string) {
		settings.ServerName = peerTLS.ServerName
		return requireRefusal(t, tls.Client(openConnection(t, "tcp", p.b.settings.ListenAddress), settings), hello)
	}
	require.Len(t, greetSecondary(peerTLS), len(hello), "the peer's certificate gets a reply")
	for _, settings := range []*tls.Config{anonymous, loadTLS(otherPair.TLS), loadTLS(p.b.settings.TLS)} {
		require.Empty(t, greetSecondary(settings))
	}

	guests.Finish()
	require.Equal(t, recordBefore, readRecord())
	p.requireIdenticalCopies()
	p.requireNoLinkFault()
}

func TestOversizedRequestsAreRefused(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{Volumes: 3, Configure: setLongTimeouts})
	guests := p.a.startLoad(2)
	const oversized, optionMagic, requestMagic = uint32(1 << 31), uint64(0x49484156454f5054), uint32(0x25609513)
	const clientFlags, optionExportName, commandWrite, setMemoryTable = uint32(3), uint32(1), uint16(1), uint32(5)
	settings := p.a.settings
	for _, request := range []struct {
		network, address string
		content          []byte
	}{
		{"unix", settings.NBDSocketPath(), encodeFields(t, binary.BigEndian, clientFlags, optionMagic, optionExportName, oversized)},
		{"unix", settings.NBDSocketPath(), encodeFields(t, binary.BigEndian, clientFlags, optionMagic, optionExportName, uint32(4), []byte("vm02"),
			requestMagic, uint16(0), commandWrite, uint64(1), uint64(0), oversized)},
		{"unix", settings.VhostSocketPath("vm02"), encodeFields(t, binary.LittleEndian, setMemoryTable, uint32(1), oversized)},
		{"unix", settings.ControlSocketPath(), fmt.Appendf(nil, "POST /v1/create-volume HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n%s", oversized, strings.Repeat(" ", mib))},
		{"tcp", settings.ListenAddress, slices.Repeat([]byte{0xff}, mib)},
	} {
		requireRefusal(t, openConnection(t, request.network, request.address), request.content)
	}
	p.a.openDisk(client.VhostUser, "vm02", client.Options{}).requireContent(0, make([]byte, mib))
	guests.Finish()
	p.requireIdenticalCopies()
	p.requireNoLinkFault()
}

func TestConnectionFloodsLeaveGuestsRunning(t *testing.T) {
	t.Parallel()
	p := startPair(t, cluster.Options{Volumes: 3, Configure: func(settings *config.Node) {
		setLongTimeouts(settings)
		enableMetrics(t)(settings)
	}})
	guests, nbdGuest := p.a.startLoad(2), p.a.openNBD("vm02")
	var connections []net.Conn
	flood := func(network, address string, count int) (last net.Conn) {
		for range count {
			last = openConnection(t, network, address)
			connections = append(connections, last)
		}
		return last
	}
	// Connections past negotiation never time out, so they keep the server at its limit.
	for range nbd.MaxConnections - 1 {
		connection := flood("unix", p.a.settings.NBDSocketPath(), 1)
		_, err := connection.Write([]byte("\x00\x00\x00\x03IHAVEOPT\x00\x00\x00\x01\x00\x00\x00\x04vm02"))
		require.NoError(t, err)
	}
	flood("unix", p.a.settings.NBDSocketPath(), 500)
	require.Empty(t, requireRefusal(t, flood("unix", p.a.settings.VhostSocketPath("vm00"), 500), nil))
	flood("unix", p.a.settings.ControlSocketPath(), 500)
	flood("tcp", p.a.settings.MetricsAddress, 500)
	for _, n := range p.getNodes() {
		flood("tcp", n.settings.ListenAddress, 1000)
	}

	// The operator still reaches the node, and the node its peer, with new connections.
	p.a.runCommand("volume", "create", "new", "--size", "1MiB")
	newGuest := p.a.openNBD("new")
	newGuest.writeAndFlush(0, pairtest.GenerateData(2, mib))
	newGuest.Close()
	nbdGuest.writeAndFlush(0, pairtest.GenerateData(1, mib))
	guests.WaitForSeconds(1)
	for _, connection := range connections {
		connection.Close()
	}
	pairtest.WaitUntil(t, "NBD accepts connections again", func() bool {
		d, err := client.Open(client.NodeTarget(client.NBD, p.a.directory, "vm02"), client.Options{})
		if err == nil {
			d.Close()
		}
		return err == nil
	})
	t.Logf("longest stall: %.0f ms", guests.Finish().LongestStallMs)
	p.requireIdenticalCopies()
	p.requireNoLinkFault()
}
