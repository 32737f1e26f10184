package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBothEndsUseLinearTimeouts(t *testing.T) {
	dialed, accepted := connectPair(t, false)
	for _, connection := range []Connection{dialed, accepted} {
		isEnabled, err := unix.GetsockoptInt(connection.(*tcpConnection).fd, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS)
		require.NoError(t, err)
		require.Equal(t, 1, isEnabled)
		connection.Close()
	}
}
