package lag

import (
	"sync/atomic"

	"twindisk/internal/base/eventloop"
	"twindisk/internal/platform/store"
)

// handicapFactor is the number of times that a handicapped disk executes each write.
const handicapFactor = 4

// Handicap is a store.FileSystem that can emulate a disk which is handicapFactor times slower.
//
// It repeats a write before it reports the completion, with the same bytes at the same offset. So a crash or an error
// has the same outcomes as during a single write.
type Handicap struct {
	store.FileSystem
	// IsActive applies to the writes that are submitted from now on.
	IsActive *atomic.Bool
}

// Open implements store.FileSystem.
func (h *Handicap) Open(path string, create bool, executor eventloop.Executor) (store.File, error) {
	file, err := h.FileSystem.Open(path, create, executor)
	if err != nil {
		return nil, err
	}
	return &repeatingFile{file, h}, nil
}

type repeatingFile struct {
	store.File
	handicap *Handicap
}

func (f *repeatingFile) Submit(op *store.Op) {
	if op.Kind == store.Write && f.handicap.IsActive.Load() {
		f.repeatWrite(op)
	}
	f.File.Submit(op)
}

func (f *repeatingFile) repeatWrite(op *store.Op) {
	onDone, count := op.OnDone, 0
	op.OnDone = func() {
		if count++; op.Err == nil && count < handicapFactor && f.handicap.IsActive.Load() {
			f.File.Submit(op)
			return
		}
		op.OnDone = onDone
		onDone()
	}
}
