package nbd

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

// getAccountState returns the memory of the export's connections as they count it, and how many wait for the account and for their clients.
func (f *fixture) getAccountState() (heldBytes, waitingCount, stalledCount int) {
	f.clients.mutex.Lock()
	group := f.clients.groups[f.device]
	f.clients.mutex.Unlock()
	if group == nil { // A client joins after its handshake.
		return 0, 0, 0
	}
	shared := group.account
	f.loop.Call(func() {
		waitingCount = len(shared.waiting)
		for c := range shared.connections {
			if heldBytes += c.countHeldBytes(); c.isWaitingForClient() {
				stalledCount++
			}
		}
	})
	return heldBytes, waitingCount, stalledCount
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !condition(); time.Sleep(time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout: %s", description)
	}
}

// startStalledClient sends input in the background, and receives nothing.
func (f *fixture) startStalledClient(t *testing.T, input []byte) *net.UnixConn {
	conn := f.connect(t)
	go func() { _, _ = conn.Write(input) }() // The server may close first.
	return conn
}

func TestManyStalledClientsHoldBoundedMemory(t *testing.T) {
	for name, input := range map[string][]byte{
		"large reads":      bytes.Repeat(encodeRequest(commandRead, 0, 0, block.MaxChunkSize), 64),
		"small reads":      bytes.Repeat(encodeRequest(commandRead, 0, 0, block.Size), 2000),
		"longest read":     encodeRequest(commandRead, 0, 0, maxPayloadSize),
		"invalid commands": bytes.Repeat(encodeRequest(99, 0, 0, 0), 20_000),
		"partial write":    encode(encodeRequest(commandWrite, 0, 0, block.MaxChunkSize), "x"),
		"rejected write":   encode(encodeRequest(commandWrite, 0, deviceSize, block.MaxChunkSize), "x"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			f.device.SetBufferLimit(1000)
			const clientCount = 72
			for range clientCount {
				f.startStalledClient(t, input)
			}
			other := f.connect(t)
			waitUntil(t, "a stalled client is disconnected", func() bool {
				heldBytes, _, _ := f.getAccountState()
				require.Less(t, heldBytes, maxAccountBytes+1<<20)
				return f.openCount.Load() <= clientCount
			})
			waitUntil(t, "no client holds a buffer of the device", func() bool { return f.device.GetStatistics().Admitted == 0 })
			send(t, other, encodeRequest(commandFlush, 0, 0, 0))
			require.Zero(t, receiveErrorCode(t, other))
		})
	}
}

// A copying tool stops reading on all of its connections while its destination is slow.
func TestEightStalledClientsDelayNobody(t *testing.T) {
	f := newFixture(t)
	f.device.SetBufferLimit(1000)
	data := generateData(8 << 20)
	f.device.WriteBytes(0, data)
	var readers []*net.UnixConn
	for range 8 {
		readers = append(readers, f.startStalledClient(t, encodeRequest(commandRead, 0, 0, uint32(len(data)))))
		waitUntil(t, "the client stalls", func() bool {
			_, _, stalledCount := f.getAccountState()
			return stalledCount == len(readers) && f.device.GetStatistics().Admitted == 0
		})
	}
	other := f.connect(t)
	send(t, other, encodeRequest(commandFlush, 0, 0, 0))
	require.Zero(t, receiveErrorCode(t, other))
	_, waitingCount, stalledCount := f.getAccountState()
	require.Equal(t, []int{0, 8}, []int{waitingCount, stalledCount})
	for _, reader := range readers {
		require.Zero(t, receiveErrorCode(t, reader))
		require.True(t, bytes.Equal(data, receive(t, reader, len(data))))
	}
}

func TestEveryBusyClientGetsItsTurn(t *testing.T) {
	f := newFixture(t)
	f.device.SetBufferLimit(16)
	const clientCount, requestCount = 50, 40
	results := make(chan error, clientCount)
	for range clientCount {
		conn := f.connect(t)
		send(t, conn, bytes.Repeat(encodeRequest(commandRead, 0, 0, block.MaxChunkSize), requestCount))
		go func() {
			_, err := io.CopyN(io.Discard, conn, requestCount*(16+block.MaxChunkSize))
			results <- err
		}()
	}
	for range clientCount {
		require.NoError(t, <-results)
	}
}

func TestConnectionLimitEvictsFromTheLargestGroup(t *testing.T) {
	var set clientSet
	var evicted []int
	exports := []Export{{Device: &struct{ block.Device }{}}, {Device: &struct{ block.Device }{}}}
	addClient := func(number int) *client {
		added := &client{disconnect: func() { evicted = append(evicted, number) }}
		set.add(added)
		return added
	}
	for number := range MaxConnections {
		set.joinExport(addClient(number), exports[min(1, number%4)])
	}
	require.Empty(t, evicted)
	set.joinExport(addClient(MaxConnections), exports[0])
	require.Equal(t, []int{MaxConnections - 1}, evicted)

	// Clients that never finish their negotiation end up replacing each other.
	for number := range MaxConnections {
		addClient(-1 - number)
	}
	require.Contains(t, evicted, -1)
	require.Len(t, set.groups[exports[0].Device].oldestFirst, MaxConnections/4+1)
	for _, member := range set.list() {
		set.remove(member)
	}
	require.Empty(t, set.groups)
}
