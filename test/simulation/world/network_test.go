package world_test

import (
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/platform/transport"
	"twindisk/test/simulation/world"
)

// testEnd is a node that reads everything from one stream.
type testEnd struct {
	*testNode
	stream     transport.Stream
	received   []byte
	err        error
	readyCount int
	buffer     [1000]byte
}

func (e *testEnd) open(connection transport.Connection) {
	e.executor.Post(func() { e.stream = connection.Open(e.executor, e.readAll) })
}

func (e *testEnd) readAll() {
	e.readyCount++
	for count := 1; count > 0; {
		count, e.err = e.stream.Read(e.buffer[:])
		e.received = append(e.received, e.buffer[:count]...)
	}
}

func (e *testEnd) write(t *testing.T, data string) { e.run(t, func() { e.stream.Write([]byte(data)) }) }

func connectNodes(t testing.TB, w *world.World, volume uint64) [2]*testEnd {
	a, b := &testEnd{testNode: startNode(w, block.NodeA)}, &testEnd{testNode: startNode(w, block.NodeB)}
	expected := transport.ConnectionHeader{ControlID: 5, LinkID: volume}
	b.process.Network().Accept(func(header transport.ConnectionHeader, connection transport.Connection) {
		require.Equal(t, expected, header)
		b.open(connection)
	})
	a.process.Network().Dial(expected, func(connection transport.Connection, err error) {
		require.NoError(t, err)
		a.open(connection)
	})
	require.True(t, w.RunUntil(time.Second, func() bool { return a.stream != nil && b.stream != nil }))
	return [2]*testEnd{a, b}
}

func runWithConnection(t *testing.T, volume uint64, scenario func(w *world.World, a, b *testEnd)) {
	for seed := range uint64(seedCount) {
		w := world.New(seed, world.DefaultConfig())
		ends := connectNodes(t, w, volume)
		scenario(w, ends[0], ends[1])
	}
}

func TestOneWayCutDelaysDataInOrder(t *testing.T) {
	runWithConnection(t, 1, func(w *world.World, a, b *testEnd) {
		w.Network.CutFrom(block.NodeA)
		a.write(t, "first ")
		b.write(t, "reply")
		w.RunFor(time.Second)
		require.Empty(t, b.received)
		require.Equal(t, "reply", string(a.received))
		w.Network.Heal()
		a.write(t, "second")
		a.run(t, a.stream.Close)
		w.RunFor(time.Second)
		require.Equal(t, "first second", string(b.received))
		require.ErrorIs(t, b.err, io.EOF)
	})
}

func TestCrashResetsAndPowerLossIsSilent(t *testing.T) {
	runWithConnection(t, 1, func(w *world.World, a, b *testEnd) {
		b.process.Crash()
		w.RunFor(time.Second)
		require.ErrorIs(t, a.err, unix.ECONNRESET)
	})
	runWithConnection(t, 1, func(w *world.World, a, b *testEnd) {
		b.process.Host.PowerOff()
		a.write(t, "heartbeat")
		w.RunFor(time.Minute)
		require.NoError(t, a.err)
		b.process.Host.PowerOn()
		w.RunFor(time.Second)
		require.ErrorIs(t, a.err, unix.ECONNRESET)
	})
}

func TestResetFailsBothEnds(t *testing.T) {
	runWithConnection(t, 1, func(w *world.World, a, b *testEnd) {
		require.True(t, w.Network.ResetRandomConnection())
		w.RunFor(time.Second)
		require.ErrorIs(t, a.err, unix.ECONNRESET)
		require.ErrorIs(t, b.err, unix.ECONNRESET)
		require.False(t, w.Network.ResetRandomConnection())
	})
}

func TestDialErrors(t *testing.T) {
	w, node := startWorld(1)
	dial := func() (result error) {
		node.process.Network().Dial(transport.ConnectionHeader{}, func(_ transport.Connection, err error) { result = err })
		w.RunFor(2 * time.Second)
		return result
	}
	require.ErrorIs(t, dial(), transport.ErrRefused)
	w.Network.CutFrom(block.NodeB)
	require.ErrorIs(t, dial(), os.ErrDeadlineExceeded)
	w.Network.Heal()
	w.Hosts[block.NodeB].StartProcess().Pause()
	require.ErrorIs(t, dial(), os.ErrDeadlineExceeded)
	w.Hosts[block.NodeB].PowerOff()
	require.ErrorIs(t, dial(), os.ErrDeadlineExceeded)
}

func TestCongestionEndsWhenThePeerReads(t *testing.T) {
	runWithConnection(t, 1, func(w *world.World, a, b *testEnd) {
		b.process.Pause()
		a.write(t, string(make([]byte, world.DefaultConfig().StreamBufferSize)))
		w.RunFor(time.Second)
		a.run(t, func() { require.True(t, a.stream.IsCongested()) })
		readyCount := a.readyCount
		b.process.Resume()
		w.RunFor(time.Second)
		require.Greater(t, a.readyCount, readyCount)
		a.run(t, func() { require.False(t, a.stream.IsCongested()) })
	})
}

func TestBitFlipsAffectOnlyVolumeConnections(t *testing.T) {
	for volume := range uint64(2) {
		runWithConnection(t, volume, func(w *world.World, a, b *testEnd) {
			w.Network.BitFlipRate = 1
			a.write(t, "payload")
			w.RunFor(time.Second)
			require.Len(t, b.received, len("payload"))
			require.Equal(t, volume == 0, string(b.received) == "payload")
		})
	}
}
