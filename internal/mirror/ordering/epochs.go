// Package ordering decides when an operation may start: after the operations that
// it overlaps, and after the flushes before it. It performs no I/O.
package ordering

import "twindisk/internal/base/fifo"

// Epochs starts writes and flushes in arrival order, such that a flush starts only
// after all earlier writes have left, and a write only after all earlier flushes
// have left. Consecutive writes run together, and so do consecutive flushes.
type Epochs[T any] struct {
	// Start is called once for each item. It may call Enter and Leave.
	Start func(item T)

	waiting       fifo.Queue[epochEntry[T]]
	activeCount   int
	activeIsFlush bool
	starting      bool
}

type epochEntry[T any] struct {
	item    T
	isFlush bool
}

// Enter adds item, and starts it if nothing earlier holds it back.
func (e *Epochs[T]) Enter(item T, isFlush bool) {
	if e.starting || e.waiting.Len() > 0 || !e.canStart(isFlush) {
		e.waiting.Push(epochEntry[T]{item, isFlush})
		return
	}
	e.start(item, isFlush)
	e.startWaiting()
}

// Leave reports that one started item has finished.
func (e *Epochs[T]) Leave() {
	e.activeCount--
	e.startWaiting()
}

func (e *Epochs[T]) startWaiting() {
	for !e.starting && e.waiting.Len() > 0 && e.canStart(e.waiting.Peek().isFlush) {
		entry := e.waiting.Pop()
		e.start(entry.item, entry.isFlush)
	}
}

func (e *Epochs[T]) canStart(isFlush bool) bool {
	return e.activeCount == 0 || isFlush == e.activeIsFlush
}

func (e *Epochs[T]) start(item T, isFlush bool) {
	e.activeCount++
	e.activeIsFlush, e.starting = isFlush, true
	e.Start(item)
	e.starting = false
}
