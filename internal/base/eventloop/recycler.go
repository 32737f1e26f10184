package eventloop

import (
	syscpu "golang.org/x/sys/cpu"

	"twindisk/internal/base/cpu"
)

// ObjectPool holds released objects for the Recyclers of any executors. The zero value is ready.
//
// It has a stack for each worker, so the few objects in use stay in that CPU's cache. Unlike a sync.Pool, it is
// not known to the runtime, which would keep all that its objects refer to for two more collections.
type ObjectPool[T any] struct {
	stacks [maxSmallTurnCount]objectStack[T]
}

type objectStack[T any] struct {
	mutex   cpu.SpinMutex
	objects []*T
	_       syscpu.CacheLinePad
}

// pop returns nil if s is empty.
func (s *objectStack[T]) pop() *T {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return popLast(&s.objects)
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
	object := popLast(&r.released)
	if object == nil {
		object = r.getOwnStack().pop()
	}
	for index := 0; object == nil && index < len(r.pool.stacks); index++ {
		object = r.pool.stacks[index].pop()
	}
	if object == nil {
		return new(T)
	}
	return object
}

func (r *Recycler[T]) getOwnStack() *objectStack[T] {
	return &r.pool.stacks[r.executor.GetWorkerIndex()%len(r.pool.stacks)]
}

// Put releases object.
func (r *Recycler[T]) Put(object *T) {
	r.released = append(r.released, object)
	if !r.isScheduled {
		r.isScheduled = true
		r.executor.Defer(r.onBatchEnd)
	}
}

func (r *Recycler[T]) returnToPool() {
	stack := r.getOwnStack()
	stack.mutex.Lock()
	stack.objects = append(stack.objects, r.released...)
	stack.mutex.Unlock()
	r.released, r.isScheduled = r.released[:0], false
}
