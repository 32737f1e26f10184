package task

import (
	"errors"
	"slices"
	"time"
)

// Scope bounds the lifetime of work on one scheduler. Once it has ended, each of its
// waits returns the reason, so a task cannot resume without noticing. The zero value is ready.
type Scope struct {
	err error
	// conditions has one entry per waiting task.
	conditions []*Condition
}

// Err returns the reason for which the scope has ended, or nil.
func (s *Scope) Err() error { return s.err }

// End ends the scope with err, which must not be nil, and wakes its waiting tasks. Only the first call counts.
func (s *Scope) End(err error) {
	if s.err != nil {
		return
	}
	s.err = err
	for _, condition := range s.conditions {
		condition.Notify()
	}
}

// WaitUntil returns nil once predicate holds, unless the scope has ended.
func (s *Scope) WaitUntil(t *Task, condition *Condition, predicate func() bool) error {
	s.conditions = append(s.conditions, condition)
	t.WaitUntil(condition, func() bool { return s.err != nil || predicate() })
	index := slices.Index(s.conditions, condition)
	s.conditions = slices.Delete(s.conditions, index, index+1)
	return s.err
}

// Sleep waits for delay.
func (s *Scope) Sleep(t *Task, delay time.Duration) error {
	var timer Condition
	var hasElapsed bool
	t.scheduler.After(delay, func() { hasElapsed = true; timer.Notify() })
	return s.WaitUntil(t, &timer, func() bool { return hasElapsed })
}

// Lock takes mutex if it returns nil.
func (s *Scope) Lock(t *Task, mutex *Mutex) error {
	if err := s.WaitUntil(t, &mutex.released, func() bool { return !mutex.locked }); err != nil {
		return err
	}
	mutex.locked = true
	return nil
}

// Run runs work that cannot be interrupted, such as disk I/O. It does not start body after the
// scope has ended, and returns nil only if body did and the scope has outlived it.
func (s *Scope) Run(t *Task, body func(t *Task) error) error {
	if s.err != nil {
		return s.err
	}
	err := body(t)
	if s.err == nil || errors.Is(err, s.err) {
		return err
	}
	return errors.Join(err, s.err)
}
