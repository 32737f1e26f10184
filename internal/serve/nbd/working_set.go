package nbd

import "twindisk/internal/base/prefetch"

// updateWorkingSet lists the memory that a command of the started connection uses.
func (c *connection) updateWorkingSet() {
	s := &c.workingSet
	prefetch.Add(s, c)
	prefetch.Add(s, c.socket)
	prefetch.AddFunc(s, &c.deferredRun)
	prefetch.AddSliceStart(s, &c.completed)
	prefetch.AddSliceStart(s, &c.replyBuffer)
	prefetch.Add(s, c.account)
	prefetch.AddOwner(s, c.device)
}
