package server_test

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/membership"
	"twindisk/internal/witness"
)

// startDelayProxy returns an address that leads to target, whose replies arrive delay late.
func startDelayProxy(t *testing.T, target string, delay *atomic.Int64) string {
	host, _, err := net.SplitHostPort(target)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0")) // The witness's certificate names its host.
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go forwardWithDelay(client, target, delay)
		}
	}()
	return listener.Addr().String()
}

// forwardWithDelay ignores errors, which end the connection.
func forwardWithDelay(client net.Conn, target string, delay *atomic.Int64) {
	defer client.Close()
	server, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	go func() {
		defer server.Close()
		_, _ = io.Copy(server, client)
	}()
	type chunk struct {
		data  []byte
		dueAt time.Time
	}
	chunks := make(chan chunk, 1024)
	go func() {
		defer close(chunks)
		for {
			buffer := make([]byte, 16<<10)
			length, err := server.Read(buffer)
			if err != nil {
				return
			}
			chunks <- chunk{buffer[:length], time.Now().Add(time.Duration(delay.Load()))}
		}
	}()
	for next := range chunks {
		time.Sleep(time.Until(next.dueAt))
		_, _ = client.Write(next.data)
	}
}

func TestLeaseIsRenewedAtSlowWitness(t *testing.T) {
	w := startWitness(t, 1)
	settings := w.createPair("pair1")
	directClient := w.dial(settings, "pair1")
	var delay atomic.Int64
	settings.Endpoints = []string{startDelayProxy(t, settings.ListAddresses()[0], &delay)}
	client := w.dial(settings, "pair1")
	w.swap(client, membership.Record{}, firstRecord)

	delay.Store(int64(witness.CallTimeout * 6 / 5))
	snapshot := w.read(client)
	for renewedAt := time.Second; renewedAt <= 2*time.Second; renewedAt += time.Second {
		var err error
		snapshot, err = client.Swap(snapshot, firstRecord, membership.Lease{RenewedAt: renewedAt})
		require.NoError(t, err)
		require.Equal(t, renewedAt, snapshot.Lease.RenewedAt)
	}

	// Without its read, a swap must still be conditional on the lease.
	other := membership.Lease{RenewedAt: time.Hour}
	w.retryUntilSuccess(func() error {
		_, err := directClient.Swap(snapshot, firstRecord, other)
		return err
	})
	snapshot, err := client.Swap(snapshot, firstRecord, membership.Lease{RenewedAt: 3 * time.Second})
	require.NoError(t, err)
	require.Equal(t, other, snapshot.Lease)
}
