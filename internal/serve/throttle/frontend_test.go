package throttle

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/control/admin"
	"twindisk/internal/serve/attachment"
	"twindisk/internal/serve/nbd"
	"twindisk/internal/serve/vhostuser"
	"twindisk/internal/tools/guest/client"
	"twindisk/test/granttest"
	"twindisk/test/support/blocktest"
)

type singleExport struct{ export nbd.Export }

func (singleExport) LookUp(nbd.OpenRequest) ([]string, error)   { return nil, nil }
func (singleExport) ListNames(int) []string                     { return nil }
func (e singleExport) Open(nbd.OpenRequest) (nbd.Export, error) { return e.export, nil }

// attachDisk serves device over protocol, and connects to it.
func attachDisk(t *testing.T, protocol client.Protocol, loop *eventloop.Loop, device block.Device) *client.Disk {
	directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	path := filepath.Join(directory, "s")
	if protocol == client.NBD {
		export := nbd.Export{Loop: loop, Device: device, Size: device.Size(), IsWritable: func() bool { return true }, Context: t.Context(), Release: func(bool) {}}
		server, err := nbd.Listen(path, singleExport{export}, logger)
		require.NoError(t, err)
		t.Cleanup(server.Close)
	} else {
		var volume granttest.Volume
		acquire := func(_ context.Context, _ attachment.Client, isBoot bool) (vhostuser.Grant, error) {
			return volume.Acquire(device, isBoot)
		}
		server, err := vhostuser.Listen(vhostuser.Options{Path: path, Loop: loop, Device: device, AcquireGrant: acquire, Logger: logger})
		require.NoError(t, err)
		t.Cleanup(server.Close)
	}
	disk, err := client.Open(client.Target{Protocol: protocol, Socket: path, Export: "vm00"}, client.Options{})
	require.NoError(t, err)
	t.Cleanup(disk.Close)
	return disk
}

// The guest is infinitely fast: time advances only while a request waits for the limit. It is closed in that state.
func TestGuestsGetTheirLimit(t *testing.T) {
	for name, test := range map[string]struct {
		limits       admin.Limits
		op           client.Op
		length       int
		expectedRate float64
	}{
		"iops":  {admin.Limits{IOPS: 100, BurstSeconds: 1}, client.OpWrite, block.Size, 100},
		"write": {admin.Limits{Bandwidth: 2 << 20, BurstSeconds: 1}, client.OpWrite, 256 << 10, 8},
		"read":  {admin.Limits{Bandwidth: 2 << 20, BurstSeconds: 1}, client.OpRead, 256 << 10, 8},
	} {
		for _, protocol := range []client.Protocol{client.VhostUser, client.NBD} {
			t.Run(name+"/"+string(protocol), func(t *testing.T) {
				group, err := eventloop.NewGroup()
				require.NoError(t, err)
				t.Cleanup(group.Close)
				loop := group.NewLoop()
				clock, backend := &simulatedClock{}, blocktest.NewMemoryDevice(loop, 1<<20)
				device := NewDevice(backend, clock)
				device.SetLimits(test.limits)
				disk := attachDisk(t, protocol, loop, device)

				var completedCount atomic.Int64
				for range 4 {
					disk.Submit(&client.Request{Op: test.op, Data: make([]byte, test.length), OnDone: func(request *client.Request) {
						if request.Err == nil {
							completedCount.Add(1)
							disk.Submit(request)
						} else {
							assert.ErrorIs(t, request.Err, client.ErrDisconnected)
						}
					}})
				}
				const seconds = 10
				require.Eventually(t, func() (isFinished bool) {
					loop.Call(func() {
						// The waiting request must hold no buffer.
						if len(device.limiter.waiting) > 0 && backend.GetStatistics().Admitted == 0 {
							if isFinished = clock.now == seconds*time.Second; !isFinished {
								clock.advance(100 * time.Millisecond)
							}
						}
					})
					return isFinished || float64(completedCount.Load()) > 2*seconds*test.expectedRate
				}, time.Minute, 100*time.Microsecond)
				require.Eventually(t, func() bool { return float64(completedCount.Load()) >= 0.95*seconds*test.expectedRate }, time.Minute, time.Millisecond)
				require.InEpsilon(t, seconds*test.expectedRate, completedCount.Load(), 0.05)
			})
		}
	}
}
