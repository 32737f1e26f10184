package replication

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"twindisk/internal/block"
	"twindisk/internal/checksum"
	"twindisk/internal/divergence"
	"twindisk/internal/membership"
	"twindisk/internal/rangeset"
	"twindisk/internal/store"
	"twindisk/internal/task"
	"twindisk/internal/wire"
)

// Job asks the primary to compare up to wire.MaxBlockCount blocks on both nodes'
// media and to act on the differences. Verify, resync, repair and the recovery of a
// failed read are all jobs. The blocks are locked meanwhile, so no write can cause
// a false alarm or be overwritten with older data.
type Job struct {
	Blocks rangeset.Range
	// Buffer is aligned, and has room for the blocks.
	Buffer []byte
	Seed   uint64
	// LocalOnly checks this node's copy against its checksums, and does not ask the peer.
	LocalOnly bool
	// Pull makes the peer the source of the blocks that await resync.
	Pull bool
	// SuspectCause is reported for a suspect block that differs, unless it is empty.
	SuspectCause divergence.Cause
	// Origin, if set, is the source of every block, because only it holds the image that is being adopted.
	Origin *membership.Node
	// Chosen is the operator's source for the blocks that checksums cannot decide.
	Chosen *membership.Node
	// AcceptsLoss extends Chosen to the blocks without a good copy, whose content is then old or damaged.
	AcceptsLoss bool
	// DryRun changes and stores nothing.
	DryRun bool
}

// Outcome is the result of a Job.
type Outcome struct {
	Reports []divergence.Report
	// CopiedBlocks counts the blocks written to either node.
	CopiedBlocks int64
	// isReadable means that the job's buffer holds good content for every block.
	isReadable bool
}

// Reconcile runs job.
func (v *Volume) Reconcile(t *task.Task, job Job) (Outcome, error) {
	if !job.LocalOnly && v.link == nil {
		return Outcome{}, ErrNoLink
	}
	v.activeCount++
	defer v.endActivity()
	link, lock := v.link, v.newOperation()
	defer v.freeOperation(lock)
	t.Await(func(resume func()) {
		lock.onFinish = resume
		v.locks.Lock(lock, job.Blocks)
	})
	defer v.locks.Unlock(lock)
	if !job.LocalOnly && v.link != link {
		return Outcome{}, errLinkLost
	}
	return v.reconcileLocked(t, job)
}

// reconciliation is the state of one running Job.
type reconciliation struct {
	*Volume
	job  Job
	link *link
	// states holds the local and the peer's state of each block.
	states  [2][]wire.BlockState
	outcome Outcome
}

func (v *Volume) reconcileLocked(t *task.Task, job Job) (Outcome, error) {
	r := &reconciliation{Volume: v, job: job, link: v.link}
	r.job.LocalOnly = job.LocalOnly || v.link == nil
	if err := r.examine(t); err != nil {
		return Outcome{}, err
	}
	verdicts := make([]verdict, job.Blocks.Count)
	for index := range verdicts {
		verdicts[index] = r.judge(index)
	}
	var err error
	isReadable := true
	for start, end := 0, 0; start < len(verdicts) && !isLinkError(err); start = end {
		for end < len(verdicts) && verdicts[end] == verdicts[start] {
			end++
		}
		hasContent, runErr := r.applyVerdict(t, verdicts[start], rangeset.Range{First: job.Blocks.First + int64(start), Count: int64(end - start)})
		isReadable, err = isReadable && hasContent, errors.Join(err, runErr)
	}
	if !job.DryRun {
		v.report(r.outcome.Reports)
	}
	r.outcome.isReadable = isReadable && !isLinkError(err)
	return r.outcome, err
}

// askPeer runs a request on the peer, on the link on which the job started.
func (r *reconciliation) askPeer(t *task.Task, header wire.Header, data []byte) ([]byte, error) {
	if r.Volume.link != r.link {
		return nil, errLinkLost
	}
	return r.runScanRequest(t, onPeer, header, data)
}

func (r *reconciliation) examine(t *task.Task) error {
	var group task.Group
	if !r.job.LocalOnly {
		group.Go(t, 1, func(t *task.Task) error {
			payload, err := r.askPeer(t, wire.Header{Type: wire.Examine, Blocks: r.job.Blocks, Argument: r.job.Seed}, nil)
			if err == nil {
				r.states[peerSide], err = wire.DecodeStates(payload, r.job.Blocks.Count)
			}
			return err
		})
	}
	r.states[localSide] = r.examineLocal(t, r.job.Blocks, r.job.Buffer, r.job.Seed)
	return group.Wait(t)
}

func (r *reconciliation) judge(index int) verdict {
	if r.job.LocalOnly {
		return judgeAlone(r.states[localSide][index])
	}
	states := [2]wire.BlockState{r.states[localSide][index], r.states[peerSide][index]}
	source := localSide
	if r.job.Pull {
		source = peerSide
	}
	switch blockIndex := r.job.Blocks.First + int64(index); {
	case r.job.Origin != nil:
		return judgeUnsynced(states, r.getSide(*r.job.Origin), "")
	case r.dirty.Contains(blockIndex):
		return judgeUnsynced(states, source, "")
	case r.suspect.Contains(blockIndex):
		return judgeUnsynced(states, source, r.job.SuspectCause)
	}
	decision := judgeInSync(states)
	if decision.action == reportOnly && r.job.Chosen != nil && (decision.cause == divergence.Undecided || r.job.AcceptsLoss) {
		decision.action, decision.source, decision.keepsOld = overwriteCopy, r.getSide(*r.job.Chosen), true
	}
	return decision
}

func (r *reconciliation) getSide(node membership.Node) side { return side(node ^ r.shared.Self) }

// applyVerdict applies decision to blocks, and reports whether the buffer then holds their good content.
func (r *reconciliation) applyVerdict(t *task.Task, decision verdict, blocks rangeset.Range) (hasContent bool, err error) {
	switch {
	case r.job.DryRun:
	case decision.action == keep:
		hasContent, err = true, r.synchronizeSums(blocks)
	case decision.action == overwriteCopy:
		hasContent, err = r.copyBlocks(t, decision, blocks)
		if err != nil && !isLinkError(err) && r.isAutomaticRepair(blocks) {
			// The divergence is reported as unrepaired, and the scan goes on to the blocks after it.
			r.shared.Logger.Error("cannot repair a divergence", "volume", r.name, "first_block", blocks.First, "error", err)
			decision.action, err = reportOnly, nil
		}
	case decision.action == markBothLost:
		if err = r.markLost(t, blocks); err == nil {
			_, err = r.askPeer(t, wire.Header{Type: wire.MarkLost, Blocks: blocks}, nil)
		}
	case decision.cause == divergence.Undecided:
		hasContent = true
		for _, state := range r.getStates(localSide, blocks) {
			hasContent = hasContent && !isBad(state)
		}
	}
	if err == nil && !r.job.LocalOnly && r.Volume.link != r.link {
		err = errLinkLost
	}
	if err == nil && !r.job.LocalOnly && !r.job.DryRun {
		r.markResynced(blocks)
	}
	if decision.cause != "" && !isLinkError(err) {
		var damaged *membership.Node
		if decision.blamesOther {
			damaged = new(r.shared.Self ^ membership.Node(decision.source.getOpposite()))
		}
		repaired := decision.action == overwriteCopy && err == nil && !r.job.DryRun
		r.outcome.Reports = append(r.outcome.Reports, r.newReport(blocks, decision.cause, damaged, repaired))
	}
	return hasContent, err
}

// isAutomaticRepair reports whether a copy of blocks is neither a resync nor an operator's choice.
func (r *reconciliation) isAutomaticRepair(blocks rangeset.Range) bool {
	return r.job.Chosen == nil && !r.awaitsResync(blocks)
}

func (r *reconciliation) getStates(owner side, blocks rangeset.Range) []wire.BlockState {
	return r.states[owner][blocks.First-r.job.Blocks.First:][:blocks.Count]
}

// synchronizeSums stores the checksums of equal blocks in each table that lacks them.
func (r *reconciliation) synchronizeSums(blocks rangeset.Range) error {
	if r.job.LocalOnly {
		return nil // One copy alone does not prove an unknown checksum.
	}
	if r.Volume.link != r.link {
		return errLinkLost
	}
	for _, owner := range []side{localSide, peerSide} {
		if slices.ContainsFunc(r.getStates(owner, blocks), func(state wire.BlockState) bool { return state.Stored != state.Actual }) {
			r.storeSums(owner, owner, blocks)
		}
	}
	return nil
}

// storeSums stores the checksums of source's content of blocks in target's table.
func (r *reconciliation) storeSums(target, source side, blocks rangeset.Range) {
	sums := make([]checksum.Sum, 0, blocks.Count)
	for _, state := range r.getStates(source, blocks) {
		sums = append(sums, state.Actual)
	}
	if target == localSide {
		r.table.Set(blocks.First, sums)
	} else {
		r.link.send(wire.Header{Type: wire.SetSums, Blocks: blocks}, wire.EncodeSums(sums))
	}
}

var zeroChunk [block.MaxChunkSize]byte

func (r *reconciliation) copyBlocks(t *task.Task, decision verdict, blocks rangeset.Range) (hasContent bool, err error) {
	content := sliceBlocks(r.job.Buffer, r.job.Blocks.First, blocks)
	var fetched []byte
	if decision.source == peerSide || decision.keepsOld {
		fetched, err = r.fetch(t, blocks)
		if isLinkError(err) || err != nil && decision.source == peerSide {
			return false, err
		}
		err = nil // An unreadable target has no bytes to keep.
	}
	if old := [2][]byte{content, fetched}[decision.source.getOpposite()]; decision.keepsOld && old != nil {
		if err := r.quarantine(t, blocks, old); err != nil {
			return false, err
		}
	}
	targets := onPeer
	if decision.source == peerSide {
		targets = onLocal
		copy(content, fetched)
	}
	if r.job.Chosen != nil && decision.keepsOld {
		targets = onLocal | onPeer // The source's checksum may be wrong too, or its blocks marked as lost.
		if decision.source == localSide {
			err = r.runOnImage(t, &store.Op{Kind: store.Read, Offset: blocks.First * block.Size, Data: content})
		}
	}
	if r.Volume.link != r.link {
		err = errLinkLost
	}
	if err != nil {
		return false, err
	}
	header, data := wire.Header{Type: wire.Write, Blocks: blocks}, content
	if bytes.Equal(content, zeroChunk[:len(content)]) {
		header.Type, data = wire.Zero, nil
		if r.KeepsAllocated {
			header.Flags = wire.KeepAllocated
		}
	}
	if !r.awaitsResync(blocks) {
		header.Flags |= wire.FUA // A repair is durable when it is reported. A resync is synced by checkpoints.
	}
	if _, err = r.runScanRequest(t, targets, header, data); err == nil {
		r.outcome.CopiedBlocks += blocks.Count
	} else if !r.awaitsResync(blocks) {
		// The failed write has made the target's checksums unknown, which would let reads return its damage.
		r.storeSums(decision.source.getOpposite(), decision.source, blocks)
	}
	return true, err
}

// fetch returns the peer's content of blocks, which must be what it examined.
func (r *reconciliation) fetch(t *task.Task, blocks rangeset.Range) ([]byte, error) {
	content, err := r.askPeer(t, wire.Header{Type: wire.Fetch, Blocks: blocks}, nil)
	if err != nil {
		return nil, err
	}
	for index, state := range r.getStates(peerSide, blocks) {
		if len(content) != int(blocks.Count)*block.Size || checksum.Compute(content[index*block.Size:][:block.Size]) != state.Actual {
			return nil, fmt.Errorf("the peer's block %d of volume %s changed between two reads", blocks.First+int64(index), r.name)
		}
	}
	return content, nil
}

// quarantine saves bytes that are about to be overwritten. An operator's repair
// stops if that fails; a resync carries on, since redundancy matters more.
func (r *reconciliation) quarantine(t *task.Task, blocks rangeset.Range, old []byte) error {
	if bytes.Equal(old, zeroChunk[:len(old)]) {
		return nil
	}
	now, kept := r.shared.WallClock(), false
	err := t.Offload(func() (err error) {
		kept, err = r.shared.Quarantine.Keep(r.name, blocks.First*block.Size, old, now)
		return err
	})
	if r.job.Chosen == nil || err == nil && kept {
		return nil
	}
	return errors.Join(errors.New("cannot keep the bytes that the repair would overwrite: make room in the quarantine directory"), err)
}
