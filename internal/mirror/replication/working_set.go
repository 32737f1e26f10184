package replication

import "twindisk/internal/base/prefetch"

// AddWorkingSet implements prefetch.Owner. It adds only the list that Admit loads, since that changes with the link.
func (v *Volume) AddWorkingSet(s *prefetch.Set) { v.workingSet.AddWorkingSet(s) }

// updateWorkingSet lists the memory that a write uses with the current link.
func (v *Volume) updateWorkingSet() {
	v.workingSet = prefetch.Set{}
	s := &v.workingSet
	prefetch.Add(s, &v.Executor)
	prefetch.Add(s, &v.link)
	prefetch.Add(s, &v.activeCount)
	prefetch.Add(s, &v.changed)
	if v.secondary != nil {
		prefetch.Add(s, v.secondary)
		v.secondary.free.AddWorkingSet(s)
	} else {
		v.addPrimaryWorkingSet(s)
	}
	if v.link != nil {
		v.link.addWorkingSet(s)
	}
	v.Replica.AddWorkingSet(s)
}

func (v *Volume) addPrimaryWorkingSet(s *prefetch.Set) {
	prefetch.Add(s, &v.policy)
	prefetch.Add(s, &v.guestQueues)
	prefetch.Add(s, &v.primary)
	prefetch.Add(s, v.account)
	prefetch.AddSliceStart(s, &v.primary.started)
	v.primary.waiting.AddWorkingSet(s)
	v.locks.AddWorkingSet(s)
	v.freeOperations.AddWorkingSet(s)
	if v.caller != nil {
		prefetch.Add(s, v.caller)
		prefetch.Add(s, &v.comparison.unsynced)
		prefetch.Add(s, &v.comparison.deferred)
		prefetch.Add(s, &v.comparison.peerOpen)
		v.caller.calls.AddWorkingSet(s)
	}
}

func (c *channel) addWorkingSet(s *prefetch.Set) {
	prefetch.Add(s, c)
	prefetch.AddSliceStart(s, &c.outbox)
	prefetch.AddSliceStart(s, &c.inbox)
	prefetch.AddFunc(s, &c.onTurnEnd)
	prefetch.AddFunc(s, &c.onFlush)
	prefetch.AddFunc(s, &c.onDeliver)
}
