package e2e_test

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/tools/cluster"
	"twindisk/internal/tools/guest/client"
	"twindisk/test/pairtest"
)

// firstBlockOffset is the position of the first block's number in a frame header.
const firstBlockOffset = 16

// bitFlip changes the byte at distance from the start of marker.
type bitFlip struct {
	marker   []byte
	distance int
}

// flippingProxy forwards connections to the secondary, and applies nextFlip once.
type flippingProxy struct {
	nextFlip atomic.Pointer[bitFlip]
	// connectGate holds new connections while it is locked.
	connectGate     sync.RWMutex
	connectionCount atomic.Int64
	// flipsLargeRead changes one byte of the next read of over 16 KiB, whatever its content.
	flipsLargeRead atomic.Bool
}

// listen returns the address that stands for target.
func (p *flippingProxy) listen(t *testing.T, target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			source, err := listener.Accept()
			if err != nil {
				return
			}
			p.connectionCount.Add(1)
			go p.forward(source, target)
		}
	}()
	return listener.Addr().String()
}

func (p *flippingProxy) forward(source net.Conn, target string) {
	defer source.Close()
	p.connectGate.RLock()
	destination, err := net.Dial("tcp", target)
	p.connectGate.RUnlock()
	if err != nil {
		return
	}
	defer destination.Close()
	go func() {
		_, _ = io.Copy(source, destination) // Any end of the stream closes both connections.
		source.Close()
	}()
	for buffer := make([]byte, mib); err == nil; {
		var length int
		if length, err = source.Read(buffer); err != nil {
			return
		}
		if flip := p.nextFlip.Load(); flip != nil {
			if index := bytes.Index(buffer[:length], flip.marker); index >= wire.HeaderSize && p.nextFlip.CompareAndSwap(flip, nil) {
				buffer[index+flip.distance] ^= 1
			}
		}
		if length > 16*kib && p.flipsLargeRead.CompareAndSwap(true, false) {
			buffer[length/2] ^= 1
		}
		_, err = destination.Write(buffer[:length])
	}
}

// startPair returns a pair with one volume, whose primary sends through the proxy.
func (p *flippingProxy) startPair(t *testing.T, plaintext bool) *pair {
	return startPair(t, cluster.Options{Volumes: 1, Plaintext: plaintext, Configure: func(settings *config.Node) {
		setLongTimeouts(settings)
		if settings.Node == block.NodeA {
			settings.PeerAddress = p.listen(t, settings.PeerAddress)
		}
	}})
}

func TestLargeWritesSurviveABitFlipOnALane(t *testing.T) {
	t.Parallel()
	var proxy flippingProxy
	p := proxy.startPair(t, false)
	d := p.a.openDisk(client.VhostUser, "vm00", client.Options{})
	write := func(data []byte) {
		var results []chan error
		for offset := 0; offset < len(data); offset += 128 * kib {
			results = append(results, d.submit(client.Request{Op: client.OpWrite, Offset: int64(offset), Data: data[offset:][:128*kib]}))
		}
		for _, result := range results {
			require.NoError(t, d.waitForResult(result))
		}
	}
	expectedCount := proxy.connectionCount.Load()
	data := pairtest.GenerateData(1, 2*mib)
	proxy.flipsLargeRead.Store(true)
	pairtest.WaitUntil(t, "the primary reconnects", func() bool {
		write(data)
		return proxy.connectionCount.Load() > expectedCount
	})
	d.requireContent(0, data[:128*kib])
	p.requireIdenticalCopies()
}

func TestNetworkFlipsBitsOnPlaintextLink(t *testing.T) {
	t.Parallel()
	var proxy flippingProxy
	p := proxy.startPair(t, true)
	d := p.a.openDisk(client.VhostUser, "vm00", client.Options{})
	for index, distance := range []int{7, firstBlockOffset - wire.HeaderSize} {
		data, offset := pairtest.GenerateData(uint64(index), 4*kib), int64(index+1)*mib
		imageBefore, err := os.ReadFile(p.b.settings.ImagePath("vm00"))
		require.NoError(t, err)
		var result chan error
		func() {
			proxy.connectGate.Lock()
			defer proxy.connectGate.Unlock()
			proxy.nextFlip.Store(&bitFlip{marker: data[:16], distance: distance})
			result = d.submit(client.Request{Op: client.OpWrite, Offset: offset, Data: data})
			pairtest.WaitUntil(t, "the flip is counted", func() bool { return p.b.getStatus().Counters.DigestFailures == int64(index+1) })
			require.True(t, string(imageBefore) == pairtest.ReadText(p.b.settings.ImagePath("vm00")), "the damaged frame reached the disk")
		}()
		require.NoError(t, d.waitForResult(result))
		d.requireContent(offset, data)
		p.requireIdenticalCopies()
	}
	require.EqualValues(t, 2, p.b.getStatus().Counters.DigestFailures)
}
