package attachment

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/platform/store"
)

func (f *fixture) rebootHost() {
	f.nextOptions.Volatile = store.RunDirectory{Path: f.t.TempDir()}
	f.crashAndRestart()
}

func TestForwardedClientIsFencedAfterAReboot(t *testing.T) {
	for _, hasDetached := range []bool{false, true} {
		f := newFixture(t)
		f.nextOptions.ForwardedDirectory = filepath.Join(t.TempDir(), "forwarded")
		f.crashAndRestart()
		client := IdentifyNBDClient(f.newClient("socat").PID, true)
		f.connectNBD(client, true).Close(true)
		f.connectNBD(client, true).Close(hasDetached)
		for range 2 {
			f.rebootHost()
			f.connectNBD(client, hasDetached).Close(true)
			client.Token = f.record.Forwarded.Token
			f.crashAndRestart()
			f.connectNBD(client, true).Close(hasDetached)
			f.connectNBD(IdentifyNBDClient(f.newClient("nbdcopy").PID, true), true).Close(true)
		}
	}
}

func TestForwardedClientOnlyReadsWithoutItsMarkerFile(t *testing.T) {
	f := newFixture(t)
	f.nextOptions.ForwardedDirectory = "/dev/null/unusable"
	f.crashAndRestart()
	require.True(t, f.connectNBD(IdentifyNBDClient(f.newClient("socat").PID, true), false).LacksToken)
	f.connectNBD(f.newClient("qemu-kvm"), true)
}

func TestWriteCountsOfBootsDiffer(t *testing.T) {
	f, counts := newFixture(t), map[uint16]bool{}
	for range 4 {
		f.rebootHost()
		counts[uint16(f.GetWriteCount().Load())] = true
	}
	require.Greater(t, len(counts), 1)
}

func TestHungMarkerFileBlocksOnlyForwardedClients(t *testing.T) {
	f := newFixture(t)
	f.nextOptions.ForwardedDirectory = t.TempDir()
	f.crashAndRestart()
	path := f.getForwardedMarkerPath()
	require.NoError(t, unix.Mkfifo(path, 0o600)) // Opening it blocks, as on a hung disk.
	client, done := IdentifyNBDClient(f.newClient("socat").PID, true), make(chan struct{})
	go func() { _, _ = f.ConnectNBD(client); close(done) }()
	defer func() {
		pipe, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(t, err)
		<-done
		require.NoError(t, pipe.Close())
	}()
	time.Sleep(100 * time.Millisecond)
	states := make(chan VMState, 1)
	go func() { states <- f.GetVMState() }()
	require.Eventually(t, func() bool { return len(states) > 0 }, 10*time.Second, time.Millisecond)
}
