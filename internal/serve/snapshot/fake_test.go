package snapshot

import (
	"crypto/subtle"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/platform/store"
)

// simulation is a seeded event queue with a virtual clock.
type simulation struct {
	t      *testing.T
	random *rand.Rand
	now    time.Duration
	events []event
	// step orders the events of one virtual instant.
	step int
}

type event struct {
	time     time.Duration
	callback func()
}

func newSimulation(t *testing.T, seed uint64) *simulation {
	return &simulation{t: t, random: rand.New(rand.NewPCG(seed, 0))}
}

func (s *simulation) schedule(delay time.Duration, callback func()) {
	index := sort.Search(len(s.events), func(index int) bool { return s.events[index].time > s.now+delay })
	s.events = slices.Insert(s.events, index, event{s.now + delay, callback})
}

// drawDelay is below limit, and usually far below.
func (s *simulation) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit))) >> s.random.IntN(6)
}

func (s *simulation) nextStep() int { s.step++; return s.step }

func (s *simulation) runUntil(description string, isDone func() bool) {
	s.t.Helper()
	for deadline := s.now + 10*time.Minute; !isDone(); {
		if len(s.events) == 0 || s.now > deadline {
			s.t.Fatalf("timeout: %s", description)
		}
		next := s.events[0]
		s.events, s.now = s.events[1:], next.time
		next.callback()
	}
}

// fakeExecutor delays posted callbacks at random, as a busy loop does.
type fakeExecutor struct {
	*simulation
	lastPostTime time.Duration
}

func (e *fakeExecutor) Post(callback func()) {
	e.lastPostTime = max(e.lastPostTime, e.now+e.drawDelay(20*time.Millisecond))
	e.schedule(e.lastPostTime-e.now, callback)
}
func (e *fakeExecutor) PostDeferrable(_ time.Duration, callback func()) { e.Post(callback) }
func (e *fakeExecutor) GetWorkerIndex() int                             { return 0 }
func (e *fakeExecutor) ExpectInput()                                    {}
func (e *fakeExecutor) AnnounceWork(int)                                {}
func (e *fakeExecutor) Defer(callback func())                           { e.schedule(0, callback) }
func (e *fakeExecutor) After(delay time.Duration, callback func())      { e.schedule(delay, callback) }
func (e *fakeExecutor) Offload(work, done func()) {
	e.schedule(time.Millisecond, func() { work(); done() })
}
func (e *fakeExecutor) Now() time.Duration { return e.now }

// image holds the version of each sector. A sector starts with its version, and version 0 is all zeros.
type image []uint32

func (i image) selectSectors(request *block.Request) image {
	return i[request.Offset/block.SectorSize:][:request.Length/block.SectorSize]
}

func (i image) encode(data []byte) {
	clear(data)
	for index, version := range i {
		binary.LittleEndian.PutUint32(data[index*block.SectorSize:], version)
	}
}

func decodeImage(data []byte) (versions image) {
	for sector := range slices.Chunk(data, block.SectorSize) {
		versions = append(versions, binary.LittleEndian.Uint32(sector))
	}
	return versions
}

func (i image) isZero() bool {
	return !slices.ContainsFunc(i, func(version uint32) bool { return version != 0 })
}

// fakeVolume gives only the guarantees of block.Device: a request takes effect at any time before it
// completes, and only a flush is ordered. Reads and writes share a few buffers.
type fakeVolume struct {
	*simulation
	content         image
	freeBufferCount int
	waiting         []*block.Request
	changes         []*block.Request
	// isReadFailing fails reads that start at a multiple of 64 KiB.
	isReadFailing bool
	readBytes     int64
	// readDelay is added to each read.
	readDelay time.Duration
	// onSubmit and onChange may be nil.
	onSubmit, onChange func(request *block.Request)
}

const fakeBufferCount = 10

func (v *fakeVolume) Size() int64 { return int64(len(v.content)) * block.SectorSize }

func (v *fakeVolume) Admit(request *block.Request) bool {
	if request.DeviceState != nil || request.Op != block.OpFlush && request.Length != block.ChunkLength(request.Op, request.Offset, request.Length) {
		v.t.Fatalf("invalid admission of operation %d with length %d", request.Op, request.Length)
	}
	if request.BypassesPool {
		request.DeviceState = "admitted"
		return true
	}
	if len(v.waiting) > 0 || v.freeBufferCount == 0 {
		request.DeviceState, v.waiting = "waiting", append(v.waiting, request)
		return false
	}
	v.attachBuffer(request)
	return true
}

func (v *fakeVolume) attachBuffer(request *block.Request) {
	v.freeBufferCount--
	if request.DeviceState = "admitted"; request.Op == block.OpRead || request.Op == block.OpWrite {
		request.Data = make([]byte, request.Length)
	}
}

func (v *fakeVolume) Release(request *block.Request) {
	switch request.DeviceState {
	case "waiting":
		v.waiting = slices.DeleteFunc(v.waiting, func(other *block.Request) bool { return other == request })
	case "admitted":
		if !request.BypassesPool {
			clear(request.Data)
			v.freeBufferCount++
		}
	default:
		v.t.Fatalf("release of a request in state %v", request.DeviceState)
	}
	request.DeviceState, request.Data = nil, nil
	v.schedule(0, func() {
		for len(v.waiting) > 0 && v.freeBufferCount > 0 {
			next := v.waiting[0]
			v.waiting = v.waiting[1:]
			v.attachBuffer(next)
			next.OnAdmit()
		}
	})
}

func (v *fakeVolume) Submit(request *block.Request) {
	if request.DeviceState != "admitted" {
		v.t.Fatalf("submission of a request in state %v", request.DeviceState)
	}
	request.DeviceState = "submitted"
	if v.onSubmit != nil {
		v.onSubmit(request)
	}
	complete := func() {
		v.changes = slices.DeleteFunc(v.changes, func(other *block.Request) bool { return other == request })
		request.DeviceState = "admitted"
		request.OnDone()
	}
	if request.Op == block.OpFlush {
		v.awaitChanges(slices.Clone(v.changes), complete)
		return
	}
	if request.Op == block.OpWrite || request.Op == block.OpZero {
		v.changes = append(v.changes, request)
	}
	if request.Op == block.OpRead && v.readDelay > 0 {
		v.schedule(v.readDelay, func() { v.execute(request); complete() })
		return
	}
	if v.random.IntN(8) == 0 {
		v.execute(request)
		complete()
		return
	}
	v.schedule(v.drawDelay(4*time.Millisecond), func() {
		v.execute(request)
		v.schedule(v.drawDelay(time.Millisecond), complete)
	})
}

func (v *fakeVolume) awaitChanges(earlier []*block.Request, onDone func()) {
	if slices.ContainsFunc(earlier, func(request *block.Request) bool { return slices.Contains(v.changes, request) }) {
		v.schedule(100*time.Microsecond, func() { v.awaitChanges(earlier, onDone) })
	} else {
		onDone()
	}
}

func (v *fakeVolume) execute(request *block.Request) {
	sectors := v.content.selectSectors(request)
	switch request.Op {
	case block.OpRead:
		if v.readBytes += request.Length; v.isReadFailing && request.Offset%(64<<10) == 0 {
			request.Err = block.ErrIO
		} else {
			sectors.encode(request.Data)
		}
		return
	case block.OpExtents:
		for index, version := range sectors {
			if version != 0 {
				request.Extents = append(request.Extents, block.Extent{Offset: request.Offset + int64(index)*block.SectorSize, Length: block.SectorSize})
			}
		}
		return
	case block.OpWrite:
		copy(sectors, decodeImage(request.Data))
	default:
		clear(sectors)
	}
	if v.onChange != nil {
		v.onChange(request)
	}
}

// fakeFile is a scratch file whose operations take effect when they complete.
type fakeFile struct {
	*simulation
	content []byte
	delay   time.Duration
	// While isHung, operations collect in hung. isCorrupting damages each read without changing its CRC32C.
	isHung, isCorrupting, isClosed bool
	hung                           []*store.Op
	err                            error
	activeCount                    int
}

func (f *fakeFile) Submit(op *store.Op) {
	require.False(f.t, f.isClosed)
	f.activeCount++
	f.start(op)
}

func (f *fakeFile) start(op *store.Op) {
	f.schedule(f.delay+f.drawDelay(5*time.Millisecond), func() {
		if f.isHung {
			f.hung = append(f.hung, op)
			return
		}
		if op.Err = f.err; op.Kind == store.Read {
			copy(op.Data, f.content[op.Offset:])
			if f.isCorrupting {
				subtle.XORBytes(op.Data, op.Data, []byte{0xf1, 0x76, 0xec, 0x05, 0x01}) // The polynomial of CRC32C.
			}
		} else if op.Err == nil {
			f.content = append(f.content, make([]byte, max(0, int(op.Offset)+len(op.Data)-len(f.content)))...)
			copy(f.content[op.Offset:], op.Data)
		}
		f.activeCount--
		op.OnDone()
	})
}

func (f *fakeFile) resume() {
	for _, op := range f.hung {
		f.start(op)
	}
	f.isHung, f.hung = false, nil
}

func (f *fakeFile) Close() error {
	require.False(f.t, f.isClosed || f.activeCount > 0)
	f.isClosed = true
	return nil
}

// fakeBitmaps is a block.BitmapStore whose bitmaps stay empty.
type fakeBitmaps struct{ bitmaps []block.Bitmap }

func (f *fakeBitmaps) ListBitmaps() []block.Bitmap { return slices.Clone(f.bitmaps) }

func (f *fakeBitmaps) StartBitmap(name string, done func(error)) {
	f.bitmaps = append(f.bitmaps, block.Bitmap{Name: name, Extents: &rangeset.Set{}})
	done(nil)
}

func (f *fakeBitmaps) DeleteBitmap(name string, done func(error)) {
	f.bitmaps = slices.DeleteFunc(f.bitmaps, func(bitmap block.Bitmap) bool { return bitmap.Name == name })
	done(nil)
}

// fixture is a volume with its Device.
type fixture struct {
	*fakeVolume
	device    *Device
	freeBytes int64
}

// newFixture returns a volume in which each sector has version 1.
func newFixture(s *simulation, size int64) *fixture {
	volume := &fakeVolume{simulation: s, content: slices.Repeat(image{1}, int(size/block.SectorSize)), freeBufferCount: fakeBufferCount}
	return &fixture{fakeVolume: volume, device: &Device{volume: volume, bitmaps: &fakeBitmaps{}, executor: &fakeExecutor{simulation: s}}, freeBytes: 1 << 30}
}

func (f *fixture) newSnapshot(spaceBytes int64) (*Snapshot, *fakeFile) {
	file := &fakeFile{simulation: f.simulation}
	return newSnapshot(f.device, options{
		clientExecutor: &fakeExecutor{simulation: f.simulation},
		file:           file, size: f.Size(), spaceBytes: spaceBytes, maxDelay: defaultMaxDelay, maxScratchDelay: defaultMaxScratchDelay,
		logger:       slog.New(slog.DiscardHandler),
		minFreeBytes: 1 << 20, getFreeBytes: func() (int64, error) { return f.freeBytes, nil },
	}), file
}

func isSettled(s *Snapshot) bool {
	select {
	case <-s.settled:
		return true
	default:
		return false
	}
}

// startRequest takes request through its life. onAdmit, which may be nil, precedes its submission.
func startRequest(device block.Device, request *block.Request, onAdmit, onDone func()) {
	request.OnDone = func() {
		onDone()
		device.Release(request)
	}
	request.OnAdmit = func() {
		if onAdmit != nil {
			onAdmit()
		}
		device.Submit(request)
	}
	if device.Admit(request) {
		request.OnAdmit()
	}
}
