package vhostuser

import "twindisk/internal/base/prefetch"

// updateWorkingSet lists the private memory that a request of the running queue uses.
func (q *queue) updateWorkingSet() {
	q.workingSet = prefetch.Set{}
	d, s := q.device, &q.workingSet
	prefetch.Add(s, q)
	prefetch.Add(s, d)
	prefetch.Add(s, d.signaler)
	prefetch.Add(s, &d.server.isSuspended)
	prefetch.AddFunc(s, &d.endTurnCallback)
	prefetch.AddSliceStart(s, &d.completedQueues)
	d.freeRequests.AddWorkingSet(s)
	d.freeChunks.AddWorkingSet(s)
	q.ring.AddWorkingSet(s)
	prefetch.AddOwner(s, d.backend)
}
