package writelog

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/checksum"
)

// This file lets the group hold the data of a write until its image has it.

// ErrNoPayloadRoom means that the group has committed the Write entry of a payload, but not its data.
var ErrNoPayloadRoom = errors.New("the group log has no room for the payload")

// Payload is the data of one write, or of consecutive blocks of a large one. From its commit to its release, a start of the node finds it with LoadPayloads.
type Payload struct {
	Position Position
	Blocks   rangeset.Range
	// PreviousSums has the checksum that each block had before the write.
	PreviousSums []checksum.Sum
	// Checkpoint is the result of the last SetCheckpoint before the commit, or 0 in format 3.
	Checkpoint uint64
	// Data is read by the group only until OnDone. The owner may then replace it with a copy.
	Data []byte
	// OnDone receives the result of CommitPayload, on the log's executor.
	OnDone func(error)

	// number orders the payloads of a volume, and segmentIndex locates a committed one.
	number       uint64
	segmentIndex int
	// entryEnd follows the Write entry.
	entryEnd Offset
	// isAdmitted means that the batch of the commit holds the data.
	isAdmitted bool
}

// payloadRelease is a call of ReleasePayloads.
type payloadRelease struct {
	number uint64
	done   func(error)
}

// CommitPayload makes p and the entries so far durable, with the redundancy Grouped. The commits of a log end in their order.
func (l *Log) CommitPayload(p *Payload) {
	if l.hasOverflowed {
		p.OnDone(ErrOverflow)
		return
	}
	p.entryEnd = l.GetEnd()
	l.member.payloads = append(l.member.payloads, p)
	l.member.request(p.entryEnd)
}

// ReleasePayloads durably forgets last and all earlier payloads of the volume, and then calls done. Calls must not overlap.
// It also commits the entries so far, so that a write whose payload is gone is known to be done.
func (l *Log) ReleasePayloads(last *Payload, done func(error)) {
	if l.hasOverflowed {
		done(ErrOverflow)
		return
	}
	l.member.release = payloadRelease{last.number, done}
	l.member.releaseEnd = l.GetEnd()
	l.member.request(l.GetEnd())
}

// DiscardPayloads durably forgets all payloads of a volume that is not open. It follows Start, and any task may call it.
func (g *Group) DiscardPayloads(t *task.Task, volumeID uint64) error {
	return t.Call(g.Scheduler, func(t *task.Task) error {
		state := g.states[volumeID]
		if state == nil || state.payloads.Len() == 0 {
			return nil
		}
		// The member has no log, so the commit holds only the release.
		member := &groupMember{volumeID: volumeID, state: state, hasRecord: true, executor: g.Executor}
		commit := &groupCommit{member: member, release: payloadRelease{number: state.lastNumber}}
		t.Await(func(resume func()) {
			commit.onDone = resume
			g.submit(commit)
		})
		return commit.err
	})
}

// SetCheckpoint sets the node's stored checkpoint number, which dates the later payloads. Any goroutine may call it.
func (g *Group) SetCheckpoint(number uint64) { g.checkpoint.Store(number) }

// GetPayloadRoom returns the bytes of payloads that the group can hold for all volumes. Any goroutine may call it.
func (g *Group) GetPayloadRoom() int64 { return g.payloadRoom.Load() }

// GetSegmentDuration returns the time in which a sole node has filled its latest segment. A payload that stays
// for over twice as long leaves the group without room. Any goroutine may call it.
func (g *Group) GetSegmentDuration() time.Duration { return time.Duration(g.generationDuration.Load()) }

// measureGeneration precedes the start of a generation.
func (g *Group) measureGeneration(isNextMirrored bool) {
	duration := mirrorPeriod
	if g.isMirrored && isNextMirrored {
		duration = g.Now() - g.generationStart
	}
	g.generationStart = g.Now()
	g.generationDuration.Store(int64(duration))
}

// LoadPayloads returns the unreleased payloads of a volume that is not open, oldest first. Any task may call it.
func (g *Group) LoadPayloads(t *task.Task, volumeID uint64) (payloads []Payload) {
	_ = t.Call(g.Scheduler, func(*task.Task) error {
		if state := g.states[volumeID]; state != nil {
			for _, p := range state.payloads.Items() {
				payloads = append(payloads, *p)
			}
		}
		return nil
	})
	return payloads
}

// ListVolumesWithPayloads returns the sorted IDs of the volumes that have unreleased payloads. Any task may call it.
func (g *Group) ListVolumesWithPayloads(t *task.Task) (volumeIDs []uint64) {
	_ = t.Call(g.Scheduler, func(*task.Task) error {
		for id, state := range g.states {
			if state.payloads.Len() > 0 {
				volumeIDs = append(volumeIDs, id)
			}
		}
		return nil
	})
	slices.Sort(volumeIDs)
	return volumeIDs
}

// CountPayloads returns the number of unreleased payloads. Any task may call it.
func (g *Group) CountPayloads(t *task.Task) (count int) {
	_ = t.Call(g.Scheduler, func(*task.Task) error {
		for _, s := range g.segments {
			count += s.payloadCount
		}
		return nil
	})
	return count
}

func (p *Payload) getRecordSize() int {
	return recordHeaderSize + 8 + 8 + 4*len(p.PreviousSums) + len(p.Data)
}

func (p *Payload) appendRecord(buffer []byte, volumeID uint64) []byte {
	buffer = recordHeader{[...]uint64{volumeID, p.number, uint64(p.Position)}, payloadRecord}.appendTo(buffer)
	buffer = binary.LittleEndian.AppendUint64(buffer, p.Checkpoint)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(p.Blocks.First)|uint64(p.Blocks.Count)<<32)
	for _, sum := range p.PreviousSums {
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(sum))
	}
	return append(buffer, p.Data...)
}

// decodePayload returns the payload of a record, whose Data is a part of body, and the remaining bytes. It returns nil for an invalid record.
func decodePayload(header recordHeader, body []byte) (p *Payload, remaining []byte) {
	var checkpoint uint64
	if header.kind == payloadRecord && len(body) >= 8 {
		checkpoint, body = binary.LittleEndian.Uint64(body), body[8:]
	}
	if len(body) < 8 {
		return nil, nil
	}
	blocks := rangeset.Range{First: int64(binary.LittleEndian.Uint32(body)), Count: int64(binary.LittleEndian.Uint32(body[4:]))}
	body = body[8:]
	if blocks.Count == 0 || blocks.Count > MaxSumCount || int64(len(body)) < blocks.Count*(4+block.Size) {
		return nil, nil
	}
	p = &Payload{Position: Position(header.fields[2]), Blocks: blocks, Checkpoint: checkpoint, number: header.fields[1]}
	for encoded := range slices.Chunk(body[:4*blocks.Count], 4) {
		p.PreviousSums = append(p.PreviousSums, checksum.Sum(binary.LittleEndian.Uint32(encoded)))
	}
	body = body[4*blocks.Count:]
	p.Data = body[:blocks.Count*block.Size]
	return p, body[len(p.Data):]
}

// dropPayloads forgets the payloads up to number, and returns them.
func (s *groupState) dropPayloads(number uint64) []*Payload {
	payloads, count := s.payloads.Items(), 0
	for count < len(payloads) && payloads[count].number <= number {
		count++
	}
	s.payloads.Drop(count)
	return payloads[:count]
}

// measurePayloads returns the size of the records of the waiting payloads, as far as one batch takes them.
func (g *Group) measurePayloads() (size int) {
	for _, commit := range g.waiting {
		for _, p := range commit.payloads {
			size += p.getRecordSize()
		}
	}
	return min(size, maxBatchPayloadSize, int(g.capacity/2))
}

// admitPayloads selects the payloads of b that fit in the current segment, and returns the size of their records.
func (g *Group) admitPayloads(b *batch) (size int) {
	mayHoldPayloads := g.mayHoldPayloads()
	for _, commit := range b.commits {
		for _, p := range commit.payloads {
			newSize := size + p.getRecordSize()
			p.isAdmitted = mayHoldPayloads && newSize <= maxBatchPayloadSize && g.hasRoom(batchHeaderSize+len(g.records)+newSize)
			if p.isAdmitted {
				state := commit.member.state
				state.lastNumber = max(state.lastNumber, g.forgottenNumber) + 1
				size, p.number, p.segmentIndex, p.Checkpoint = newSize, state.lastNumber, g.current, g.checkpoint.Load()
			}
		}
	}
	return size
}

// applyDurableCommit updates the payloads that the group holds.
func (g *Group) applyDurableCommit(commit *groupCommit) {
	state := commit.member.state
	for _, p := range commit.payloads {
		if p.isAdmitted {
			state.payloads.Push(p)
			g.segments[p.segmentIndex].payloadCount++
		}
	}
	g.freePayloads(state, commit.release.number)
}

func (g *Group) freePayloads(state *groupState, number uint64) {
	for _, p := range state.dropPayloads(number) {
		g.segments[p.segmentIndex].payloadCount--
	}
}
