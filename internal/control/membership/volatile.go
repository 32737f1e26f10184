package membership

import (
	"encoding/binary"
	"hash/fnv"
)

// The offsets of the 8-byte words of a VolatileRegion.
const (
	ownerOffset = 8 * iota
	instanceOffset
	flagsOffset
	checkpointOffset
	termOffset
	forgottenTermOffset
	// VolatileRegionSize is the size of a VolatileRegion in bytes. A region of another size would not survive an upgrade.
	VolatileRegionSize
)

const (
	upToDateFlag = 1 << iota
	heldLeaseFlag
	stoppedFlag
	confirmedFlag
)

// VolatileRegion is memory that holds a VolatileState, and is all zeros after a reboot.
// Each word is valid by itself, so the process may crash between any two stores.
type VolatileRegion []byte

// Load returns the state of the store with the UUID disk. Of another store's state, it keeps only the terms
// that this node may have proposed: disk may be a backup of a store that has run earlier in this boot.
func (r VolatileRegion) Load(disk string) VolatileState {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(disk)) // A hash never fails.
	if owner := hash.Sum64() | 1; loadWord(r, ownerOffset) != owner {
		storeWord(r, ownerOffset, 0)
		r.Store(VolatileState{ForgottenTerm: max(loadWord(r, forgottenTermOffset), loadWord(r, termOffset))})
		storeWord(r, ownerOffset, owner)
	}
	flags := loadWord(r, flagsOffset)
	return VolatileState{
		Instance: Instance(loadWord(r, instanceOffset)), IsUpToDate: flags&upToDateFlag != 0, HasHeldLease: flags&heldLeaseFlag != 0,
		IsStopped: flags&stoppedFlag != 0, Checkpoint: loadWord(r, checkpointOffset), HighestTerm: loadWord(r, termOffset),
		ForgottenTerm: loadWord(r, forgottenTermOffset), HasSeenConfirmedRecord: flags&confirmedFlag != 0,
	}
}

// Store replaces the state that Load has returned.
func (r VolatileRegion) Store(state VolatileState) {
	var flags uint64
	if state.IsUpToDate {
		flags |= upToDateFlag
	}
	if state.HasHeldLease {
		flags |= heldLeaseFlag
	}
	if state.IsStopped {
		flags |= stoppedFlag
	}
	if state.HasSeenConfirmedRecord {
		flags |= confirmedFlag
	}
	storeWord(r, forgottenTermOffset, state.ForgottenTerm) // It precedes the instance, which makes the next process trust copied files.
	storeWord(r, instanceOffset, uint64(state.Instance))
	storeWord(r, flagsOffset, flags)
	storeWord(r, checkpointOffset, state.Checkpoint)
	storeWord(r, termOffset, state.HighestTerm)
}

func loadWord(region []byte, offset int) uint64 { return binary.NativeEndian.Uint64(region[offset:]) }

func storeWord(region []byte, offset int, value uint64) {
	binary.NativeEndian.PutUint64(region[offset:], value)
}
