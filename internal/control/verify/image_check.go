package verify

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/peer"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/mirror/replication"
	"twindisk/internal/mirror/scan"
)

// checkParallelism bounds the volumes that are checked at once, and the reads of one volume's newest writes.
const checkParallelism = 8

// A volume's steps double, up to maxStepSliceCount, while they take less than stepDuration. Holes then cost few steps.
const maxStepSliceCount, stepDuration = 128, 50 * time.Millisecond

var (
	imageNotification   = peer.Notification[imageUpdate]{Name: "verify.image"}
	finishStepProcedure = peer.Procedure[checkStep, peer.Empty]{Name: "verify.finish-step"}
)

// imageUpdate carries the sender's state of one image, which is nil for a checked one.
type imageUpdate struct {
	VolumeID uint64      `json:"volume_id"`
	State    *imageState `json:"state"`
}

// checkStep is the reading of adjacent slices of a volume, on the primary and on a connected secondary.
type checkStep struct {
	VolumeID uint64 `json:"volume_id"`
	// Slices is empty for the blocks of the newest writes, which precede all slices.
	Slices rangeset.Range `json:"slices"`
	// Rounds holds the round of each node's image at the start of the step, or 0 for a checked image.
	Rounds [2]uint64 `json:"rounds"`
}

// ImageChecker reads each unchecked image in full, in the background. Each node owns the progress of its own
// images, which therefore outlasts a connection and a change of roles. The node that serves runs the scans.
type ImageChecker struct {
	*Scheduler
	self block.NodeID
	// images holds each node's unchecked images by volume ID. The peer's are those that peerConnection has delivered.
	images         [2]map[uint64]*imageState
	peerConnection *peer.Connection
	lastRound      uint64
	// running holds the IDs of the volumes that have a step in progress.
	running map[uint64]bool
	// stepSliceCounts bounds the next step of each volume.
	stepSliceCounts map[uint64]int64
	retryAt         time.Duration
}

// NewImageChecker returns the checker of the node self, which stops with scheduler.
func NewImageChecker(scheduler *Scheduler, self block.NodeID) *ImageChecker {
	c := &ImageChecker{Scheduler: scheduler, self: self, images: [2]map[uint64]*imageState{{}, {}}, running: map[uint64]bool{}}
	c.stepSliceCounts = map[uint64]int64{}
	imageNotification.Handle(scheduler.options.Registry, c.handleUpdate)
	finishStepProcedure.Handle(scheduler.options.Registry, func(_ *task.Task, _ *peer.Connection, step checkStep) (peer.Empty, error) {
		c.finishStep(step)
		return peer.Empty{}, nil
	})
	return c
}

// MarkUnchecked makes this node's image of volume unchecked: all of it, unless resumedBlocks has some of its blocks. newestWrites holds the blocks to read first.
func (c *ImageChecker) MarkUnchecked(volume Volume, newestWrites []int64, resumedBlocks *rangeset.Set) {
	if volume.BlockCount == 0 {
		return
	}
	state, bounds := c.startRound(volume, newestWrites), rangeset.Range{Count: volume.BlockCount}
	if resumedBlocks != nil && resumedBlocks.Overlaps(bounds) {
		state.Slices = sliceSet{&rangeset.Set{}}
		for run := range resumedBlocks.Runs(bounds) {
			state.Slices.Add(findSlices(run))
		}
	}
	c.setImage(volume.ID, state)
}

// CollectUnchecked returns the blocks of this node's image of volume that have yet to be read, or nil if it is checked.
func (c *ImageChecker) CollectUnchecked(volume Volume) *rangeset.Set {
	state := c.images[c.self][volume.ID]
	if state == nil {
		return nil
	}
	blocks := &rangeset.Set{}
	blocks.Add(rangeset.Range{Count: state.repeatedSlices.Count * checkSliceBlocks})
	for run := range state.Slices.Runs(findSlices(rangeset.Range{Count: volume.BlockCount})) {
		blocks.Add(rangeset.Between(run.First*checkSliceBlocks, run.End()*checkSliceBlocks))
	}
	return blocks
}

func (c *ImageChecker) startRound(volume Volume, newestWrites []int64) *imageState {
	c.lastRound++
	state := &imageState{Round: c.lastRound, Slices: sliceSet{&rangeset.Set{}}, NewestWrites: newestWrites}
	state.Slices.Add(findSlices(rangeset.Range{Count: volume.BlockCount}))
	if len(newestWrites) == 0 {
		state.NewestWrites = []int64{0} // An adopted image has had no write.
	}
	return state
}

// HandleMismatch starts the check of this node's image anew, since the image may have changed behind the check too.
// A round that has had several mismatches goes on if it has yet to read blocks, or it would never end on a restored image.
// Another round then follows it, so only a round without a new mismatch ends the check.
func (c *ImageChecker) HandleMismatch(volume Volume, blocks rangeset.Range, newestWrites []int64) {
	state := c.images[c.self][volume.ID]
	isUnchecked := state != nil && state.Slices.Overlaps(findSlices(blocks))
	if blocks.First >= volume.BlockCount {
		return
	}
	if isUnchecked && state.HasMismatch && !state.IsMismatchIsolated {
		state.repeatedSlices = findSlices(rangeset.Range{Count: volume.BlockCount})
		return
	}
	isIsolated := blocks.Count == 1 && (state == nil || state.HasCheckedNewestWrites && !state.HasMismatch)
	state = c.startRound(volume, newestWrites)
	c.options.Logger.Warn("a block fails its checksum, so the whole image is checked", "volume", volume.Name)
	state.HasMismatch, state.IsMismatchIsolated = true, isIsolated
	c.setImage(volume.ID, state)
}

// RemoveVolume forgets a volume that this node has closed.
func (c *ImageChecker) RemoveVolume(id uint64) { delete(c.images[c.self], id) }

// IsPending reports that this node's or a connected peer's image of the volume with id is unchecked.
func (c *ImageChecker) IsPending(id uint64) bool {
	return c.images[0][id] != nil || c.images[1][id] != nil
}

func (c *ImageChecker) setImage(id uint64, state *imageState) {
	update := imageUpdate{id, state}
	update.applyTo(c.images[c.self])
	imageNotification.Send(c.node.GetState().Connection, update)
}

func (u imageUpdate) applyTo(images map[uint64]*imageState) {
	if u.State == nil {
		delete(images, u.VolumeID)
	} else {
		images[u.VolumeID] = u.State
	}
}

// ShareChecks tells the peer on a new connection which images are unchecked. It precedes the resync.
func (c *ImageChecker) ShareChecks(connection *peer.Connection) {
	for _, id := range slices.Sorted(maps.Keys(c.images[c.self])) {
		imageNotification.Send(connection, imageUpdate{id, c.images[c.self][id]})
	}
}

func (c *ImageChecker) handleUpdate(connection *peer.Connection, update imageUpdate) {
	c.dropStalePeerImages()
	c.peerConnection = connection
	update.applyTo(c.images[c.self.Peer()])
}

func (c *ImageChecker) dropStalePeerImages() {
	if c.peerConnection != nil && c.peerConnection.Err() != nil {
		c.peerConnection = nil
		clear(c.images[c.self.Peer()])
	}
}

// listVolumesIfUnchecked returns nil if all images of this node and of a connected peer are checked.
func (c *ImageChecker) listVolumesIfUnchecked() []Volume {
	c.dropStalePeerImages()
	if len(c.images[0])+len(c.images[1]) == 0 {
		return nil
	}
	return c.node.ListVolumes()
}

// GetProgress describes the unchecked images of this node and of a connected peer.
func (c *ImageChecker) GetProgress() (progress []admin.UncheckedImages) {
	volumes := c.listVolumesIfUnchecked()
	for node, images := range c.images {
		total := admin.UncheckedImages{Node: block.NodeID(node)}
		for _, volume := range volumes {
			if state := images[volume.ID]; state != nil {
				total.VolumeCount++
				total.TotalBytes += volume.BlockCount * block.Size
				total.DoneBytes += (volume.BlockCount - state.countUncheckedBlocks(volume)) * block.Size
			}
		}
		if total.VolumeCount > 0 {
			progress = append(progress, total)
		}
	}
	return progress
}

// ListProblems names, for each node, an image that has had several mismatches, or whose newest writes are bad or not checked yet.
// Any other unchecked image is no problem for a failover, since every read is checked.
func (c *ImageChecker) ListProblems() (problems []string) {
	volumes := c.listVolumesIfUnchecked()
	for node, images := range c.images {
		if index := slices.IndexFunc(volumes, func(v Volume) bool { return images[v.ID].isSuspect() }); index >= 0 {
			problems = append(problems, fmt.Sprintf("node %s's image of volume %s may lack writes, which only its peer then holds: wait for its check",
				block.NodeID(node), volumes[index].Name))
		}
	}
	return problems
}

// StartSteps starts the steps that are due. It is called after every event of the node.
func (c *ImageChecker) StartSteps() {
	c.dropStalePeerImages()
	if len(c.images[0])+len(c.images[1]) == 0 || len(c.running) >= checkParallelism {
		return
	}
	state := c.node.GetState()
	isSettled := state.IsServing && (state.IsInSync || state.Connection == nil)
	if !isSettled || c.isPaused() || c.lifetime.Err() != nil || c.options.Tasks.Now() < c.retryAt {
		return
	}
	volumes := slices.DeleteFunc(c.node.ListVolumes(), func(v Volume) bool { return c.running[v.ID] || c.getMostUrgent(v) == nil })
	slices.SortStableFunc(volumes, func(a, b Volume) int { return c.getMostUrgent(b).getPriority() - c.getMostUrgent(a).getPriority() })
	for _, volume := range volumes[:min(len(volumes), checkParallelism-len(c.running))] {
		c.running[volume.ID] = true
		c.options.Tasks.Go(func(t *task.Task) {
			if err := c.runStep(t, state.Connection, volume); err != nil {
				c.retryAt = c.options.Tasks.Now() + retryDelay
			}
			t.Yield() // The loop that has started this task may still be running.
			delete(c.running, volume.ID)
			c.StartSteps()
		})
	}
}

func (c *ImageChecker) isPaused() bool { return c.commandCount.Load() > 0 }

// getMostUrgent returns the image of volume that chooses the next step, or nil if both are checked.
func (c *ImageChecker) getMostUrgent(volume Volume) *imageState {
	own, other := c.images[c.self][volume.ID], c.images[c.self.Peer()][volume.ID]
	if own.getPriority() > other.getPriority() {
		return own
	}
	return other
}

func (c *ImageChecker) runStep(t *task.Task, connection *peer.Connection, volume Volume) error {
	startedAt, maxCount := c.options.Tasks.Now(), max(c.stepSliceCounts[volume.ID], 1)
	step := checkStep{VolumeID: volume.ID, Slices: c.getMostUrgent(volume).chooseSlices(maxCount)}
	var ranges []rangeset.Range
	for node, images := range c.images {
		state := images[volume.ID]
		if state == nil {
			continue
		}
		step.Rounds[node] = state.Round
		for _, index := range state.NewestWrites {
			if blocks := (rangeset.Range{First: index, Count: 1}); !slices.Contains(ranges, blocks) {
				ranges = append(ranges, blocks)
			}
		}
	}
	if step.Slices.Count > 0 {
		ranges = []rangeset.Range{{First: step.Slices.First * checkSliceBlocks, Count: step.Slices.Count * checkSliceBlocks}}
	}
	err := task.ForEach(t, ranges, checkParallelism, func(t *task.Task, blocks rangeset.Range) error {
		return c.checkRange(t, connection, volume, blocks)
	})
	c.stepSliceCounts[volume.ID] = 1
	if err == nil && c.options.Tasks.Now()-startedAt < stepDuration {
		c.stepSliceCounts[volume.ID] = min(2*step.Slices.Count, maxStepSliceCount)
	}
	if err == nil && step.Rounds[c.self.Peer()] != 0 {
		_, err = finishStepProcedure.Call(t, connection, step)
	}
	if err == nil {
		c.finishStep(step)
	}
	return err
}

// checkRange returns nil once each of blocks is good or reported. It reads a range with repairs again: a
// block that is then good makes the image unchecked at its next mismatch, and one that stays bad does not.
func (c *ImageChecker) checkRange(t *task.Task, connection *peer.Connection, volume Volume, blocks rangeset.Range) error {
	job := replication.Job{Seed: c.options.Random.Uint64(), LocalOnly: connection == nil}
	spec := scan.Spec{Blocks: blocks.Intersect(rangeset.Range{Count: volume.BlockCount}), Job: job, IsCancelled: c.isPaused}
	spec.IsUrgent = true
	if spec.Blocks.Count == 0 {
		return nil
	}
	statistics := &scan.Statistics{}
	_, err := c.comparer.compareOrReport(t, comparison{volume: volume, connection: connection, spec: spec, total: statistics})
	repaired := slices.DeleteFunc(statistics.ListReports(), func(report divergence.Report) bool { return !report.Repaired })
	if err != nil || len(repaired) == 0 {
		return err
	}
	last := repaired[len(repaired)-1]
	spec.Blocks = rangeset.Between(repaired[0].FirstBlock, last.FirstBlock+last.BlockCount).Intersect(rangeset.Range{Count: volume.BlockCount})
	_, err = c.comparer.compareOrReport(t, comparison{volume: volume, connection: connection, spec: spec, total: statistics})
	return err
}

// repeatRound returns the round that follows finished, or nil if the image is checked.
func (c *ImageChecker) repeatRound(finished *imageState) *imageState {
	if finished.repeatedSlices.Count == 0 {
		return nil
	}
	state := c.startRound(Volume{BlockCount: finished.repeatedSlices.Count * checkSliceBlocks}, finished.NewestWrites)
	state.HasCheckedNewestWrites = true
	return state
}

// finishStep records step for this node's image.
func (c *ImageChecker) finishStep(step checkStep) {
	state := c.images[c.self][step.VolumeID]
	if state == nil || state.Round != step.Rounds[c.self] {
		return
	}
	state.HasCheckedNewestWrites = state.HasCheckedNewestWrites || step.Slices.Count == 0
	state.Slices.Remove(step.Slices)
	if state.Slices.IsEmpty() {
		state = c.repeatRound(state)
	}
	c.setImage(step.VolumeID, state)
	if len(c.images[c.self]) == 0 {
		c.options.Logger.Info("all images are checked")
	}
}
