package cpu

import "sync"

// SpinMutex is a mutex whose holders never block. It spins longer than sync.Mutex,
// because a goroutine that parks comes back late, and on another thread.
type SpinMutex struct{ sync.Mutex }

// Lock takes the mutex.
func (m *SpinMutex) Lock() {
	for range 200_000 {
		if m.TryLock() {
			return
		}
	}
	m.Mutex.Lock()
}
