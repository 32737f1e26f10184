package replica

import (
	"twindisk/internal/base/task"
	"twindisk/internal/storage/format4/blockset"
)

// This file keeps a forcibly promoted node from completing its first copy with the blocks of a later version of the volume.

// DiscardSupersededCopy precedes JoinPeer. It marks an incomplete replica as wholly outdated if the peer has the whole volume,
// and has written to it alone since their last connection. It reports whether that has discarded blocks which guests could use.
func (r *Replica) DiscardSupersededCopy(t *task.Task, peer *Summary) (isDiscarded bool, err error) {
	hasPeerWritten := peer.UnmirroredPosition != 0 && peer.UnmirroredPosition >= r.state.Position.GetEraStart()
	if !r.IsIncomplete() || peer.IsOutdated || !hasPeerWritten {
		return false, nil
	}
	if r.state.Sets.Collect(blockset.Unresolved|blockset.Accepted).CountRange(r.GetBlocks()) == r.blockCount {
		return false, nil
	}
	return true, r.MarkAll(t, blockset.Outdated)
}
