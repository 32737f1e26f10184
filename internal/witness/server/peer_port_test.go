package server

import (
	"context"
	"fmt"
	"net"
	"net/http/httptrace"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/cluster"
	"twindisk/internal/tools/provision"
)

// listenWithFullBacklog returns an address for which the kernel drops each SYN, as the network does for a dead host.
func listenWithFullBacklog(t *testing.T) string {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Close(fd)) })
	require.NoError(t, unix.Bind(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	require.NoError(t, unix.Listen(fd, 0))
	bound, err := unix.Getsockname(fd)
	require.NoError(t, err)
	address := fmt.Sprintf("127.0.0.1:%d", bound.(*unix.SockaddrInet4).Port)
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	return address
}

func createSettings(t *testing.T) *config.Witness {
	fleet := provision.Fleet(t.TempDir())
	addresses, err := cluster.ChooseAddresses(1)
	require.NoError(t, err)
	require.NoError(t, fleet.CreateWitness(provision.WitnessOptions{Addresses: addresses, DataDirectory: "data", RunDirectory: "."}))
	settings, err := config.LoadWitness(fleet.WitnessConfigPath(fleet.ListMembers()[0]))
	require.NoError(t, err)
	return settings
}

func listenWithoutEtcd(t *testing.T, settings *config.Witness) (port *peerPort, serve func(), err error) {
	lists, err := loadAccessLists(settings.TLS)
	require.NoError(t, err)
	etcdConfig, err := newEtcdConfig(settings, &gate{lists: lists})
	require.NoError(t, err)
	return listenOnPeerPort(settings, etcdConfig.PeerTLSInfo, lists.revoked, false)
}

// A member that stops at once may close its port before the goroutine of serve has run.
func TestCloseReleasesThePortBeforeServe(t *testing.T) {
	settings := createSettings(t)
	for range 2 {
		port, _, err := listenWithoutEtcd(t, settings)
		require.NoError(t, err)
		port.close()
	}
}

func TestDialsToADeadMemberAreBounded(t *testing.T) {
	t.Parallel()
	settings := createSettings(t)
	port, _, err := listenWithoutEtcd(t, settings)
	require.NoError(t, err)
	t.Cleanup(port.close)

	var pendingCount atomic.Int32
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{
		ConnectStart: func(string, string) { pendingCount.Add(1) },
		ConnectDone:  func(string, string, error) { pendingCount.Add(-1) },
	})
	address := listenWithFullBacklog(t)
	for range 2 * maxMemberConnectionCount {
		callContext, cancel := context.WithTimeout(ctx, time.Millisecond)
		require.Error(t, port.callMember(callContext, address, "/", nil, nil))
		cancel()
		require.LessOrEqual(t, int(pendingCount.Load()), maxMemberConnectionCount)
	}
	require.Eventually(t, func() bool { return pendingCount.Load() == 0 }, 10*setupTimeout, memberTimeout)
}
