package store

import "twindisk/internal/base/task"

// RunOp submits op to file, and waits for it.
func RunOp(t *task.Task, file File, op *Op) error {
	t.Await(func(resume func()) {
		op.OnDone = resume
		file.Submit(op)
	})
	return op.Err
}
