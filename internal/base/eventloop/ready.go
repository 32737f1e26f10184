package eventloop

import (
	"sync/atomic"
	"time"

	"twindisk/internal/base/fifo"
)

// pollInterval bounds how long ready loops postpone polling.
const pollInterval = 30 * time.Microsecond

// Each input of a loop has a slack: the time for which input with less slack may pass it.
// A write has several turns on each node, and without that would wait for the same queue before each.
const (
	// continuationSlack is for the next step of a request: a post, a frame from the peer or a disk's completion.
	continuationSlack time.Duration = 0
	// requestSlack is for guests' new requests, for timers, and for a loop that has just had a turn.
	requestSlack = 100 * time.Microsecond
	// A turn whose input has more than backgroundSlack fills idle time, so it never keeps a further worker awake.
	backgroundSlack = 2 * requestSlack
	maxSlack        = time.Second
)

// A loop whose state is in a worker's cache may pass up to affinityDepth others that are due up to affinitySlack earlier.
const affinityDepth, affinitySlack = 12, 40 * time.Microsecond

// turnRequest asks for a turn of loop. The zero value asks for nothing.
// It has all that the group needs to know of the loop, so that no loop's memory is read under the group's mutex.
type turnRequest struct {
	loop       *Loop
	background *backgroundThread
	slack      time.Duration
	// Unless isNew, the request only advances an earlier one.
	isNew bool
	// isBulk and worker describe the loop's latest turn.
	isBulk bool
	worker *worker
	// The request has been queued since readyTime, and later ones may pass it until dueTime.
	readyTime, dueTime time.Duration
}

// readyQueue holds the requests for turns, in the order of their due times. The group's mutex guards it.
type readyQueue struct {
	requests fifo.Queue[turnRequest]
	// pushCount lets a spinning worker notice a new request without the mutex.
	pushCount atomic.Uint32
}

func (q *readyQueue) isEmpty() bool { return q.requests.Len() == 0 }

func (q *readyQueue) push(request turnRequest) {
	q.requests.Push(request)
	moveLastForward(q.requests.Items())
	q.pushCount.Add(1)
}

// advance has no effect if the loop is due earlier, its turn has just been taken, or its request has yet to be pushed.
func (q *readyQueue) advance(request turnRequest) {
	requests := q.requests.Items()
	for index := len(requests) - 1; index >= 0 && requests[index].dueTime > request.dueTime; index-- {
		if earlier := &requests[index]; earlier.loop == request.loop {
			earlier.slack, earlier.dueTime = request.slack, request.dueTime
			moveLastForward(requests[:index+1])
			return
		}
	}
}

func moveLastForward(requests []turnRequest) {
	for index := len(requests) - 1; index > 0 && requests[index-1].dueTime > requests[index].dueTime; index-- {
		requests[index-1], requests[index] = requests[index], requests[index-1]
	}
}

// pop removes the first request of a non-empty queue, or one that is due almost as early and whose loop has last run on w.
func (q *readyQueue) pop(w *worker) turnRequest {
	requests := q.requests.Items()
	for index := 0; index < min(len(requests), affinityDepth) && requests[index].dueTime <= requests[0].dueTime+affinitySlack; index++ {
		if own := requests[index]; own.worker == w {
			copy(requests[1:], requests[:index])
			requests[0] = own
			break
		}
	}
	return q.requests.Pop()
}

// isPollDue reports whether a worker must poll before it takes a request. pollTime is that of the latest poll.
func (q *readyQueue) isPollDue(pollTime, now time.Duration) bool {
	return !q.isEmpty() &&
		(now-pollTime > pollInterval || now > pollTime && q.requests.Peek().dueTime > now+requestSlack)
}

// getDelay returns the time for which the first request has waited, or 0 unless a guest waits for it.
func (q *readyQueue) getDelay(now time.Duration) time.Duration {
	if q.isEmpty() || q.requests.Peek().slack > backgroundSlack {
		return 0
	}
	return now - q.requests.Peek().readyTime
}

// schedule passes request to the ready queue, and wakes the sleeping worker for it.
func (g *Group) schedule(request turnRequest) {
	if request.loop == nil {
		return
	}
	now := readMonotonic()
	g.mutex.Lock()
	g.scheduleLocked(request, now)
	mustInterrupt := g.claimInterrupt()
	g.mutex.Unlock()
	if mustInterrupt {
		g.poller.interrupt()
	}
}

// scheduleLocked lets small turns pass a loop whose latest turn was a bulk turn.
func (g *Group) scheduleLocked(request turnRequest, now time.Duration) {
	request.readyTime, request.dueTime = now, now+request.slack
	if request.isBulk && g.policy.isStreaming() {
		request.dueTime += requestSlack + maxQueueDelay
	} else if request.isBulk {
		request.dueTime += requestSlack
	}
	if request.isNew {
		g.ready.push(request)
	} else if request.loop != nil {
		g.ready.advance(request)
	}
}
