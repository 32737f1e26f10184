// Package workingset loads the state that a request will use into the CPU's cache, all at once.
//
// A request passes through dozens of small objects of its volume. Between two requests, other volumes'
// payloads evict them, and each miss then waits for the previous one. Misses that are issued together overlap.
package workingset

import (
	"reflect"
	"unsafe"
)

const (
	cacheLineSize = 64
	// Of an array above maxArraySize, only the first element counts.
	maxArraySize = 256
	// maxRefreshInterval bounds the number of calls of Prefetch between two traversals.
	maxRefreshInterval = 1 << 14
)

// Set is the memory that is reachable from one root object. It includes each struct that a field with the
// tag `prefetch:"follow"` leads to, and the start of each slice and closure in those structs, except for fields
// with the tag `prefetch:"skip"`. The zero value is ready.
//
// The goroutine that calls Prefetch must own the fields that it follows. A set that is out of date only gains less.
type Set struct {
	lines []*byte
	// refreshInterval doubles, because the objects change mostly during their first requests.
	refreshInterval, remainingCount int
}

// Prefetch reads one byte of each cache line. root is a pointer to a struct, and is the same in each call.
func (s *Set) Prefetch(root any) {
	if s.remainingCount == 0 {
		t := traversal{lines: s.lines[:0], hasLine: map[uintptr]bool{}, hasStruct: map[unsafe.Pointer]bool{}}
		t.followPointer(reflect.ValueOf(root))
		s.lines, s.refreshInterval = t.lines, min(4*s.refreshInterval+1, maxRefreshInterval)
		s.remainingCount = s.refreshInterval
	}
	s.remainingCount--
	if TunePrefetch == 0 {
		return
	}
	readLines(s.lines)
}

// TunePrefetch is an experiment's switch.
var TunePrefetch = 1

// readLines may read bytes that other threads write, and its result has no meaning. It is not inlined, so that its loads stay.
//
//go:noinline
//go:norace
func readLines(lines []*byte) (sum byte) {
	for _, line := range lines {
		sum += *line
	}
	return sum
}

type traversal struct {
	lines     []*byte
	hasLine   map[uintptr]bool
	hasStruct map[unsafe.Pointer]bool
}

// addLine ignores nil.
func (t *traversal) addLine(address unsafe.Pointer) {
	if index := uintptr(address) / cacheLineSize; address != nil && !t.hasLine[index] {
		t.hasLine[index] = true
		t.lines = append(t.lines, (*byte)(address))
	}
}

// followPointer takes a pointer or an interface, which may be nil, or an array of those.
func (t *traversal) followPointer(value reflect.Value) {
	if value.Kind() == reflect.Array {
		for index := range value.Len() {
			t.followPointer(value.Index(index))
		}
	}
	if value.Kind() == reflect.Interface {
		value = value.Elem()
	}
	if value.Kind() == reflect.Pointer && !value.IsNil() && !t.hasStruct[value.UnsafePointer()] {
		t.hasStruct[value.UnsafePointer()] = true
		t.addValue(value.Elem())
	}
}

// addValue takes an addressable value.
func (t *traversal) addValue(value reflect.Value) {
	size := value.Type().Size()
	if size == 0 {
		return
	}
	address := value.Addr().UnsafePointer()
	t.addLine(address)
	switch value.Kind() {
	case reflect.Struct:
		t.addFields(value)
	case reflect.Array:
		for index := 0; index < value.Len() && (index == 0 || size <= maxArraySize); index++ {
			t.addValue(value.Index(index))
		}
	case reflect.Func:
		t.addLine(readPointer(address))
	case reflect.Slice:
		// A slice of numbers may be of a mapping, which a read could outlive. Other slices are in the Go heap.
		if value.Type().Elem().Kind() > reflect.Array {
			t.addLine(readPointer(address))
		}
	}
}

// readPointer returns the first word of a closure or slice, which another thread may be replacing.
//
//go:norace
func readPointer(address unsafe.Pointer) unsafe.Pointer { return *(*unsafe.Pointer)(address) }

func (t *traversal) addFields(value reflect.Value) {
	for field, content := range value.Fields() {
		switch field.Tag.Get("prefetch") {
		case "skip":
		case "follow":
			t.addValue(content)
			t.followPointer(content)
		default:
			t.addValue(content)
		}
	}
}
