// Package prefetch loads the state that a request will use into the CPU's cache, all at once.
//
// A request reads dozens of small objects of its volume, and the traffic of other volumes evicts those between two
// requests. Each miss then waits for the previous one, whereas the misses of a Set overlap. journal/design/cheaper-write.md has the gain.
package prefetch

import (
	"slices"
	"unsafe"
)

const cacheLineSize = 64

// Set lists cache lines of the Go heap. It keeps their objects alive, so an outdated set only gains less. The zero value is empty.
type Set struct {
	lines []*byte
	// pointers and sliceEnds name lines that move.
	pointers  []**byte
	sliceEnds []sliceEnd
}

type sliceEnd struct {
	// slice has elements of elementSize bytes.
	slice       *[]byte
	elementSize int
}

// Add adds all of object.
func Add[T any](s *Set, object *T) {
	content := unsafe.Slice((*byte)(unsafe.Pointer(object)), unsafe.Sizeof(*object))
	for part := range slices.Chunk(content, cacheLineSize) {
		s.addLine(&part[0])
		s.addLine(&part[len(part)-1])
	}
}

// Owner is a type that knows the memory that a request uses of it.
type Owner interface{ AddWorkingSet(s *Set) }

// AddOwner adds the working set of object, if that is an Owner.
func AddOwner(s *Set, object any) {
	if owner, isOwner := object.(Owner); isOwner {
		owner.AddWorkingSet(s)
	}
}

// AddFunc adds the variable callback, and the closure that it holds at each Load.
func AddFunc(s *Set, callback *func()) {
	s.pointers = append(s.pointers, (**byte)(unsafe.Pointer(callback)))
}

// AddSliceStart adds the variable slice, and the start of its array at each Load.
func AddSliceStart[T any](s *Set, slice *[]T) {
	s.pointers = append(s.pointers, (**byte)(unsafe.Pointer(slice)))
}

// AddSliceEnd is AddSliceStart for the line at which append continues. The variable must not change during a Load.
func AddSliceEnd[T any](s *Set, slice *[]T) {
	s.sliceEnds = append(s.sliceEnds, sliceEnd{(*[]byte)(unsafe.Pointer(slice)), int(unsafe.Sizeof((*slice)[0]))})
}

// AddWorkingSet adds the start of the lists of s to other, whose Load precedes that of s.
func (s *Set) AddWorkingSet(other *Set) {
	AddSliceStart(other, &s.lines)
	AddSliceStart(other, &s.pointers)
	AddSliceStart(other, &s.sliceEnds)
}

func getLineIndex(address *byte) uintptr { return uintptr(unsafe.Pointer(address)) / cacheLineSize }

func (s *Set) addLine(address *byte) {
	if !slices.ContainsFunc(s.lines, func(other *byte) bool { return getLineIndex(other) == getLineIndex(address) }) {
		s.lines = append(s.lines, address)
	}
}

// Load reads one byte of each line, also of those that other goroutines write. Callers ignore the result, which keeps the compiler from removing the reads.
//
//go:noinline
//go:norace
func (s *Set) Load() (sum byte) {
	for _, address := range s.lines {
		sum += *address
	}
	for _, pointer := range s.pointers {
		if address := *pointer; address != nil {
			sum += *address
		}
	}
	for _, end := range s.sliceEnds {
		if slice := *end.slice; cap(slice) > 0 {
			sum += *(*byte)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(slice)), max(len(slice)*end.elementSize-1, 0)))
		}
	}
	return sum
}
