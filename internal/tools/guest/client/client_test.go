package client_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/tools/guest/client"
	"twindisk/test/support/qemutest"
)

const diskSize = 64 << 20

type fixture struct {
	*client.Disk
	daemon *qemutest.Daemon
	image  string
}

func runVariants(t *testing.T, reconnectTimeout time.Duration, test func(*testing.T, fixture)) {
	for name, variant := range map[string]struct {
		protocol client.Protocol
		options  client.Options
	}{
		"nbd":             {client.NBD, client.Options{}},
		"vhost":           {client.VhostUser, client.Options{}},
		"vhost-scattered": {client.VhostUser, client.Options{QueueCount: 4, QueueSize: 1024, SegmentSize: 4096}},
		"vhost-basic":     {client.VhostUser, client.Options{QueueSize: 16, NoIndirect: true, NoEventIndex: true}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			images := qemutest.CreateImages(t, 1, diskSize)
			daemon := qemutest.NewDaemon(t, images)
			daemon.Start()
			variant.options.ReconnectTimeout, variant.options.HandshakeTimeout = reconnectTimeout, time.Minute
			disk, err := client.Open(client.NodeTarget(variant.protocol, daemon.Directory, "vm00"), variant.options)
			require.NoError(t, err)
			defer disk.Close()
			test(t, fixture{disk, daemon, images[0]})
		})
	}
}

func generateData(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
	return data
}

func (f fixture) requireImagePrefix(t *testing.T, expected []byte) {
	image, err := os.ReadFile(f.image)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, image[:len(expected)]), "the image differs from the written data")
}

// submitSectors submits one request for each sector of data, and returns the channel of their results.
func (f fixture) submitSectors(op client.Op, data []byte) chan error {
	results := make(chan error, len(data)/512)
	for offset := 0; offset < len(data); offset += 512 {
		f.Submit(&client.Request{Op: op, Offset: int64(offset), Data: data[offset:][:512], OnDone: func(r *client.Request) { results <- r.Err }})
	}
	return results
}

func requireResults(t *testing.T, results chan error, expected error) {
	for range cap(results) {
		require.ErrorIs(t, <-results, expected)
	}
}

func TestOperationsReachTheImage(t *testing.T) {
	runVariants(t, 0, func(t *testing.T, f fixture) {
		require.EqualValues(t, diskSize, f.Info().Size)
		expected := generateData(4 << 20)
		require.NoError(t, f.Write(t.Context(), 0, expected))
		require.NoError(t, f.WriteZeroes(t.Context(), 512, 8192))
		require.NoError(t, f.Discard(t.Context(), 1<<20, 1<<20))
		require.NoError(t, f.Flush(t.Context()))
		clear(expected[512:][:8192])
		clear(expected[1<<20:][:1<<20])
		f.requireImagePrefix(t, expected)

		actual := make([]byte, len(expected))
		require.NoError(t, f.Read(t.Context(), 0, actual))
		require.True(t, bytes.Equal(expected, actual))
	})
}

func TestErrorsLeaveTheConnectionUsable(t *testing.T) {
	runVariants(t, 0, func(t *testing.T, f fixture) {
		data := generateData(512)
		require.ErrorIs(t, f.Write(t.Context(), diskSize, data), client.ErrServer)
		require.ErrorIs(t, f.Read(t.Context(), diskSize, data), client.ErrServer)
		require.ErrorIs(t, f.Write(t.Context(), -512, data), client.ErrInvalid)
		require.ErrorIs(t, f.Write(t.Context(), 0, nil), client.ErrInvalid)
		if err := f.Do(t.Context(), client.Request{Op: client.OpWrite, FUA: true, Data: data}); f.Info().FUA {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, client.ErrInvalid)
		}
		require.NoError(t, f.Write(t.Context(), 0, data))
	})
}

func TestOutstandingRequestsWrapTheRingIndex(t *testing.T) {
	runVariants(t, 0, func(t *testing.T, f fixture) {
		expected := generateData(34000 * 512)
		requireResults(t, f.submitSectors(client.OpWrite, expected), nil)
		actual, err := f.Alloc(len(expected))
		require.NoError(t, err)
		requireResults(t, f.submitSectors(client.OpRead, actual), nil)
		require.True(t, bytes.Equal(expected, actual))
	})
}

func TestRequestsSurviveAServerRestart(t *testing.T) {
	runVariants(t, time.Minute, func(t *testing.T, f fixture) {
		require.NoError(t, f.Flush(t.Context()))
		f.daemon.Pause()
		expected := generateData(2000 * 512)
		results := f.submitSectors(client.OpWrite, expected)
		f.daemon.Kill()
		f.daemon.Start()
		requireResults(t, results, nil)
		f.requireImagePrefix(t, expected)
	})
}

func TestLostServerFailsRequests(t *testing.T) {
	runVariants(t, 0, func(t *testing.T, f fixture) {
		f.daemon.Pause()
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, f.Flush(ctx), context.DeadlineExceeded)
		results := f.submitSectors(client.OpWrite, generateData(2000*512))
		f.daemon.Kill()
		requireResults(t, results, client.ErrDisconnected)
		require.ErrorIs(t, f.Flush(t.Context()), client.ErrDisconnected)
	})
}

func TestUnknownExportIsRefused(t *testing.T) {
	daemon := qemutest.NewDaemon(t, qemutest.CreateImages(t, 1, diskSize))
	daemon.Start()
	_, err := client.Open(client.NodeTarget(client.NBD, daemon.Directory, "absent"), client.Options{})
	require.ErrorContains(t, err, `export "absent" is refused`)
}
