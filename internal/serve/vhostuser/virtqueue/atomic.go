package virtqueue

import (
	"sync/atomic"
	"unsafe"
)

// Go has no 16-bit atomic operations, so ring indexes are accessed through the
// aligned 32-bit word that contains them, which lies in the same page. Atomic
// operations are sequentially consistent, which provides every memory barrier
// that virtio requires.

func isAligned(data []byte, alignment uintptr) bool {
	return uintptr(unsafe.Pointer(&data[0]))%alignment == 0
}

func locateWord(field []byte) (word *uint32, shift uintptr) {
	pointer := unsafe.Pointer(&field[0])
	offset := uintptr(pointer) % 4
	return (*uint32)(unsafe.Add(pointer, -int(offset))), offset * 8
}

// loadUint16 atomically reads the 2-byte-aligned field.
func loadUint16(field []byte) uint16 {
	word, shift := locateWord(field)
	return uint16(atomic.LoadUint32(word) >> shift)
}

// storeUint16 atomically writes the 2-byte-aligned field, which only the device
// writes. Adding the difference preserves the other half of the word without a
// compare-and-swap loop, which a guest could keep from ending.
func storeUint16(field []byte, value uint16) {
	word, shift := locateWord(field)
	atomic.AddUint32(word, (uint32(value)-uint32(loadUint16(field)))<<shift)
}
