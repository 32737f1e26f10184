package client

import (
	"encoding/binary"
	"sync/atomic"
	"unsafe"
)

const (
	descriptorSize     = 16
	descriptorNext     = 1
	descriptorWritable = 2
	descriptorIndirect = 4
	usedNoNotify       = 1

	// directChainLength is the descriptors of a request without indirection: header, data and status.
	directChainLength = 3
	// maxSegments is the number of data descriptors in an indirect table.
	maxSegments = 126

	// The layout of a slot, the guest memory that describes one request.
	slotHeaderOffset = 0
	slotRangeOffset  = 16
	slotStatusOffset = 32
	slotTableOffset  = 64
	slotSize         = slotTableOffset + (maxSegments+2)*descriptorSize
)

// segment is a range of guest physical memory.
type segment struct {
	address  uint64
	length   uint32
	writable bool
}

// slotState is the request that occupies a slot.
type slotState struct {
	request *Request
	// bounce stands in for request.Data if that is not in guest memory.
	bounce []byte
}

// virtqueue is the driver's side of a split virtqueue. Each slot owns a fixed head descriptor.
//
// Go has no 16-bit atomics, so each index is accessed as the aligned little-endian
// 32-bit word that contains it. The device never writes the other half of a word that
// the driver stores. Those stores are swaps, because each must precede the next load,
// and in a race-detector build an atomic store is no full fence.
type virtqueue struct {
	size                 int
	indirect, eventIndex bool
	kickFD               int
	// memory starts at guest physical address physicalBase, and holds the four areas below.
	memory                                   []byte
	physicalBase                             uint64
	descriptors, available, used, slotMemory []byte

	slots     []slotState
	freeSlots []int
	// nextAvailable runs ahead of publishedAvailable until publish.
	nextAvailable, publishedAvailable, nextUsed uint16
}

func alignToPage(size int) int { return (size + pageSize - 1) &^ (pageSize - 1) }

func getAreaSizes(queueSize int) [4]int {
	return [4]int{
		alignToPage(descriptorSize * queueSize), alignToPage(8 + 2*queueSize),
		alignToPage(8 + 8*queueSize), alignToPage(slotSize * queueSize),
	}
}

func getQueueMemorySize(queueSize int) int {
	sizes := getAreaSizes(queueSize)
	return sizes[0] + sizes[1] + sizes[2] + sizes[3]
}

// reset empties the queue.
func (q *virtqueue) reset() {
	rest, sizes := q.memory, getAreaSizes(q.size)
	for index, area := range []*[]byte{&q.descriptors, &q.available, &q.used, &q.slotMemory} {
		*area, rest = rest[:sizes[index]], rest[sizes[index]:]
	}
	clear(q.available)
	clear(q.used)
	q.nextAvailable, q.publishedAvailable, q.nextUsed = 0, 0, 0
	q.slots, q.freeSlots = make([]slotState, q.size/q.getChainLength()), nil
	for slot := len(q.slots) - 1; slot >= 0; slot-- {
		q.freeSlots = append(q.freeSlots, slot)
	}
}

func (q *virtqueue) getChainLength() int {
	if q.indirect {
		return 1
	}
	return directChainLength
}

// getSlot returns the memory of slot and its guest physical address.
func (q *virtqueue) getSlot(slot int) ([]byte, uint64) {
	memory := q.slotMemory[slot*slotSize:][:slotSize]
	return memory, q.physicalBase + getAddress(memory) - getAddress(q.memory)
}

func getWord(area []byte, offset int) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&area[offset]))
}

func putDescriptor(table []byte, index int, address uint64, length uint32, flags uint16) {
	entry := table[index*descriptorSize:]
	binary.LittleEndian.PutUint64(entry, address)
	binary.LittleEndian.PutUint32(entry[8:], length)
	binary.LittleEndian.PutUint16(entry[12:], flags)
	binary.LittleEndian.PutUint16(entry[14:], uint16(index+1))
}

// add appends slot, described by chain, to the available ring.
func (q *virtqueue) add(slot int, chain []segment) {
	head := slot * q.getChainLength()
	table, first := q.descriptors, head
	if q.indirect {
		memory, address := q.getSlot(slot)
		table, first = memory[slotTableOffset:], 0
		putDescriptor(q.descriptors, head, address+slotTableOffset, uint32(len(chain)*descriptorSize), descriptorIndirect)
	}
	for index, part := range chain {
		var flags uint16
		if index < len(chain)-1 {
			flags |= descriptorNext
		}
		if part.writable {
			flags |= descriptorWritable
		}
		putDescriptor(table, first+index, part.address, part.length, flags)
	}
	binary.LittleEndian.PutUint16(q.available[4+2*(int(q.nextAvailable)%q.size):], uint16(head))
	q.nextAvailable++
}

// publish exposes the added requests, and notifies the device only if it asks for that.
func (q *virtqueue) publish() {
	previous, current := q.publishedAvailable, q.nextAvailable
	if previous == current {
		return
	}
	q.publishedAvailable = current
	getWord(q.available, 0).Swap(uint32(current) << 16)
	notify := getWord(q.used, 0).Load()&usedNoNotify == 0
	if q.eventIndex {
		event := uint16(getWord(q.used, 4+8*q.size).Load())
		notify = current-event-1 < current-previous
	}
	if notify {
		signalEventFD(q.kickFD)
	}
}

func (q *virtqueue) loadUsedIndex() uint16 { return uint16(getWord(q.used, 0).Load() >> 16) }

// takeUsed returns the next slot that the device has finished. If there is none, it
// returns -1, and the device will signal the next one.
func (q *virtqueue) takeUsed() (int, error) {
	if q.loadUsedIndex() == q.nextUsed {
		getWord(q.available, 4+2*q.size).Swap(uint32(q.nextUsed))
		if q.loadUsedIndex() == q.nextUsed {
			return -1, nil
		}
	}
	head := int(binary.LittleEndian.Uint32(q.used[4+8*(int(q.nextUsed)%q.size):]))
	slot := head / q.getChainLength()
	if head%q.getChainLength() != 0 || slot >= len(q.slots) || q.slots[slot].request == nil {
		return -1, newProtocolError("used element %d has id %d, which is not an outstanding head", q.nextUsed, head)
	}
	q.nextUsed++
	return slot, nil
}
