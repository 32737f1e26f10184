package vmstate

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/serve/fdstore"
)

const waitTimeout = time.Minute

func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == fdstore.CommandName {
		if err := fdstore.RunProcess(context.Background(), os.Args[2]); err != nil {
			os.Exit(1)
		}
		return
	}
	m.Run()
}

// fixture is a daemon with a Server, and its Handler.
type fixture struct {
	t               *testing.T
	directory, path string
	handler         Handler
	server          *Server
	store           *fdstore.Store
	// calls receives "METHOD PID" at the start of each call.
	calls chan string

	mutex                       sync.Mutex
	savedPayload, loadedPayload []byte
	// overrides replace the result of a method, by its name.
	overrides map[string]func(context.Context) error
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	directory, err := os.MkdirTemp("", "vmstate") // The path of t.TempDir may be too long for a socket.
	require.NoError(t, err)
	f := &fixture{
		t: t, directory: directory, path: filepath.Join(directory, "a,b c;%.sock"), calls: make(chan string, 100),
		savedPayload: []byte("payload"), overrides: map[string]func(context.Context) error{},
	}
	f.handler = f
	f.startDaemon()
	t.Cleanup(func() {
		f.stopDaemon()
		require.NoError(t, os.RemoveAll(directory)) // This also ends the store's process.
	})
	return f
}

func (f *fixture) startDaemon() {
	logger := slog.New(slog.NewTextHandler(f.t.Output(), nil))
	f.store = fdstore.Open(filepath.Join(f.directory, "store.sock"), logger)
	var err error
	f.server, err = Listen(f.path, f.handler, f.store, logger)
	require.NoError(f.t, err)
}

func (f *fixture) stopDaemon() {
	f.server.Close()
	f.store.Close()
}

func (f *fixture) setOverride(method string, override func(context.Context) error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.overrides[method] = override
}

func (f *fixture) refuseMethod(method string) {
	f.setOverride(method, func(context.Context) error { return fmt.Errorf("the test refuses %s\x00\xff", method) })
}

func (f *fixture) blockMethod(method string) {
	f.setOverride(method, func(ctx context.Context) error {
		<-ctx.Done()
		return ctx.Err()
	})
}

func (f *fixture) recordCall(ctx context.Context, method string, pid int) error {
	f.mutex.Lock()
	override := f.overrides[method]
	f.mutex.Unlock()
	f.calls <- fmt.Sprint(method, " ", pid)
	if override != nil {
		return override(ctx)
	}
	return nil
}

// requireCalls requires that the next calls are methods, from the process pid.
func (f *fixture) requireCalls(pid int, methods ...string) {
	f.t.Helper()
	for _, method := range methods {
		select {
		case actual := <-f.calls:
			require.Equal(f.t, fmt.Sprint(method, " ", pid), actual)
		case <-time.After(waitTimeout):
			require.FailNow(f.t, "no call of "+method)
		}
	}
}

func (f *fixture) Connect(ctx context.Context, pid int) error {
	return f.recordCall(ctx, "Connect", pid)
}

func (f *fixture) Disconnect(pid int) { _ = f.recordCall(context.Background(), "Disconnect", pid) }

func (f *fixture) PrepareTransfer(ctx context.Context, pid int) error {
	return f.recordCall(ctx, "PrepareTransfer", pid)
}

func (f *fixture) Save(ctx context.Context, pid int) ([]byte, error) {
	err := f.recordCall(ctx, "Save", pid)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.savedPayload, err
}

func (f *fixture) Load(ctx context.Context, pid int, payload []byte) error {
	f.mutex.Lock()
	f.loadedPayload = payload
	f.mutex.Unlock()
	return f.recordCall(ctx, "Load", pid)
}

func (f *fixture) setSavedPayload(payload []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.savedPayload = payload
}

func (f *fixture) requirePayloadLoaded() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	require.Equal(f.t, f.savedPayload, f.loadedPayload)
}
