package server

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"sync"
)

// The paths below which a member serves its incarnationMemory on the peer port.
const (
	readPath    = "/twindisk/incarnation/read"
	barrierPath = "/twindisk/incarnation/barrier"
	revokePath  = "/twindisk/incarnation/revoke"
	adoptPath   = "/twindisk/incarnation/adopt"
)

// memoryState is the request and the response of each of those paths.
type memoryState struct {
	// ID is the incarnation ID that the member holds, or empty.
	ID string `json:"id"`
	// Generation changes with each revocation and restart, which voids the adoptions that were under way.
	Generation string `json:"generation"`
	// IsRunning means that the member's etcd is ready.
	IsRunning bool `json:"is_running"`
}

// incarnationMemory is the incarnation ID that one member holds. It is never written to the data directory.
type incarnationMemory struct {
	mutex sync.Mutex
	state memoryState
	// commitBarrier returns once this member has applied every entry that the leader had before the call.
	commitBarrier func(ctx context.Context) error
}

func newIncarnationMemory() *incarnationMemory {
	return &incarnationMemory{state: memoryState{Generation: rand.Text()}}
}

func (m *incarnationMemory) getState() memoryState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state
}

func (m *incarnationMemory) setRunning(commitBarrier func(ctx context.Context) error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state.IsRunning, m.commitBarrier = true, commitBarrier
}

func (m *incarnationMemory) revoke() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state.ID, m.state.Generation = "", rand.Text()
}

// adopt holds id, and reports so, if nothing was revoked since generation was read.
func (m *incarnationMemory) adopt(id, generation string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.state.Generation == generation {
		m.state.ID = id
	}
	return m.state.ID == id
}

// serve registers the handlers. Each responds with the state after its effect.
func (m *incarnationMemory) serve(mux *http.ServeMux) {
	for path, handle := range map[string]func(ctx context.Context, input memoryState) error{
		readPath:   func(context.Context, memoryState) error { return nil },
		revokePath: func(context.Context, memoryState) error { m.revoke(); return nil },
		adoptPath:  func(_ context.Context, input memoryState) error { m.adopt(input.ID, input.Generation); return nil },
		barrierPath: func(ctx context.Context, _ memoryState) error {
			if !m.getState().IsRunning {
				return errors.New("etcd is not ready")
			}
			return m.commitBarrier(ctx)
		},
	} {
		mux.HandleFunc("POST "+path, func(writer http.ResponseWriter, request *http.Request) {
			var input memoryState
			err := json.NewDecoder(request.Body).Decode(&input)
			if err == nil {
				err = handle(request.Context(), input)
			}
			if err != nil {
				http.Error(writer, err.Error(), http.StatusServiceUnavailable)
				return
			}
			_ = json.NewEncoder(writer).Encode(m.getState()) // The caller treats a lost response as no answer.
		})
	}
}
