package dialer

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const connectTimeout = time.Second

// newDialer returns a Dialer whose lookups call lookUpHost.
func newDialer(address, cachePath string, lookUpHost func() (string, error)) *Dialer {
	d := New(address, cachePath)
	d.lookUpHost = func(ctx context.Context, _, _ string) ([]netip.Addr, error) {
		result, err := lookUpHost()
		if err = errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		return []netip.Addr{netip.MustParseAddr(result)}, nil
	}
	return d
}

func startListener(t *testing.T) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	return net.JoinHostPort("peer.test", port)
}

func dialOnce(t *testing.T, d *Dialer) error {
	connection, err := d.Dial(t.Context(), connectTimeout, nil)
	if err != nil {
		return err
	}
	return connection.Close()
}

func TestLookupMayOutlastConnectTimeout(t *testing.T) {
	require.NoError(t, dialOnce(t, newDialer(startListener(t), "", func() (string, error) {
		time.Sleep(connectTimeout + lookupWaitTimeout)
		return "127.0.0.1", nil
	})))
}

func TestNextProcessConnectsWithoutNameServers(t *testing.T) {
	address, cachePath := startListener(t), filepath.Join(t.TempDir(), "addresses")
	errNoAnswer := errors.New("no name server answers")
	failLookup := func() (string, error) { return "", errNoAnswer }
	require.ErrorIs(t, dialOnce(t, newDialer(address, cachePath, failLookup)), errNoAnswer)
	require.NoError(t, dialOnce(t, newDialer(address, cachePath, func() (string, error) { return "127.0.0.1", nil })))

	require.NoError(t, dialOnce(t, newDialer(address, cachePath, failLookup)))
	require.NoError(t, dialOnce(t, newDialer(address, cachePath, func() (string, error) { <-t.Context().Done(); return failLookup() })))
	require.ErrorIs(t, dialOnce(t, newDialer("other-"+address, cachePath, failLookup)), errNoAnswer)
}

func TestSlowLookupReplacesOutdatedAddress(t *testing.T) {
	address, cachePath := startListener(t), filepath.Join(t.TempDir(), "addresses")
	require.Error(t, dialOnce(t, newDialer(address, cachePath, func() (string, error) { return "127.0.0.2", nil })))
	d := newDialer(address, cachePath, func() (string, error) { time.Sleep(3 * lookupWaitTimeout); return "127.0.0.1", nil })
	require.Eventually(t, func() bool { return dialOnce(t, d) == nil }, time.Minute, lookupWaitTimeout)
}
