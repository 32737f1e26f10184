package writelog

import "encoding/binary"

// peerSyncOffset is the offset in a tail of the highest position that the peer is known to have synced.
// It outlives the log, and so a loss or a rollback of the log's files.
const peerSyncOffset = TailSize - 8

// StorePeerSync keeps position in tail until the next reboot.
func StorePeerSync(tail []byte, position Position) {
	binary.LittleEndian.PutUint64(tail[peerSyncOffset:], uint64(position))
}

// LoadPeerSync returns the position of the latest StorePeerSync in this boot, or 0.
func LoadPeerSync(tail []byte) Position {
	return Position(binary.LittleEndian.Uint64(tail[peerSyncOffset:]))
}
