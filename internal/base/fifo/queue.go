// Package fifo provides a queue that does not allocate in its steady state.
package fifo

// Queue is a FIFO queue that reuses its memory. The zero value is empty.
type Queue[T any] struct {
	items []T
	head  int
}

// Len returns the number of items.
func (q *Queue[T]) Len() int { return len(q.items) - q.head }

// Items returns the items, oldest first. The slice is valid until the next Push.
func (q *Queue[T]) Items() []T { return q.items[q.head:] }

// Push appends item.
func (q *Queue[T]) Push(item T) {
	q.compact()
	q.items = append(q.items, item)
}

// Peek returns the first item of a non-empty queue.
func (q *Queue[T]) Peek() T { return q.items[q.head] }

// Pop removes and returns the first item of a non-empty queue.
func (q *Queue[T]) Pop() T {
	q.head++
	return q.items[q.head-1]
}

// PushAll appends items.
func (q *Queue[T]) PushAll(items []T) {
	q.compact()
	q.items = append(q.items, items...)
}

// Drop removes the first count items.
func (q *Queue[T]) Drop(count int) { q.head += count }

func (q *Queue[T]) compact() {
	if q.head > 0 && q.head >= len(q.items)/2 {
		q.items = q.items[:copy(q.items, q.items[q.head:])]
		q.head = 0
	}
}
