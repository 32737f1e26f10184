package store

import (
	"sync"

	"golang.org/x/sys/unix"

	"twindisk/internal/cpu"
	"twindisk/internal/tune"
)

var kShare, kCombine, kVstep, kVpause = tune.New("share", 0), tune.New("combine", 0), tune.New("vstep", 1024), tune.New("vpause", 0)
var cleanFD, _ = unix.Open("/etc/passwd", 0, 0)

type device struct {
	mutex   cpu.SpinMutex
	pending requestList
}

var devices sync.Map

func getDevice(fd int) *device {
	var st unix.Stat_t
	unix.Fstat(fd, &st)
	d, _ := devices.LoadOrStore(st.Dev, &device{})
	return d.(*device)
}

type sharedFlush struct {
	members      requestList
	pendingCount int
	op           Op
}

var flushPool sync.Pool

func (q *aioQueue) joinFlush(r *request) {
	if q.openFlush == nil {
		s, _ := flushPool.Get().(*sharedFlush)
		if s == nil {
			s = &sharedFlush{}
			s.op = Op{Kind: Sync, OnDone: s.onDone, isSharedFlush: true}
		}
		s.pendingCount = 1
		q.openFlush = s
	}
	if r.op.Kind == Sync {
		q.openFlush.members.push(r)
	} else {
		r.flush = q.openFlush
		r.flush.pendingCount++
	}
}

func (s *sharedFlush) release() {
	if s.pendingCount--; s.pendingCount == 0 && s.members.head != nil {
		s.members.tail.file.getRequest(&s.op).start()
	}
}

func (s *sharedFlush) onDone() {
	for r := s.members.pop(); r != nil; r = s.members.pop() {
		r.isDurable = s.op.Err == nil
		r.complete(s.op.Err)
	}
	flushPool.Put(s)
}
