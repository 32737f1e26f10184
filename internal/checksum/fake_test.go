package checksum

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"twindisk/internal/store"
)

var errInjected = errors.New("injected I/O error")

// fakeHost is an executor and a file. It completes operations in a random order,
// tears reads that overlap writes, and loses unsynced pages in a crash.
type fakeHost struct {
	random        *rand.Rand
	posted        []func()
	inFlight      []func()
	pages, synced map[int64][]byte
	// errorPercent applies to reads, writes and syncs, and lostWritePercent to written pages.
	errorPercent, lostWritePercent int
	opCounts                       map[store.Kind]int
	byteCount                      int
}

func newFakeHost(seed uint64) *fakeHost {
	return &fakeHost{
		random: rand.New(rand.NewPCG(seed, 0)), pages: map[int64][]byte{}, synced: map[int64][]byte{}, opCounts: map[store.Kind]int{},
	}
}

func (h *fakeHost) Post(callback func())                   { h.posted = append(h.posted, callback) }
func (h *fakeHost) Defer(callback func())                  { h.Post(callback) }
func (h *fakeHost) After(_ time.Duration, callback func()) { h.Post(callback) }
func (h *fakeHost) Now() time.Duration                     { return 0 }
func (h *fakeHost) Close() error                           { return nil }

func (h *fakeHost) Offload(work, done func()) {
	h.inFlight = append(h.inFlight, func() { work(); h.Post(done) })
}

func (h *fakeHost) Submit(op *store.Op) {
	h.opCounts[op.Kind]++
	h.byteCount += len(op.Data)
	op.Err = nil
	if h.random.IntN(100) < h.errorPercent {
		op.Err = errInjected
	}
	var covered map[int64][]byte
	if op.Kind == store.Sync {
		covered = maps.Clone(h.pages)
	}
	if op.Kind == store.Write && h.random.IntN(4) == 0 {
		h.pages[op.Offset] = h.tearPage(h.pages[op.Offset], op.Data)
	}
	h.inFlight = append(h.inFlight, func() {
		switch {
		case op.Kind != store.Sync:
			h.transferPages(op)
		case op.Err == nil:
			h.synced = covered
		default:
			h.pages = maps.Clone(h.synced)
		}
		h.Post(op.OnDone)
	})
}

func (h *fakeHost) transferPages(op *store.Op) {
	offset := op.Offset
	for data := range slices.Chunk(op.Data, pageSize) {
		isSkipped := op.Err != nil && h.random.IntN(2) == 0
		if op.Kind == store.Read && !isSkipped {
			clear(data[copy(data, h.pages[offset]):])
		} else if op.Kind == store.Write && !isSkipped && h.random.IntN(100) >= h.lostWritePercent {
			h.pages[offset] = bytes.Clone(data)
		}
		offset += pageSize
	}
}

func (h *fakeHost) tearPage(old, next []byte) []byte {
	torn := make([]byte, pageSize)
	copy(torn, old)
	copy(torn, next[:512*h.random.IntN(8)])
	return torn
}

// runStep runs one callback or completion, and returns false if there is none.
func (h *fakeHost) runStep() bool {
	var callback func()
	switch {
	case len(h.posted) > 0 && (len(h.inFlight) == 0 || h.random.IntN(2) == 0):
		callback, h.posted = h.posted[0], h.posted[1:]
	case len(h.inFlight) > 0:
		index := h.random.IntN(len(h.inFlight))
		callback = h.inFlight[index]
		h.inFlight = slices.Delete(h.inFlight, index, index+1)
	default:
		return false
	}
	callback()
	return true
}

func (h *fakeHost) runUntilIdle() {
	for isBusy := true; isBusy; {
		isBusy = h.runStep()
	}
}

// crash drops all callbacks. After a power loss, each unsynced page is old, new or torn.
func (h *fakeHost) crash(isPowerLoss bool) {
	h.posted, h.inFlight = nil, nil
	if !isPowerLoss {
		return
	}
	for _, offset := range slices.Sorted(maps.Keys(h.pages)) {
		if outcome := h.random.IntN(3); outcome == 0 || len(h.pages[offset]) == 0 {
			h.pages[offset] = h.synced[offset]
		} else if outcome == 1 {
			h.pages[offset] = h.tearPage(h.synced[offset], h.pages[offset])
		}
	}
	h.synced = maps.Clone(h.pages)
}
