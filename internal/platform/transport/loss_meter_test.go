package transport

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBothEndsRetransmitEarly(t *testing.T) {
	dialed, accepted := connectPair(t, false)
	defer dialed.Close()
	defer accepted.Close()
	for _, connection := range []Connection{dialed, accepted} {
		microseconds, err := unix.GetsockoptInt(connection.(*tcpConnection).fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US)
		if errors.Is(err, unix.ENOPROTOOPT) {
			t.Skip("TCP_RTO_MIN_US needs Linux 6.15")
		}
		require.NoError(t, err)
		require.LessOrEqual(t, microseconds, 20_000)
	}
}

func TestDroppedSegmentCountsAsLost(t *testing.T) {
	dialed, accepted := connectPair(t, true)
	defer dialed.Close()
	defer accepted.Close()
	senderFD, receiverFD := dialed.(*tcpConnection).fd, accepted.(*tcpConnection).fd
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	require.NoError(t, unix.SetsockoptSockFprog(receiverFD, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	_, err := unix.Write(senderFD, []byte{1})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		info, err := unix.GetsockoptTCPInfo(senderFD, unix.IPPROTO_TCP, unix.TCP_INFO)
		return err == nil && countSegments(info).lost > 0 && countSegments(info).sent > 1
	}, eventTimeout, time.Millisecond)
}

func TestOnlyLastingLossCausesAWarning(t *testing.T) {
	var network TCPNetwork
	var now time.Duration
	// The call ends the period of the previous one.
	addPeriod := func(sent, lost uint32) []string {
		now += lossPeriod
		network.loss.addSample(now, segmentCounts{sent, lost})
		return network.ListWarnings()
	}
	const minusOne = ^uint32(0)
	for _, counts := range []segmentCounts{{1000, minLostCount - 1}, {1_000_000, 499}, {1000, minusOne}} {
		for range 2 * minLossyPeriodCount {
			require.Empty(t, addPeriod(counts.sent, counts.lost))
		}
	}
	for range minLossyPeriodCount {
		require.Empty(t, addPeriod(10_000, 100))
	}
	warnings := addPeriod(10_000, 0)
	require.Len(t, warnings, 1)
	require.Contains(t, warnings[0], "loses 1% of")
	require.Empty(t, addPeriod(10_000, 0))
}
