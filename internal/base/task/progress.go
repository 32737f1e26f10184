package task

import "sync/atomic"

// Progress tells slow work from hung work. A step is the end of an Await, an Offload or a Call. The end of a Sleep or a
// wake-up in WaitUntil is none, so a task that polls makes no progress. Any goroutine may use it. The zero value is ready.
type Progress struct{ hasAdvanced atomic.Bool }

// HasAdvanced reports whether a tracked task has finished a step since the previous call.
func (p *Progress) HasAdvanced() bool { return p.hasAdvanced.Swap(false) }

// RecordStep also serves for work that is no task. A nil p records nothing.
func (p *Progress) RecordStep() {
	if p != nil {
		p.hasAdvanced.Store(true)
	}
}

// SetProgress makes progress record the steps of t, and of the tasks that t then starts with Call, Group or ForEach.
// With nil, the steps of t are no longer recorded.
func (t *Task) SetProgress(progress *Progress) { t.progress = progress }
