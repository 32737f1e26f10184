package replication

import (
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
)

// lockForJob returns the owner of a lock on blocks. While writes make no progress, it does not stay
// in the lock's queue: it might wait for a held write, and every later read of blocks would wait for it.
func (v *Volume) lockForJob(t *task.Task, blocks rangeset.Range) *lockOwner {
	isGranted, isWaiting := false, false
	lock := &lockOwner{onGrant: func() {
		if isGranted = true; isWaiting {
			v.changed.Notify()
		}
	}}
	for {
		v.locks.Lock(lock, blocks)
		isWaiting = true
		if t.WaitUntil(&v.changed, func() bool { return isGranted || !v.isWritable() }); isGranted {
			return lock
		}
		v.locks.Unlock(lock)
		t.WaitUntil(&v.changed, func() bool { return v.isWritable() || v.locks.FindLast(blocks) == nil })
	}
}
