package membership

import "bytes"

// The offsets in a PeerRegion. The disk's UUID is padded with zeros.
const (
	requiredTermOffset = 8 * iota
	peerInstanceOffset
	peerCheckpointOffset
	peerDiskOffset
	// PeerRegionSize is the size of a PeerRegion in bytes.
	PeerRegionSize = peerDiskOffset + 64
)

// PeerRegion is memory that holds what a VolatileState says about the peer, and is all zeros after a reboot.
// Unlike a VolatileRegion, it outlives the replacement of the store. The process may crash between any two stores.
type PeerRegion []byte

// Load returns the values of VolatileState.LastPeer and VolatileState.PeerCheckpoint.
func (r PeerRegion) Load() (LastPeer, Checkpoint) {
	return LastPeer{Instance: Instance(loadWord(r, peerInstanceOffset)), RequiredTerm: loadWord(r, requiredTermOffset)},
		Checkpoint{Disk: string(r.getDisk()), Number: loadWord(r, peerCheckpointOffset)}
}

// Store replaces the values that Load returns.
func (r PeerRegion) Store(last LastPeer, checkpoint Checkpoint) {
	storeWord(r, requiredTermOffset, last.RequiredTerm) // A new instance must never appear with the previous term.
	storeWord(r, peerInstanceOffset, uint64(last.Instance))
	if string(r.getDisk()) != checkpoint.Disk {
		storeWord(r, peerCheckpointOffset, 0)
		clear(r[peerDiskOffset:])
		copy(r[peerDiskOffset:], checkpoint.Disk)
	}
	storeWord(r, peerCheckpointOffset, checkpoint.Number)
}

func (r PeerRegion) getDisk() []byte {
	disk, _, _ := bytes.Cut(r[peerDiskOffset:], []byte{0})
	return disk
}
