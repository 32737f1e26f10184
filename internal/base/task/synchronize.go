package task

// Condition lets the tasks of one scheduler wait for a change. The zero value is ready.
type Condition struct{ waiters []func() }

// Notify makes the waiting tasks test their predicates again, after the current callback.
func (c *Condition) Notify() {
	for _, waiter := range c.waiters {
		waiter()
	}
	c.waiters = c.waiters[:0]
}

// WaitUntil returns once predicate holds, testing it after each Notify of condition.
func (t *Task) WaitUntil(condition *Condition, predicate func() bool) {
	for !predicate() {
		t.suspend(func(resume func()) {
			condition.waiters = append(condition.waiters, func() { t.scheduler.Defer(resume) })
		})
	}
}

// Mutex excludes the tasks of one scheduler from each other across waits.
type Mutex struct {
	locked   bool
	released Condition
}

// Lock waits for the mutex and takes it.
func (m *Mutex) Lock(t *Task) {
	t.WaitUntil(&m.released, func() bool { return !m.locked })
	m.locked = true
}

// Unlock releases the mutex.
func (m *Mutex) Unlock() {
	m.locked = false
	m.released.Notify()
}

// Group runs child tasks and keeps their first error. The zero value is ready.
type Group struct {
	runningCount int
	err          error
	finished     Condition
}

// Go waits until fewer than limit children run, then starts body. After a child
// has failed it starts nothing, and returns false.
func (g *Group) Go(t *Task, limit int, body func(t *Task) error) bool {
	t.WaitUntil(&g.finished, func() bool { return g.runningCount < limit })
	if g.err != nil {
		return false
	}
	g.runningCount++
	t.scheduler.Go(func(child *Task) {
		child.progress = t.progress
		if err := body(child); g.err == nil {
			g.err = err
		}
		g.runningCount--
		g.finished.Notify()
	})
	return true
}

// Wait returns the first error once every child has finished.
func (g *Group) Wait(t *Task) error {
	t.WaitUntil(&g.finished, func() bool { return g.runningCount == 0 })
	return g.err
}

// ForEach runs body for the items, at most limit at a time, until one fails.
func ForEach[T any](t *Task, items []T, limit int, body func(t *Task, item T) error) error {
	var group Group
	for _, item := range items {
		group.Go(t, limit, func(t *Task) error { return body(t, item) })
	}
	return group.Wait(t)
}
