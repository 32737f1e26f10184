package workingset

import (
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

type object struct {
	followed any     `prefetch:"follow"`
	skipped  []*byte `prefetch:"skip"`
	ignored  *object
	pointers []*byte
	mapping  []byte
	large    [4 * maxArraySize]byte
}

func (s *Set) hasAddress(address unsafe.Pointer) bool {
	return slices.ContainsFunc(s.lines, func(line *byte) bool {
		return uintptr(unsafe.Pointer(line))/cacheLineSize == uintptr(address)/cacheLineSize
	})
}

func TestSetHoldsOnlyTaggedObjectsAndTheirHeapSlices(t *testing.T) {
	child := &object{pointers: make([]*byte, 64), skipped: make([]*byte, 64), mapping: make([]byte, 512), ignored: &object{}}
	root := &object{followed: child}
	child.followed = root
	var set Set
	set.Prefetch(root)
	for name, address := range map[string]unsafe.Pointer{
		"root": unsafe.Pointer(root), "child": unsafe.Pointer(&child.mapping), "slice": unsafe.Pointer(&child.pointers[0]),
	} {
		require.True(t, set.hasAddress(address), name)
	}
	for name, address := range map[string]unsafe.Pointer{
		"skipped": unsafe.Pointer(&child.skipped[0]), "untagged": unsafe.Pointer(&child.ignored.large[maxArraySize]),
		"bytes": unsafe.Pointer(&child.mapping[0]), "large array": unsafe.Pointer(&child.large[2*maxArraySize]),
	} {
		require.False(t, set.hasAddress(address), name)
	}
}

func TestSetFollowsAReplacedObject(t *testing.T) {
	root, replacement := &object{}, &object{}
	var set Set
	set.Prefetch(root)
	root.followed = replacement
	for range maxRefreshInterval {
		set.Prefetch(root)
	}
	require.True(t, set.hasAddress(unsafe.Pointer(replacement)))
}
