package checksum

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

var errInjected = errors.New("injected I/O error")

// fakeHost is an executor with two files. It completes operations in a random order.
type fakeHost struct {
	random    *rand.Rand
	scheduler *task.Scheduler
	posted    []func()
	inFlight  []func()
	timers    []func()
	now       time.Duration
	files     [fileCount]*fakeFile
	opCounts  map[store.Kind]int
}

// fakeFile tears reads that overlap writes, and loses unsynced pages in a power loss.
type fakeFile struct {
	host          *fakeHost
	pages, synced map[int64][]byte
	// errorPercent applies to reads, writes and syncs, and lostWritePercent to written pages.
	errorPercent, lostWritePercent int
	// isFailing selects operations that fail without any effect.
	isFailing func(op *store.Op) bool
}

func newFakeHost(seed uint64) *fakeHost {
	host := &fakeHost{random: rand.New(rand.NewPCG(seed, 0)), opCounts: map[store.Kind]int{}}
	host.scheduler = task.NewScheduler(host)
	for index := range host.files {
		host.files[index] = &fakeFile{host: host, pages: map[int64][]byte{}, synced: map[int64][]byte{}}
	}
	return host
}

func (h *fakeHost) getFiles() [2]store.File { return [2]store.File{h.files[0], h.files[1]} }

func (h *fakeHost) Post(callback func())                            { h.posted = append(h.posted, callback) }
func (h *fakeHost) PostDeferrable(_ time.Duration, callback func()) { h.Post(callback) }
func (h *fakeHost) GetWorkerIndex() int                             { return 0 }
func (h *fakeHost) ExpectInput()                                    {}
func (h *fakeHost) AnnounceWork(int)                                {}
func (h *fakeHost) Defer(callback func())                           { h.Post(callback) }
func (h *fakeHost) After(_ time.Duration, callback func())          { h.timers = append(h.timers, callback) }
func (h *fakeHost) Now() time.Duration                              { return h.now }

// runTask returns when body first waits.
func (h *fakeHost) runTask(body func(t *task.Task)) { h.scheduler.Go(body) }

// expireTimers advances the clock, and posts the callback of every timer.
func (h *fakeHost) expireTimers() {
	h.posted, h.timers, h.now = append(h.posted, h.timers...), nil, h.now+retryDelay
}

func (h *fakeHost) Offload(work, done func()) {
	h.inFlight = append(h.inFlight, func() { work(); h.Post(done) })
}

func (f *fakeFile) Close() error { return nil }

func (f *fakeFile) Submit(op *store.Op) {
	host := f.host
	host.opCounts[op.Kind]++
	op.Err = nil
	isRefused := f.isFailing != nil && f.isFailing(op)
	if isRefused || host.random.IntN(100) < f.errorPercent {
		op.Err = errInjected
	}
	var covered map[int64][]byte
	if op.Kind == store.Sync {
		covered = maps.Clone(f.pages)
	}
	if op.Kind == store.Write && !isRefused && host.random.IntN(4) == 0 {
		f.pages[op.Offset] = host.tearPage(f.pages[op.Offset], op.Data)
	}
	host.inFlight = append(host.inFlight, func() {
		switch {
		case op.Kind == store.Sync && op.Err == nil:
			f.synced = covered
		case op.Kind == store.Sync:
			f.pages = maps.Clone(f.synced)
		case !isRefused:
			f.transferPages(op)
		}
		host.Post(op.OnDone)
	})
}

func (f *fakeFile) transferPages(op *store.Op) {
	offset, random := op.Offset, f.host.random
	for data := range slices.Chunk(op.Data, pageSize) {
		isSkipped := op.Err != nil && random.IntN(2) == 0
		if op.Kind == store.Read && !isSkipped {
			clear(data[copy(data, f.pages[offset]):])
		} else if op.Kind == store.Write && !isSkipped && random.IntN(100) >= f.lostWritePercent {
			f.pages[offset] = bytes.Clone(data)
			if op.IsDurable && op.Err == nil {
				f.synced[offset] = f.pages[offset]
			}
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
	h.scheduler.Abandon()
	h.posted, h.inFlight, h.timers, h.scheduler = nil, nil, nil, task.NewScheduler(h)
	for _, file := range h.files {
		if isPowerLoss {
			file.dropUnsyncedPages()
		}
	}
}

func (f *fakeFile) dropUnsyncedPages() {
	for _, offset := range slices.Sorted(maps.Keys(f.pages)) {
		if outcome := f.host.random.IntN(3); outcome == 0 || len(f.pages[offset]) == 0 {
			f.pages[offset] = f.synced[offset]
		} else if outcome == 1 {
			f.pages[offset] = f.host.tearPage(f.synced[offset], f.pages[offset])
		}
	}
	f.synced = maps.Clone(f.pages)
}
