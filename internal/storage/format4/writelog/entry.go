package writelog

import (
	"encoding/binary"
	"fmt"
	"iter"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/checksum"
)

// Position orders the writes of a volume across both nodes. Its upper half is an era,
// which each connection raises, so no position is used twice.
type Position uint64

// GetEraStart returns the first position of the era of p.
func (p Position) GetEraStart() Position { return p >> 32 << 32 }

// GetNextEra returns the first position of the era after that of p.
func (p Position) GetNextEra() Position { return p.GetEraStart() + 1<<32 }

// EraReserve is the number of positions at the end of an era that a connection keeps for repairs and checkpoints.
const EraReserve = 1 << 30

// IsNearEndOfEra reports that a connection must assign no more positions to guests' writes.
func (p Position) IsNearEndOfEra() bool { return p.GetNextEra()-p <= EraReserve }

// Kind is the kind of an Entry. The values are stored.
type Kind uint8

// The kinds up to Unresolve have Blocks.
const (
	// Write announces new content for Blocks. Without Sums, that is zeros.
	Write Kind = iota + 1
	// Version is a write of an earlier connection whose blocks await a comparison. Only snapshots hold it.
	Version
	// Intent allows writes to Blocks whose entries are not durable yet.
	Intent
	// Mark adds Blocks to the block sets in Flags.
	Mark
	// Hole states that Blocks are a hole on both nodes, so their unknown checksums are those of zeros.
	Hole
	// Unresolve makes the content of the untrusted blocks among Blocks acceptable, on an operator's command.
	Unresolve
	// Done and Failed end the write at Position.
	Done
	Failed
	// SyncStarted precedes a sync of the image, and Synced or SyncFailed follows it.
	SyncStarted
	Synced
	SyncFailed
	// Reached states that the primary has assigned Position.
	Reached
	// Checkpoint states that both nodes have synced the writes up to Position.
	Checkpoint
	// Connected starts a connection. Disconnected states that the log lists every write that either node may hold.
	Connected
	Disconnected
	// Merged states that the copies were compared in the era of Position.
	Merged
	// Restarted follows a crash or stop of the process, and Rebooted the loss of the volatile tail.
	Restarted
	Rebooted
	// Snapshot states that the snapshot whose generation is in Position was stored.
	Snapshot
	// InPlace removes the flag Deferred from the write at Position.
	InPlace
	// Resolved states that every marked region has been compared, and synced on both nodes.
	Resolved
	// Finished states that the creation or the import of the volume has ended.
	Finished
	kindEnd
)

// The Flags of a Write.
const (
	// Unmirrored marks a write that is not sent to the peer.
	Unmirrored uint8 = 1 << iota
	// LogFirst marks a write whose entry is durable before its data is written, and whose data is before it ends.
	LogFirst
	// Repair marks a copy of existing content.
	Repair
	// ChecksumsOnly marks a write that changes the expected checksums, and no data.
	ChecksumsOnly
	// Rejects and Assumes add the blocks of a ChecksumsOnly write to the block set of that name.
	Rejects
	Assumes
	// Deferred marks a write that changes the image only after its Done or InPlace, and so tears no block until then.
	// Its data goes to the group log, or it waits for the write-back of an earlier payload.
	Deferred
	// Postpones adds to Rejects that the node has missed the write with those checksums. The record becomes an Unacknowledged version, which explains the old content.
	// Without Rejects, the record leaves the table, and becomes the version at recovery.FallbackPosition.
	Postpones
)

// LacksAcknowledged, two flags of a Write that otherwise exclude each other, rejects a copy that has lost an acknowledged write which the peer has kept.
const LacksAcknowledged = Rejects | Assumes

// The Flags of a Done.
const (
	// InSnapshot marks a write that is synced, and whose effect the snapshot with this entry already holds.
	InSnapshot uint8 = 1 << iota
	// Durable marks a write that needs no sync, because its data is durable in the image or in the group log.
	Durable
)

// HasUndecided is the flag of a Merged after which some blocks still await a comparison, and keep their versions.
const HasUndecided uint8 = 1

// MaxSumCount bounds the Sums of an Entry.
const MaxSumCount = block.MaxChunkSize / block.Size

const (
	markSize  = 1 + 1 + 8
	rangeSize = markSize + 4 + 4 + 1
)

// Entry is one event in the life of a replica.
type Entry struct {
	Kind     Kind
	Flags    uint8
	Position Position
	Blocks   rangeset.Range
	// Sums is empty, or has one checksum for each block.
	Sums []checksum.Sum
}

// GetSum returns the checksum that a write gives the block at index.
func (e *Entry) GetSum(index int64) checksum.Sum {
	if len(e.Sums) == 0 {
		return checksum.Zero
	}
	return e.Sums[index-e.Blocks.First]
}

func (e *Entry) getSize() int {
	if e.Kind > Unresolve {
		return markSize
	}
	return rangeSize + 4*len(e.Sums)
}

// AppendTo appends the encoded entry to buffer.
func (e *Entry) AppendTo(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(append(buffer, byte(e.Kind), e.Flags), uint64(e.Position))
	if e.Kind > Unresolve {
		return buffer
	}
	buffer = append(binary.LittleEndian.AppendUint64(buffer, uint64(e.Blocks.First)|uint64(e.Blocks.Count)<<32), byte(len(e.Sums)))
	for _, sum := range e.Sums {
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(sum))
	}
	return buffer
}

// DecodeEntries iterates over the entries in content. It reuses the entry, and ends after an error.
func DecodeEntries(content []byte) iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		var entry Entry
		for offset := 0; offset < len(content); offset += entry.getSize() {
			if !entry.decode(content[offset:]) {
				yield(nil, fmt.Errorf("malformed log entry of kind %d at offset %d", content[offset], offset))
				return
			}
			if !yield(&entry, nil) {
				return
			}
		}
	}
}

func (e *Entry) decode(content []byte) (isValid bool) {
	*e = Entry{Kind: Kind(content[0]), Sums: e.Sums[:0]}
	if e.Kind == 0 || e.Kind >= kindEnd || len(content) < e.getSize() {
		return false
	}
	e.Flags, e.Position = content[1], Position(binary.LittleEndian.Uint64(content[2:]))
	if e.Kind > Unresolve {
		return true
	}
	e.Blocks = rangeset.Range{First: int64(binary.LittleEndian.Uint32(content[markSize:])), Count: int64(binary.LittleEndian.Uint32(content[markSize+4:]))}
	sumCount := int(content[rangeSize-1])
	if sumCount > MaxSumCount || sumCount > 0 && int64(sumCount) != e.Blocks.Count || len(content) < rangeSize+4*sumCount || e.Blocks.End() > 1<<32 {
		return false
	}
	for index := range sumCount {
		e.Sums = append(e.Sums, checksum.Sum(binary.LittleEndian.Uint32(content[rangeSize+4*index:])))
	}
	return true
}
