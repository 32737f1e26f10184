package replica

import (
	"fmt"

	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

// Change says what a Settlement does to the image.
type Change uint8

// The values of Change.
const (
	KeepContent Change = iota
	WriteContent
	ZeroContent
)

// Settlement executes a decision about blocks on one replica. Its record is closed from the start, so it never permits a tear.
type Settlement struct {
	// Record has the checksums to expect. checksum.Lost keeps the one in the table.
	Record
	Change Change
	// Data is the content for WriteContent.
	Data []byte
	// IsBad means that no node has a good copy of the blocks.
	IsBad bool
	// IsAlone means that the peer is not known to have the result, so the blocks become dirty.
	IsAlone bool
}

// Settle changes the image durably, and then durably ends every record of the blocks up to the position of s.
// The caller has reserved that position with Reach. No write may change the blocks meanwhile.
func (r *Replica) Settle(t *task.Task, s Settlement) error {
	added := entry{kind: kindSettlement, position: s.Position, blocks: s.Blocks, sums: s.Sums}
	err := r.changeImage(t, &s)
	if err != nil && s.Change == KeepContent && !faultpoint.IsActive("settlement-needs-write-back") {
		added.flags, err = flagKeepsPayloads, nil // The log has that content, as it does under a closed record.
	}
	if err != nil {
		err = fmt.Errorf("write %d blocks at block %d: %w", s.Blocks.Count, s.Blocks.First, err)
	} else {
		err = r.MakeRoom(t)
	}
	if err != nil { // The payloads stay in the log, and the image may no longer have them.
		r.Image.payloads.forEach(s.Blocks, r.Image.payloads.markUnwritten)
		r.queueWriteBack(s.Blocks)
		return err
	}
	if s.IsBad {
		added.flags |= flagBad
	}
	if s.IsAlone {
		added.flags |= flagDirty
	}
	r.commitEntry(added)
	if added.flags&flagKeepsPayloads != 0 { // An earlier pass may have written some of them.
		r.releaseBlocks(s.Blocks, false)
	}
	if faultpoint.IsActive("serve-before-settlement-commit") {
		return nil
	}
	return r.syncLog(t)
}

func (r *Replica) changeImage(t *task.Task, s *Settlement) error {
	if err := r.writeBackBlocks(t, s.Blocks); err != nil { // The settlement ends their payloads.
		return err
	}
	switch s.Change {
	case WriteContent:
		var op store.Op
		r.Image.prepareWrite(&op, s.Blocks, s.Data)
		return r.Image.noteFailure(r.Image.Run(t, &op))
	case ZeroContent:
		return r.Image.zeroDurably(t, s.Blocks, r.Image.IsThick)
	case KeepContent:
	}
	return nil
}

// Reach makes later writes use positions above position.
func (r *Replica) Reach(position Position) { r.position = max(r.position, position) }
