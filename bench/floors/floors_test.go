// Package floors times the work that no implementation of a write can avoid, each stage by itself and on one CPU.
// bench/stages.sh prints these floors beside the benchmarks of the product's stages.
package floors

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/platform/socket"
	"twindisk/internal/storage/checksum"
)

const (
	// coldSize exceeds a CPU's caches, as guest memory and the images do.
	coldSize      = 256 << 20
	tlsRecordSize = 16 << 10
)

// runSizes calls measure with random data of a small write, and of the largest part of a large one.
func runSizes(b *testing.B, measure func(b *testing.B, data []byte)) {
	for _, size := range []int{block.Size, block.MaxChunkSize} {
		b.Run(fmt.Sprint("size=", size), func(b *testing.B) {
			data := make([]byte, size)
			_, _ = rand.Read(data) // It never fails.
			b.SetBytes(int64(size))
			measure(b, data)
		})
	}
}

// advanceOffset visits each multiple of size below coldSize, in an order that no hardware prefetcher follows.
func advanceOffset(offset, size int) int { return (5*offset + size) % coldSize }

func BenchmarkFreezeCopy(b *testing.B) {
	guestMemory := make([]byte, coldSize)
	_, _ = rand.Read(guestMemory)
	runSizes(b, func(b *testing.B, data []byte) {
		for offset := 0; b.Loop(); offset = advanceOffset(offset, len(data)) {
			copy(data, guestMemory[offset:])
		}
	})
}

func BenchmarkChecksum(b *testing.B) {
	runSizes(b, func(b *testing.B, data []byte) {
		for b.Loop() {
			for offset := 0; offset < len(data); offset += block.Size {
				checksum.Compute(data[offset:][:block.Size])
			}
		}
	})
}

func newGCM(key []byte) (cipher.AEAD, error) {
	blockCipher, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(blockCipher)
}

// BenchmarkCipher encrypts with each cipher of TLS 1.3, in records of the largest size.
func BenchmarkCipher(b *testing.B) {
	for _, suite := range []struct {
		name    string
		keySize int
		newAEAD func(key []byte) (cipher.AEAD, error)
	}{{"aes-128-gcm", 16, newGCM}, {"aes-256-gcm", 32, newGCM}, {"chacha20-poly1305", 32, chacha20poly1305.New}} {
		b.Run(suite.name, func(b *testing.B) {
			aead, err := suite.newAEAD(make([]byte, suite.keySize))
			require.NoError(b, err)
			nonce, record := make([]byte, aead.NonceSize()), make([]byte, 0, tlsRecordSize+aead.Overhead())
			runSizes(b, func(b *testing.B, data []byte) {
				for b.Loop() {
					for offset := 0; offset < len(data); offset += tlsRecordSize {
						aead.Seal(record, nonce, data[offset:min(offset+tlsRecordSize, len(data))], nil)
					}
				}
			})
		})
	}
}

func connectLoopback(b *testing.B) (fds [2]int) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(b, err)
	defer listener.Close()
	dialed, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(b, err)
	accepted, err := listener.AcceptTCP()
	require.NoError(b, err)
	for index, connection := range []*net.TCPConn{dialed, accepted} {
		fds[index], err = socket.Detach(connection)
		require.NoError(b, err)
		b.Cleanup(func() { _ = unix.Close(fds[index]) })
	}
	return fds
}

// BenchmarkSocket passes the data and a reply over TCP. On loopback, a send includes the receiver's TCP input.
func BenchmarkSocket(b *testing.B) {
	runSizes(b, func(b *testing.B, data []byte) {
		fds, input := connectLoopback(b), make([]byte, len(data))
		var times [2]time.Duration
		transfer := func(senderIndex int, message []byte) {
			for sentCount, receivedCount := 0, 0; receivedCount < len(message); {
				start := time.Now()
				count, _ := unix.Write(fds[senderIndex], message[sentCount:])
				sentCount += max(count, 0)
				sentAt := time.Now()
				count, _ = unix.Read(fds[1-senderIndex], input)
				receivedCount += max(count, 0)
				times[senderIndex] += sentAt.Sub(start)
				times[1-senderIndex] += time.Since(sentAt)
			}
		}
		for b.Loop() {
			transfer(0, data)
			transfer(1, data[:64])
		}
		b.ReportMetric(float64(times[0])/float64(b.N), "primary-ns/op")
		b.ReportMetric(float64(times[1])/float64(b.N), "secondary-ns/op")
	})
}

// BenchmarkImageWrite overwrites a file in memory.
func BenchmarkImageWrite(b *testing.B) {
	fd, err := unix.MemfdCreate("image", unix.MFD_CLOEXEC)
	require.NoError(b, err)
	defer unix.Close(fd)
	_, err = unix.Pwrite(fd, make([]byte, coldSize), 0)
	require.NoError(b, err)
	runSizes(b, func(b *testing.B, data []byte) {
		for offset := 0; err == nil && b.Loop(); offset = advanceOffset(offset, len(data)) {
			_, err = unix.Pwrite(fd, data, int64(offset))
		}
		require.NoError(b, err)
	})
}

// BenchmarkInterrupt signals an eventfd for which no thread sleeps.
func BenchmarkInterrupt(b *testing.B) {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	require.NoError(b, err)
	defer unix.Close(fd)
	for increment := []byte{1, 0, 0, 0, 0, 0, 0, 0}; err == nil && b.Loop(); {
		_, err = unix.Write(fd, increment)
	}
	require.NoError(b, err)
}
