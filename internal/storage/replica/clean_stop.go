package replica

import (
	"bytes"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

// A stop under load leaves the payloads of unclosed records in the log, although the image has them. The replay would
// then hide damage to their blocks. After a crash that cannot be told from an interrupted write-back.

// IsImageComplete reports that the image durably has every payload.
func (r *Replica) IsImageComplete() bool {
	return r.Image.payloads.writtenCount == len(r.Image.payloads.byIndex)
}

// VisitChangedBlocks follows Open. If the replica has stopped cleanly at its position, it passes each block to visit in
// which the image has since lost a payload. content is nil if the block is unreadable.
func (r *Replica) VisitChangedBlocks(t *task.Task, visit func(index int64, content []byte)) {
	if r.state.CleanStop.Position != uint64(r.position) || r.Image.offlineCause != nil {
		return
	}
	list, content := r.Image.payloads.retain(nil, allBlocks), bufferpool.AllocateAligned(block.Size)
	defer r.Image.payloads.dropReferences(list)
	for _, found := range list {
		if r.Image.Run(t, &store.Op{Kind: store.Read, Offset: found.index * block.Size, Data: content}) != nil {
			visit(found.index, nil)
		} else if !bytes.Equal(content, found.content) {
			visit(found.index, content)
		}
	}
}
