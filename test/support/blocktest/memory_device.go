// Package blocktest provides an in-memory block.Device for front-end tests.
package blocktest

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
)

// DefaultBufferLimit is the number of requests that a new MemoryDevice admits at once.
const DefaultBufferLimit = 8

// poisonByte fills a buffer that holds no valid data, so that its use is detected.
const poisonByte = 0xDB

// Hook intercepts each submitted request on the loop. It must call complete once,
// at any time, from any goroutine: with nil to execute the request, or with an
// error to fail it without effect.
type Hook func(request *block.Request, complete func(error))

// Statistics counts the requests of a MemoryDevice.
type Statistics struct {
	// Admitted and Waiting count the unreleased requests with and without a buffer.
	Admitted, Waiting int
	// DelayedAdmissions counts the calls to Admit that returned false.
	DelayedAdmissions int
	// Submitted counts the calls to Submit, indexed by block.Op.
	Submitted [block.OpExtents + 1]int
}

type requestState uint8

const (
	stateIdle requestState = iota
	stateWaiting
	stateAdmitted
	stateSubmitted
	stateComplete
)

func (s requestState) String() string {
	return [...]string{"idle", "waiting", "admitted", "submitted", "complete"}[s]
}

// MemoryDevice is a sparse block.Device that panics when its caller violates the
// Device contract. Without a Hook it alternates between completing a request
// inside Submit and in a later callback. The methods that are not part of
// block.Device may be called from any goroutine.
type MemoryDevice struct {
	executor eventloop.Executor

	mutex       sync.Mutex
	size        int64
	blocks      map[int64]*[block.Size]byte
	states      map[*block.Request]requestState
	waiting     []*block.Request
	bufferLimit int
	hook        Hook
	inline      bool
	statistics  Statistics
}

// NewMemoryDevice returns a device of size zero bytes that is owned by executor.
func NewMemoryDevice(executor eventloop.Executor, size int64) *MemoryDevice {
	return &MemoryDevice{
		executor:    executor,
		size:        size,
		blocks:      map[int64]*[block.Size]byte{},
		states:      map[*block.Request]requestState{},
		bufferLimit: DefaultBufferLimit,
	}
}

// SetBufferLimit sets the number of requests, of any operation, admitted at once.
func (d *MemoryDevice) SetBufferLimit(limit int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.bufferLimit = limit
	d.executor.Post(d.admitWaiting)
}

// SetHook sets the hook for later submissions; nil removes it.
func (d *MemoryDevice) SetHook(hook Hook) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.hook = hook
}

// Grow increases the capacity to size bytes.
func (d *MemoryDevice) Grow(size int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.size = max(d.size, size)
}

// GetStatistics returns the current counters.
func (d *MemoryDevice) GetStatistics() Statistics {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	statistics := d.statistics
	statistics.Waiting = len(d.waiting)
	return statistics
}

// ReadBytes returns a copy of length bytes at offset.
func (d *MemoryDevice) ReadBytes(offset, length int64) []byte {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	data := make([]byte, length)
	d.read(offset, data)
	return data
}

// WriteBytes stores data at offset.
func (d *MemoryDevice) WriteBytes(offset int64, data []byte) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.write(offset, data)
}

// Size implements block.Device.
func (d *MemoryDevice) Size() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.size
}

// Admit implements block.Device.
func (d *MemoryDevice) Admit(request *block.Request) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.checkRange(request)
	d.changeState(request, stateIdle, stateWaiting)
	if len(d.waiting) > 0 || d.statistics.Admitted >= d.bufferLimit {
		d.waiting = append(d.waiting, request)
		d.statistics.DelayedAdmissions++
		return false
	}
	d.assignBuffer(request)
	return true
}

// Submit implements block.Device.
func (d *MemoryDevice) Submit(request *block.Request) {
	d.mutex.Lock()
	d.checkRange(request)
	d.changeState(request, stateAdmitted, stateSubmitted)
	d.statistics.Submitted[request.Op]++
	d.inline = !d.inline
	hook, inline := d.hook, d.inline
	d.mutex.Unlock()

	complete := func(err error) { d.executor.Post(func() { d.complete(request, err) }) }
	switch {
	case hook != nil:
		hook(request, complete)
	case inline:
		d.complete(request, nil)
	default:
		complete(nil)
	}
}

// Release implements block.Device.
func (d *MemoryDevice) Release(request *block.Request) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch state := d.states[request]; state {
	case stateWaiting:
		d.waiting = slices.DeleteFunc(d.waiting, func(other *block.Request) bool { return other == request })
	case stateAdmitted, stateComplete:
		poison(request.Data)
		clear(request.Extents)
		request.Data, request.Extents = nil, nil
		d.statistics.Admitted--
		if len(d.waiting) > 0 {
			d.executor.Post(d.admitWaiting)
		}
	case stateIdle, stateSubmitted:
		panic(fmt.Sprintf("blocktest: Release of a request in state %v", state))
	}
	delete(d.states, request)
}

func (d *MemoryDevice) admitWaiting() {
	for {
		d.mutex.Lock()
		if len(d.waiting) == 0 || d.statistics.Admitted >= d.bufferLimit {
			d.mutex.Unlock()
			return
		}
		request := d.waiting[0]
		d.waiting = d.waiting[1:]
		d.assignBuffer(request)
		d.mutex.Unlock()
		request.OnAdmit()
	}
}

func (d *MemoryDevice) assignBuffer(request *block.Request) {
	d.changeState(request, stateWaiting, stateAdmitted)
	d.statistics.Admitted++
	if request.Op == block.OpRead || request.Op == block.OpWrite {
		request.Data = make([]byte, request.Length)
		poison(request.Data)
	}
}

func (d *MemoryDevice) complete(request *block.Request, err error) {
	d.mutex.Lock()
	d.changeState(request, stateSubmitted, stateComplete)
	if request.Err = err; err == nil {
		d.execute(request)
	}
	d.mutex.Unlock()
	request.OnDone()
}

func (d *MemoryDevice) changeState(request *block.Request, expected, next requestState) {
	if actual := d.states[request]; actual != expected {
		panic(fmt.Sprintf("blocktest: request becomes %v in state %v, expected %v", next, actual, expected))
	}
	d.states[request] = next
}

func (d *MemoryDevice) checkRange(request *block.Request) {
	offset, length := request.Offset, request.Length
	if request.Op != block.OpFlush &&
		(offset < 0 || length <= 0 || offset > d.size-length || length != block.ChunkLength(request.Op, offset, length)) {
		panic(fmt.Sprintf("blocktest: operation %d has invalid offset %d or length %d for size %d", request.Op, offset, length, d.size))
	}
}

func (d *MemoryDevice) execute(request *block.Request) {
	start, end := request.Offset, request.Offset+request.Length
	switch request.Op {
	case block.OpRead:
		d.read(start, request.Data[:request.Length])
	case block.OpWrite:
		d.write(start, request.Data[:request.Length])
	case block.OpZero:
		for index, extent := range d.findAllocated(start, end) {
			clear(d.blocks[index][extent.Offset%block.Size:][:extent.Length])
			if extent.Length == block.Size && !request.KeepAllocated {
				delete(d.blocks, index)
			}
		}
	case block.OpExtents:
		allocated := d.findAllocated(start, end)
		request.Extents = nil
		for _, index := range slices.Sorted(maps.Keys(allocated)) {
			request.Extents = append(request.Extents, allocated[index])
		}
	case block.OpFlush:
	}
}

// findAllocated returns the part of each allocated block within [start, end), by block index.
func (d *MemoryDevice) findAllocated(start, end int64) map[int64]block.Extent {
	extents := map[int64]block.Extent{}
	for index := range d.blocks {
		if low, high := max(start, index*block.Size), min(end, (index+1)*block.Size); low < high {
			extents[index] = block.Extent{Offset: low, Length: high - low}
		}
	}
	return extents
}

func (d *MemoryDevice) read(offset int64, data []byte) {
	var zeros [block.Size]byte
	for len(data) > 0 {
		stored := d.blocks[offset/block.Size]
		if stored == nil {
			stored = &zeros
		}
		count := copy(data, stored[offset%block.Size:])
		data, offset = data[count:], offset+int64(count)
	}
}

func (d *MemoryDevice) write(offset int64, data []byte) {
	for len(data) > 0 {
		index := offset / block.Size
		if d.blocks[index] == nil {
			d.blocks[index] = new([block.Size]byte)
		}
		count := copy(d.blocks[index][offset%block.Size:], data)
		data, offset = data[count:], offset+int64(count)
	}
}

func poison(data []byte) {
	if len(data) > 0 {
		data[0] = poisonByte
	}
	for filled := 1; filled < len(data); filled *= 2 {
		copy(data[filled:], data[:filled])
	}
}
