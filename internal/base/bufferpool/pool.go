// Package bufferpool bounds the memory of requests in flight. A node has one fixed,
// off-heap Pool, and each volume draws on it through an Account.
package bufferpool

import (
	"fmt"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/cpu"
)

// MaxBufferSize holds the largest request and the two blocks that merging an
// unaligned write reads.
const MaxBufferSize = block.MaxChunkSize + 2*block.Size

// Each size class has its own share of the pool, in sixteenths. So the pool never
// fragments, and small requests never wait behind large ones.
var classLayout = [...]struct{ bufferSize, share int }{
	{4 << 10, 2}, {8 << 10, 1}, {16 << 10, 1}, {32 << 10, 2}, {64 << 10, 2}, {MaxBufferSize, 8},
}

// From minCPULocalSize, take prefers a buffer that its CPU released, among the searchDepth latest.
// Overwriting one that another CPU has cached costs more than the system call that names the CPU.
const minCPULocalSize, searchDepth = 64 << 10, 64

type freeBuffer struct {
	buffer []byte
	// cpuIndex is the CPU that released the buffer, or 0 in a class below minCPULocalSize.
	cpuIndex int
}

type sizeClass struct {
	bufferSize int
	// free is a stack, so that a lightly loaded node keeps reusing cached memory.
	free []freeBuffer
	// waiters is a FIFO queue with at most one entry per account, which makes
	// admission round-robin between volumes.
	waiters []*Account
}

func (c *sizeClass) getCPUIndex() int {
	if c.bufferSize < minCPULocalSize {
		return 0
	}
	return cpu.GetIndex()
}

// pop removes the latest buffer that cpuIndex released. Without one it removes the oldest
// within searchDepth, and so leaves the other CPUs theirs.
func (c *sizeClass) pop(cpuIndex int) []byte {
	index := len(c.free) - 1
	for index > max(0, len(c.free)-searchDepth) && c.free[index].cpuIndex != cpuIndex {
		index--
	}
	buffer := c.free[index].buffer
	c.free = slices.Delete(c.free, index, index+1)
	return buffer
}

// Pool is safe for concurrent use.
type Pool struct {
	memory []byte

	mutex     cpu.SpinMutex
	classes   [len(classLayout)]sizeClass
	usedBytes int64
}

// New maps a pool of about sizeBytes, with at least one buffer in each class.
func New(sizeBytes int64) (*Pool, error) {
	var counts [len(classLayout)]int
	total := 0
	for index, layout := range classLayout {
		counts[index] = max(1, int(sizeBytes)/16*layout.share/layout.bufferSize)
		total += counts[index] * layout.bufferSize
	}
	memory, err := unix.Mmap(-1, 0, total, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, fmt.Errorf("map a buffer pool of %d bytes: %w", total, err)
	}
	pool := &Pool{memory: memory}
	for index, layout := range classLayout {
		pool.classes[index].bufferSize = layout.bufferSize
		for range counts[index] {
			pool.classes[index].free = append(pool.classes[index].free, freeBuffer{buffer: memory[:layout.bufferSize:layout.bufferSize]})
			memory = memory[layout.bufferSize:]
		}
	}
	return pool, nil
}

// Close unmaps the pool. No buffer may be in use.
func (p *Pool) Close() error { return unix.Munmap(p.memory) }

// GetUsage returns the bytes in use and the size of the pool.
func (p *Pool) GetUsage() (usedBytes, sizeBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.usedBytes, int64(len(p.memory))
}

func (p *Pool) findClass(size int) *sizeClass {
	index := 0
	for classLayout[index].bufferSize < size {
		index++
	}
	return &p.classes[index]
}

// take returns a buffer, or returns nil and later hands one to account.
func (p *Pool) take(size int, account *Account) []byte {
	class := p.findClass(size)
	cpuIndex := class.getCPUIndex()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(class.free) == 0 {
		class.waiters = append(class.waiters, account)
		return nil
	}
	buffer := class.pop(cpuIndex)
	p.usedBytes += int64(len(buffer))
	return buffer
}

// Put frees a result of Account.TakeBuffer.
func (p *Pool) Put(buffer []byte) {
	class := p.findClass(len(buffer))
	cpuIndex := class.getCPUIndex()
	p.mutex.Lock()
	if len(class.waiters) == 0 {
		class.free = append(class.free, freeBuffer{buffer, cpuIndex})
		p.usedBytes -= int64(len(buffer))
		p.mutex.Unlock()
		return
	}
	account := class.waiters[0]
	class.waiters = class.waiters[:copy(class.waiters, class.waiters[1:])]
	p.mutex.Unlock()
	account.handedOver = buffer
	account.executor.Post(account.onHandOver)
}

// AllocateAligned returns a garbage-collected buffer that is aligned for direct
// I/O, for background work and rare paths that must not wait for the pool.
func AllocateAligned(size int) []byte {
	// The runtime aligns whole blocks by itself today. Padding would double the memory of a single one.
	if size > 0 && size%block.Size == 0 {
		if buffer := make([]byte, size); uintptr(unsafe.Pointer(&buffer[0]))%block.Size == 0 {
			return buffer
		}
	}
	buffer := make([]byte, size+block.Size)
	padding := int(-uintptr(unsafe.Pointer(&buffer[0])) % block.Size)
	return buffer[padding : padding+size : padding+size]
}
