package lag

import (
	"io"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/platform/store"
)

// countingFile completes each operation at once, and fails the one with failingNumber.
type countingFile struct {
	store.File
	count, failingNumber int
}

func (f *countingFile) Submit(op *store.Op) {
	if f.count++; f.count == f.failingNumber {
		op.Err = io.ErrShortWrite
	}
	op.OnDone()
}

func TestHandicapRepeatsOnlyWritesThatSucceed(t *testing.T) {
	for name, c := range map[string]struct {
		kind                         store.Kind
		isActive                     bool
		failingNumber, expectedCount int
	}{
		"inactive": {store.Write, false, 0, 1},
		"write":    {store.Write, true, 0, handicapFactor},
		"error":    {store.Write, true, 2, 2},
		"read":     {store.Read, true, 0, 1},
	} {
		disk, doneCount := &countingFile{failingNumber: c.failingNumber}, 0
		file := &repeatingFile{disk, &Handicap{IsActive: &atomic.Bool{}}}
		file.handicap.IsActive.Store(c.isActive)
		op := &store.Op{Kind: c.kind, OnDone: func() { doneCount++ }}
		file.Submit(op)
		require.Equal(t, []int{c.expectedCount, 1}, []int{disk.count, doneCount}, name)
		require.Equal(t, c.failingNumber != 0, op.Err != nil, name)
		op.OnDone()
		require.Equal(t, 2, doneCount, "%s: OnDone was not restored", name)
	}
}
