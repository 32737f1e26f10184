package vhostuser

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/serve/attachment"
	"twindisk/test/granttest"
	"twindisk/test/support/blocktest"
	"twindisk/test/support/logtest"
)

const (
	testDiskSize = 4 << 30
	testTimeout  = 30 * time.Second
)

// fixture is a server, on an in-memory disk, that can be restarted.
type fixture struct {
	t       testing.TB
	options Options
	volume  granttest.Volume
	disk    *blocktest.MemoryDevice
	server  *Server

	log logtest.Recorder
}

func newFixture(t testing.TB) *fixture {
	group, err := eventloop.NewGroup()
	require.NoError(t, err)
	t.Cleanup(group.Close)
	loop := group.NewLoop()
	t.Cleanup(loop.Close)
	directory, err := os.MkdirTemp("", "vhost") // t.TempDir can be too long for a socket path.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })

	f := &fixture{t: t, disk: blocktest.NewMemoryDevice(loop, testDiskSize)}
	f.options = Options{
		Path: filepath.Join(directory, "disk.sock"), Loop: loop, Device: f.disk, Serial: "serial-number-over-20-bytes",
		Logger: f.log.NewLogger(),
	}
	f.options.AcquireGrant = func(_ context.Context, _ attachment.Client, isBoot bool) (Grant, error) {
		return f.volume.Acquire(f.options.Device, isBoot)
	}
	f.restartServer()
	t.Cleanup(func() {
		f.server.Close()
		statistics := f.disk.GetStatistics()
		require.Zero(t, statistics.Admitted+statistics.Waiting, "unreleased requests")
	})
	return f
}

// restartServer replaces the server by one with the current options.
func (f *fixture) restartServer() {
	if f.server != nil {
		f.server.Close()
	}
	server, err := Listen(f.options)
	require.NoError(f.t, err)
	f.server = server
}

func (f *fixture) waitUntil(condition func() bool, description string) {
	f.t.Helper()
	require.Eventually(f.t, condition, testTimeout, time.Millisecond, description)
}

func (f *fixture) waitForLog(text string) {
	f.t.Helper()
	f.waitUntil(func() bool {
		return strings.Contains(f.log.String(), text)
	}, "the server logs "+text)
}

// heldRequest is a submitted request that the test completes.
type heldRequest struct {
	block.Request
	complete func(error)
}

// holdRequests diverts all later requests, and returns a function that waits for the next one.
func (f *fixture) holdRequests() (awaitRequest func() heldRequest) {
	held := make(chan heldRequest, 2*maxPendingChunks)
	f.disk.SetHook(func(request *block.Request, complete func(error)) { held <- heldRequest{*request, complete} })
	return func() heldRequest {
		f.t.Helper()
		select {
		case request := <-held:
			return request
		case <-time.After(testTimeout):
			f.t.Fatal("no request was submitted")
			return heldRequest{}
		}
	}
}

func generateBytes(seed byte, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data) // It never fails.
	return data
}
