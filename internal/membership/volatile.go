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
	// VolatileRegionSize is the size of a VolatileRegion in bytes.
	VolatileRegionSize
)

const (
	upToDateFlag = 1 << iota
	heldLeaseFlag
	stoppedFlag
)

// leaseCheckpointShift is the position of VolatileState.LeaseCheckpoint in the word of the flags. A region of another size would not survive an upgrade.
const leaseCheckpointShift = 8

// VolatileRegion is memory that holds a VolatileState, and is all zeros after a reboot.
// Each word is valid by itself, so the process may crash between any two stores.
type VolatileRegion []byte

// Load returns the state of the store with the UUID disk. It empties the region of another store.
func (r VolatileRegion) Load(disk string) VolatileState {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(disk)) // A hash never fails.
	if owner := hash.Sum64() | 1; r.loadWord(ownerOffset) != owner {
		r.storeWord(ownerOffset, 0)
		r.Store(VolatileState{})
		r.storeWord(ownerOffset, owner)
	}
	flags := r.loadWord(flagsOffset)
	return VolatileState{
		Instance: Instance(r.loadWord(instanceOffset)), IsUpToDate: flags&upToDateFlag != 0, HasHeldLease: flags&heldLeaseFlag != 0,
		IsStopped: flags&stoppedFlag != 0, Checkpoint: r.loadWord(checkpointOffset), HighestTerm: r.loadWord(termOffset),
		ForgottenTerm: r.loadWord(forgottenTermOffset), LeaseCheckpoint: flags >> leaseCheckpointShift,
	}
}

// Store replaces the state that Load has returned.
func (r VolatileRegion) Store(state VolatileState) {
	flags := state.LeaseCheckpoint << leaseCheckpointShift
	if state.IsUpToDate {
		flags |= upToDateFlag
	}
	if state.HasHeldLease {
		flags |= heldLeaseFlag
	}
	if state.IsStopped {
		flags |= stoppedFlag
	}
	r.storeWord(forgottenTermOffset, state.ForgottenTerm) // It precedes the instance, which makes the next process trust copied files.
	r.storeWord(instanceOffset, uint64(state.Instance))
	r.storeWord(flagsOffset, flags)
	r.storeWord(checkpointOffset, state.Checkpoint)
	r.storeWord(termOffset, state.HighestTerm)
}

func (r VolatileRegion) loadWord(offset int) uint64 { return binary.NativeEndian.Uint64(r[offset:]) }

func (r VolatileRegion) storeWord(offset int, value uint64) {
	binary.NativeEndian.PutUint64(r[offset:], value)
}
