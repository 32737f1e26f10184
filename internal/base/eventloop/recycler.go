package eventloop

import (
	"twindisk/internal/base/cpu"
	"twindisk/internal/base/prefetch"
)

// ObjectPool holds released objects for the Recyclers of any executors. The zero value is ready.
//
// It is a stack, so the few objects in use stay in the CPU's cache. Unlike a sync.Pool, it is
// not known to the runtime, which would keep all that its objects refer to for two more collections.
type ObjectPool[T any] struct {
	mutex   cpu.SpinMutex
	objects []*T
}

// Recycler is one executor's access to an ObjectPool. It passes released objects
// on at the end of the batch, so the callers of Put may still read them.
type Recycler[T any] struct {
	executor    Executor
	pool        *ObjectPool[T]
	released    []*T
	isScheduled bool
	onBatchEnd  func()
}

// Initialize precedes the first use of r, which must not be copied afterwards.
func (r *Recycler[T]) Initialize(executor Executor, pool *ObjectPool[T]) {
	r.executor, r.pool, r.onBatchEnd = executor, pool, r.returnToPool
}

// Get returns an object that any executor has released, or a zero one.
func (r *Recycler[T]) Get() *T {
	if len(r.released) > 0 {
		return popObject(&r.released)
	}
	r.pool.mutex.Lock()
	defer r.pool.mutex.Unlock()
	if len(r.pool.objects) > 0 {
		return popObject(&r.pool.objects)
	}
	return new(T)
}

// Put releases object.
func (r *Recycler[T]) Put(object *T) {
	r.released = append(r.released, object)
	if !r.isScheduled {
		r.isScheduled = true
		r.executor.Defer(r.onBatchEnd)
	}
}

// AddWorkingSet adds the memory that Put uses to s.
func (r *Recycler[T]) AddWorkingSet(s *prefetch.Set) {
	prefetch.AddSliceStart(s, &r.released)
	prefetch.AddFunc(s, &r.onBatchEnd)
}

func (r *Recycler[T]) returnToPool() {
	r.pool.mutex.Lock()
	r.pool.objects = append(r.pool.objects, r.released...)
	r.pool.mutex.Unlock()
	r.released, r.isScheduled = r.released[:0], false
}

func popObject[T any](stack *[]*T) *T {
	last := len(*stack) - 1
	object := (*stack)[last]
	*stack = (*stack)[:last]
	return object
}
