package qemuvm_test

import (
	"context"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/eventloop"
	"twindisk/internal/serve/attachment"
	"twindisk/internal/serve/vhostuser"
	"twindisk/test/granttest"
	"twindisk/test/qemuvm"
	"twindisk/test/support/blocktest"
	"twindisk/test/support/logtest"
)

const diskSize = 64 << 20

// backend is a vhost-user server that can be restarted on the same disk.
type backend struct {
	t      *testing.T
	socket string
	loop   *eventloop.Loop
	disk   *blocktest.MemoryDevice
	server *vhostuser.Server
	volume granttest.Volume
	term   uint64

	log *logtest.Recorder
}

func startBackend(t *testing.T) *backend {
	group, err := eventloop.NewGroup()
	require.NoError(t, err)
	t.Cleanup(group.Close)
	loop := group.NewLoop()
	t.Cleanup(loop.Close)
	b := &backend{t: t, socket: filepath.Join(t.TempDir(), "s"), loop: loop, disk: blocktest.NewMemoryDevice(loop, diskSize)}
	b.listen(1)
	t.Cleanup(func() {
		b.server.Close()
		t.Logf("server log:\n%s", b.getLog())
	})
	return b
}

// listen starts a new server, and clears the log.
func (b *backend) listen(term uint64) {
	b.log = &logtest.Recorder{}
	if term != b.term {
		b.volume.Fence()
	}
	b.term = term
	server, err := vhostuser.Listen(vhostuser.Options{
		Path: b.socket, Loop: b.loop, Device: b.disk, Serial: "vm00",
		AcquireGrant: func(_ context.Context, _ attachment.Client, isBoot bool) (vhostuser.Grant, error) {
			return b.volume.Acquire(b.disk, isBoot)
		},
		Logger: b.log.NewLogger(),
	})
	require.NoError(b.t, err)
	b.server = server
}

func (b *backend) getLog() string { return b.log.String() }

func (b *backend) waitForLog(text string, minCount int) {
	require.Eventually(b.t, func() bool { return strings.Count(b.getLog(), text) >= minCount },
		qemuvm.Timeout, 10*time.Millisecond, "the server did not log %q %d times", text, minCount)
}
