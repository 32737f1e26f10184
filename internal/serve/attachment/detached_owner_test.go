package attachment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/platform/store"
)

// startDetachedVM returns a VM that has reconnected after a restart, and has then closed the volume.
func startDetachedVM(t *testing.T) (*fixture, Client) {
	f := newFixture(t)
	vm := f.newClient("qemu-kvm")
	f.connectNBD(vm, true)
	f.crashAndRestart()
	session := f.connectNBD(vm, true)
	f.GetWriteCount().Add(1)
	session.Close(true)
	return f, vm
}

func (f *fixture) runTool(writeCount uint64) {
	session := f.connectNBD(f.newClient("qemu-img"), true)
	f.GetWriteCount().Add(writeCount)
	session.Close(true)
}

func TestToolThatOnlyReadsDoesNotFenceDetachedVM(t *testing.T) {
	f, vm := startDetachedVM(t)
	for _, restarts := range []bool{false, true, false} {
		f.runTool(0)
		f.runTool(0)
		if restarts {
			f.crashAndRestart()
		}
		isWritable, err := f.QueryNBD(vm)
		require.NoError(t, err)
		require.True(t, isWritable)
		session := f.connectNBD(vm, true)
		f.connectNBD(f.newClient("qemu-img"), false).Close(true)
		f.GetWriteCount().Add(1)
		session.Close(true)
	}
}

// unmappableWriteCount fails to map the write count.
type unmappableWriteCount struct{ store.VolatileStore }

func (s unmappableWriteCount) Map(name string, size int) ([]byte, error) {
	if name == "vm00"+writeCountSuffix {
		return nil, errClosed
	}
	return s.VolatileStore.Map(name, size)
}

func TestDetachedVMStaysFencedIfAnotherClientMayHaveWritten(t *testing.T) {
	for name, change := range map[string]func(*fixture, Client){
		"write":    func(f *fixture, _ Client) { f.runTool(1); f.runTool(0) },
		"new term": func(f *fixture, _ Client) { f.nextOptions.Term++; f.crashAndRestart() },
		"other VM": func(f *fixture, _ Client) { f.connectNBD(f.newClient("qemu-kvm"), true).Close(true); f.runTool(0) },
		// The first connection of the VM may still reconnect.
		"write after another attachment": func(f *fixture, vm Client) { f.connectNBD(vm, true).Close(true); f.runTool(1) },
		"write that is not counted": func(f *fixture, _ Client) {
			volatile := f.nextOptions.Volatile
			f.nextOptions.Volatile = unmappableWriteCount{volatile}
			f.crashAndRestart()
			f.runTool(1)
			f.nextOptions.Volatile = volatile
			f.crashAndRestart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, vm := startDetachedVM(t)
			f.runTool(0)
			change(f, vm)
			for range 2 {
				_, err := f.ConnectNBD(vm)
				require.ErrorIs(t, err, ErrFenced)
				f.crashAndRestart()
			}
		})
	}
}

// A connected tool may have a write that has passed IsGranted, and has yet to raise the write count.
func TestDetachedVMIsRefusedWhileToolIsConnected(t *testing.T) {
	t.Parallel()
	f, vm := startDetachedVM(t)
	session := f.connectNBD(f.newClient("qemu-img"), true)
	_, err := f.ConnectNBD(vm)
	require.ErrorIs(t, err, errToolIsConnected)
	require.True(t, session.IsGranted())
	session.Close(true)
	f.connectNBD(vm, true)
}
