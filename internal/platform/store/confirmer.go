package store

// confirmer delays the success of a sync until the syncs beside it have ended. One that fails may have lost any write
// that was not durable yet, and may return after a later one that succeeds. Durable writes count as syncs.
//
// Each sync belongs to one of two phases: the current one, which new ones join, and the previous one.
type confirmer struct {
	phase  int
	counts [2]int
	// current waits for the previous phase, and next for both.
	current, next requestList
}

func (c *confirmer) begin(r *request) {
	r.isSyncing, r.phase = true, c.phase
	c.counts[c.phase]++
}

// end finishes r, and then the requests that have waited for it.
func (c *confirmer) end(r *request, err error) {
	r.isSyncing = false
	c.counts[r.phase]--
	if err == nil && (r.op.Kind == Sync || r.hasOwnSync) {
		c.next.push(r)
	} else {
		r.finish(err)
	}
	for c.counts[1-c.phase] == 0 && (c.current.head != nil || c.next.head != nil) {
		switch confirmed := c.current.pop(); {
		case confirmed == nil:
			c.current, c.next, c.phase = c.next, requestList{}, 1-c.phase
		case confirmed.op.Kind == Write && confirmed.getConcurrentSyncError() != nil:
			confirmed.start() // The write is repeated. For a Sync, the syncer reports the failure.
		default:
			confirmed.finish(nil)
		}
	}
}
