package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBothEndsUseLossBasedCongestionControl(t *testing.T) {
	dialed, accepted := connectPair(t, false)
	for _, connection := range []Connection{dialed, accepted} {
		name, err := unix.GetsockoptString(connection.(*tcpConnection).fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		require.NoError(t, err)
		require.Equal(t, congestionControl, name)
		connection.Close()
	}
}
