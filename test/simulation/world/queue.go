package world

import "time"

// event is a callback at an instant. With a process, it is dropped if that process
// is dead and held while it is paused. With an executor, it runs in a batch there.
type event struct {
	time     time.Duration
	sequence uint64
	process  *Process
	executor *Executor
	callback func()
}

func (e *event) isBefore(other *event) bool {
	return e.time < other.time || e.time == other.time && e.sequence < other.sequence
}

// eventQueue is a binary min-heap. container/heap would allocate for each event.
type eventQueue []event

func (q *eventQueue) push(added event) {
	*q = append(*q, added)
	events := *q
	index := len(events) - 1
	for index > 0 && added.isBefore(&events[(index-1)/2]) {
		events[index] = events[(index-1)/2]
		index = (index - 1) / 2
	}
	events[index] = added
}

func (q *eventQueue) pop() event {
	events := *q
	count := len(events) - 1
	first, last := events[0], events[count]
	index := 0
	for child := 1; child < count; child = 2*index + 1 {
		if child+1 < count && events[child+1].isBefore(&events[child]) {
			child++
		}
		if last.isBefore(&events[child]) {
			break
		}
		events[index] = events[child]
		index = child
	}
	events[index] = last
	*q = events[:count]
	return first
}
