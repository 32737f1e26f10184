package bufferpool

import "sync"

// sharedObjectCount covers the objects that a paced background job uses at once.
const sharedObjectCount = 4

// FreeList keeps large objects for reuse. It is safe for concurrent use. A sync.Pool alone keeps one object
// for each Go processor, where no other finds it, and so allocates many times the objects in use.
type FreeList[T any] struct {
	shared   chan *T
	overflow sync.Pool
}

// NewFreeList returns an empty list.
func NewFreeList[T any]() *FreeList[T] {
	return &FreeList[T]{shared: make(chan *T, sharedObjectCount), overflow: sync.Pool{New: func() any { return new(T) }}}
}

// Get returns an object that Put has released, or a zero one.
func (l *FreeList[T]) Get() *T {
	select {
	case object := <-l.shared:
		return object
	default:
		return l.overflow.Get().(*T)
	}
}

// Put releases object.
func (l *FreeList[T]) Put(object *T) {
	select {
	case l.shared <- object:
	default:
		l.overflow.Put(object)
	}
}
