package store

import (
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"twindisk/internal/tune"
)

// The alternatives that journal/disk-io.md compares.
var engine = os.Getenv("TUNE_ENGINE") // "", "threads" or "uring"

const ringDepth = 128

type ringEntry struct {
	opcode, flags   uint8
	_               uint16
	fd              int32
	offset          int64
	address         uint64
	length, opFlags uint32
	slot            uint64
	_               [3]uint64
}

type ringCompletion struct {
	slot   uint64
	result int32
	_      uint32
}

type ring struct {
	fd                     uintptr
	mutex                  sync.Mutex
	sqTail, cqHead, cqTail *atomic.Uint32
	entries                *[ringDepth]ringEntry
	completions            *[2 * ringDepth]ringCompletion
	registered             [1024]bool
}

func mustSucceed(result, _ uintptr, errno unix.Errno) uintptr {
	if errno != 0 {
		panic(errno)
	}
	return result
}

func (r *ring) register(opcode uintptr, argument unsafe.Pointer, count uintptr) {
	mustSucceed(unix.Syscall6(unix.SYS_IO_URING_REGISTER, r.fd, opcode, uintptr(argument), count, 0, 0))
}

func newRing(eventFD int32) *ring {
	var parameters [30]uint32
	parameters[2] = 1 << 16 // IORING_SETUP_NO_SQARRAY
	r := &ring{fd: mustSucceed(unix.Syscall(unix.SYS_IO_URING_SETUP, ringDepth, uintptr(unsafe.Pointer(&parameters)), 0))}
	rings, _ := unix.Mmap(int(r.fd), 0, int(parameters[25])+2*ringDepth*16, 3, unix.MAP_SHARED)
	entries, _ := unix.Mmap(int(r.fd), 0x10000000, ringDepth*64, 3, unix.MAP_SHARED)
	getField := func(index int) unsafe.Pointer { return unsafe.Pointer(&rings[parameters[index]]) }
	r.sqTail, r.cqHead, r.cqTail = (*atomic.Uint32)(getField(11)), (*atomic.Uint32)(getField(20)), (*atomic.Uint32)(getField(21))
	r.completions, r.entries = (*[2 * ringDepth]ringCompletion)(getField(25)), (*[ringDepth]ringEntry)(unsafe.Pointer(&entries[0]))
	r.register(0, unsafe.Pointer(&unix.Iovec{Base: &tune.Arena[0], Len: uint64(len(tune.Arena))}), 1)
	var files [1024]int32
	for index := range files {
		files[index] = -1
	}
	r.register(2, unsafe.Pointer(&files), 1024)
	r.register(4, unsafe.Pointer(&eventFD), 1)
	return r
}

func (r *ring) submit(controls []*aioControlBlock) int {
	r.mutex.Lock()
	for _, control := range controls {
		if !r.registered[control.fd] {
			r.registered[control.fd] = true
			r.register(6, unsafe.Pointer(&struct {
				index, _ uint32
				fd       *uint32
			}{index: control.fd, fd: &control.fd}), 1)
		}
		entry := ringEntry{opcode: 4 + uint8(control.command), flags: 1, fd: int32(control.fd), offset: control.offset,
			address: control.buffer, length: uint32(control.length), slot: control.slot}
		if control.buffer-uint64(uintptr(unsafe.Pointer(&tune.Arena[0]))) >= uint64(len(tune.Arena)) {
			entry.opcode = 22 + uint8(control.command)
		}
		if control.command == 3 {
			entry.opcode, entry.opFlags = 3, 1
		}
		r.entries[r.sqTail.Load()%ringDepth] = entry
		r.sqTail.Add(1)
	}
	r.mutex.Unlock()
	mustSucceed(unix.Syscall6(unix.SYS_IO_URING_ENTER, r.fd, uintptr(len(controls)), 0, 0, 0, 0))
	return len(controls)
}

func (r *ring) reap(q *aioQueue) {
	for ; r.cqHead.Load() != r.cqTail.Load(); r.cqHead.Add(1) {
		completion := r.completions[r.cqHead.Load()%(2*ringDepth)]
		q.complete(completion.slot, int64(completion.result))
	}
	q.submitWaiting()
}
