package writelog

import "encoding/binary"

// lastWriteOffset is the offset in a tail of a position that outlives its log, and so a loss or a rollback of the log's files.
const lastWriteOffset = TailSize - 8

// StoreLastWrite keeps position in tail until the next reboot.
func StoreLastWrite(tail []byte, position Position) {
	binary.LittleEndian.PutUint64(tail[lastWriteOffset:], uint64(position))
}

// LoadLastWrite returns the position of the latest StoreLastWrite in this boot, or 0.
func LoadLastWrite(tail []byte) Position {
	return Position(binary.LittleEndian.Uint64(tail[lastWriteOffset:]))
}
