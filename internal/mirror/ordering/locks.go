package ordering

import (
	"slices"

	"twindisk/internal/base/fifo"
	"twindisk/internal/base/rangeset"
)

// Locks grants exclusive locks on block ranges. Overlapping requests are granted in
// arrival order. Each call scans the requests in flight, which admission bounds to
// a few hundred.
type Locks[T comparable] struct {
	// Grant is called once for each owner. It may call Lock and Unlock.
	Grant func(owner T)

	entries  []lockEntry[T]
	granted  fifo.Queue[T]
	granting bool
}

type lockEntry[T comparable] struct {
	blocks rangeset.Range
	owner  T
	// blockerCount is the number of earlier entries that overlap this one.
	blockerCount int
}

// Lock requests blocks for owner, which must not hold or await another range.
func (l *Locks[T]) Lock(owner T, blocks rangeset.Range) {
	blockerCount := 0
	for index := range l.entries {
		if l.entries[index].blocks.Overlaps(blocks) {
			blockerCount++
		}
	}
	l.entries = append(l.entries, lockEntry[T]{blocks, owner, blockerCount})
	if blockerCount == 0 {
		l.Grant(owner)
	}
}

// Unlock releases the range that owner holds, or withdraws its request.
func (l *Locks[T]) Unlock(owner T) {
	position := l.findEntry(owner)
	blocks := l.entries[position].blocks
	l.entries = slices.Delete(l.entries, position, position+1)
	for index := position; index < len(l.entries); index++ {
		if entry := &l.entries[index]; entry.blockerCount > 0 && entry.blocks.Overlaps(blocks) {
			l.removeBlocker(entry)
		}
	}
	l.grantReady()
}

// Shrink reduces the range that owner holds or awaits to blocks, which is a non-empty part of it.
func (l *Locks[T]) Shrink(owner T, blocks rangeset.Range) {
	position := l.findEntry(owner)
	shrunk := &l.entries[position]
	for index := range l.entries {
		if other := l.entries[index].blocks; other.Overlaps(shrunk.blocks) && !other.Overlaps(blocks) {
			l.removeBlocker(&l.entries[max(index, position)])
		}
	}
	shrunk.blocks = blocks
	l.grantReady()
}

// FindNext returns the first owner after owner whose range overlaps blocks, or the zero value.
func (l *Locks[T]) FindNext(owner T, blocks rangeset.Range) (next T) {
	for _, entry := range l.entries[l.findEntry(owner)+1:] {
		if entry.blocks.Overlaps(blocks) {
			return entry.owner
		}
	}
	return next
}

// FindLast returns the latest owner whose range overlaps blocks, or the zero value.
func (l *Locks[T]) FindLast(blocks rangeset.Range) (last T) {
	for _, entry := range slices.Backward(l.entries) {
		if entry.blocks.Overlaps(blocks) {
			return entry.owner
		}
	}
	return last
}

func (l *Locks[T]) findEntry(owner T) (position int) {
	for l.entries[position].owner != owner {
		position++
	}
	return position
}

func (l *Locks[T]) removeBlocker(entry *lockEntry[T]) {
	if entry.blockerCount--; entry.blockerCount == 0 {
		l.granted.Push(entry.owner)
	}
}

func (l *Locks[T]) grantReady() {
	if l.granting {
		return
	}
	l.granting = true
	for l.granted.Len() > 0 {
		l.Grant(l.granted.Pop())
	}
	l.granting = false
}
