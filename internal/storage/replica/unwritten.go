package replica

import (
	"bytes"
	"errors"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/volumestate"
)

// This file tells the users of a raw image which writes it lacks.

// CheckCurrent fails if the replica's own state shows that its image lacks writes for which the log has no payload.
func (r *Replica) CheckCurrent() error {
	switch {
	case faultpoint.IsActive("completion-ignores-condition"):
	case r.state.Condition != volumestate.Current:
		return errors.New("it awaits a resync: use the peer's image, or start both nodes")
	case !r.state.Bad.IsEmpty():
		return errors.New("some of its blocks have no good copy on this node: start the node, and see `twindisk verify report`")
	}
	return nil
}

// ListUnwrittenBlocks returns the blocks whose payload, accepted or not, the image lacks or cannot be read for.
func (r *Replica) ListUnwrittenBlocks(t *task.Task) *rangeset.Set {
	blocks := r.findUnwrittenBlocks(t, &r.Image.payloads)
	blocks.AddSet(r.findUnwrittenBlocks(t, &r.rejected))
	return blocks
}

func (r *Replica) findUnwrittenBlocks(t *task.Task, payloads *payloadSet) *rangeset.Set {
	blocks, list, content := &rangeset.Set{}, payloads.retain(nil, allBlocks), bufferpool.AllocateAligned(block.Size)
	defer payloads.dropReferences(list)
	for _, found := range list {
		err := r.Image.Run(t, &store.Op{Kind: store.Read, Offset: found.index * block.Size, Data: content})
		if err != nil || !bytes.Equal(content, found.content) {
			blocks.Add(rangeset.Range{First: found.index, Count: 1})
		}
	}
	return blocks
}

// VisitPayloads is VisitRejectedPayloads for all payloads.
func (r *Replica) VisitPayloads(visit func(index int64, content []byte)) {
	r.VisitRejectedPayloads(visit)
	list := r.Image.payloads.retain(nil, allBlocks)
	for _, found := range list {
		visit(found.index, found.content)
	}
	r.Image.payloads.dropReferences(list)
}

// ListPayloadBlocks returns the blocks of a closed replica that have a payload, on the loop of scheduler. It needs no image.
func (s *Store) ListPayloadBlocks(t *task.Task, scheduler *task.Scheduler, volumeID uint64, paths Paths, hasMetadata bool) (*rangeset.Set, error) {
	blocks, r := &rangeset.Set{}, New(s, scheduler, volumeID, paths)
	addBlock := func(found *payload) { blocks.Add(rangeset.Range{First: found.index, Count: 1}) }
	s.mutex.Lock()
	logged := s.unreplayed[volumeID].payloads
	logged.forEach(allBlocks, addBlock)
	s.mutex.Unlock()
	if !hasMetadata { // volumestate.Open would create the files.
		return blocks, nil
	}
	var err error
	if r.state, err = volumestate.Open(t, s.GetStateOptions(scheduler, volumeID, paths.MetadataPrefix)); errors.Is(err, volumestate.ErrLost) {
		return blocks, nil
	} else if err != nil {
		return blocks, err
	}
	_, err = r.replayState(t)
	r.Image.payloads.forEach(allBlocks, addBlock)
	r.Image.payloads.clear()
	return blocks, errors.Join(err, r.state.Close(t))
}
