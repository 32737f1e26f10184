package pair

import (
	"errors"
	"fmt"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/catalog"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/metadata"
	"twindisk/internal/control/peer"
	"twindisk/internal/control/rejoin"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
)

// This file lists what a diverged node would lose by its rejoin. That node compares its images with the primary's
// over a connection of which the membership knows nothing, so neither node changes the other's data.

const (
	// comparisonParallelism bounds the images that are compared at once.
	comparisonParallelism = 8
)

// The diverged node calls these procedures.
var (
	listVolumesProcedure = peer.Procedure[peer.Empty, []catalog.Entry]{Name: "rejoin.list-volumes", IsLarge: true}
	readChunkProcedure   = peer.Procedure[chunkRequest, rejoin.Chunk]{Name: "rejoin.read-chunk"}
)

var errComparisonEnded = errors.New("the comparison for a rejoin has ended")

type chunkRequest struct {
	VolumeID uint64 `json:"volume_id"`
	rejoin.Request
}

// comparison is the progress of a diverged node's latest comparison.
type comparison struct {
	// forcedTerm is that of the node's record.
	forcedTerm uint64
	admin.RejoinStatus
}

func (p *Pair) registerRejoinHandlers() {
	listVolumesProcedure.Handle(&p.registry, func(*task.Task, *peer.Connection, peer.Empty) ([]catalog.Entry, error) {
		entries, err := p.catalog.ListVolumes()
		return slices.DeleteFunc(slices.Clone(entries), func(entry catalog.Entry) bool {
			v := p.findVolume(entry.ID)
			return v != nil && v.lacksFirstCopy()
		}), err
	})
	readChunkProcedure.Handle(&p.registry, p.handleReadChunk)
}

func (p *Pair) handleReadChunk(t *task.Task, c *peer.Connection, request chunkRequest) (rejoin.Chunk, error) {
	grant := p.scanPacer.Acquire(t, p.Scheduler, rejoin.ChunkSize, true, func() bool { return c.Err() != nil })
	defer p.scanPacer.Release(grant)
	v := p.findVolume(request.VolumeID)
	if v == nil || v.IsOffline() {
		return rejoin.Chunk{Offset: request.DataOffset}, nil
	}
	image := rejoin.Image{Size: v.entry.Size, RunOp: v.RunOnImage}
	chunk := image.ReadChunk(t, request.Request)
	if v.isClosing.Load() {
		chunk.Digests = nil // RunOnImage may have read nothing.
	}
	return chunk, nil
}

// getRejoinStatus returns nil unless this node is diverged.
func (p *Pair) getRejoinStatus() *admin.RejoinStatus {
	state := p.machine.GetState()
	if state.Defect != membership.Diverged {
		return nil
	}
	if p.comparison.State == "" || p.comparison.forcedTerm != state.Record.ForcedTerm {
		return &admin.RejoinStatus{State: admin.AwaitingPrimary}
	}
	return new(p.comparison.RejoinStatus)
}

// needsComparison reports that this node is diverged, and that this process has not listed its differences.
func (p *Pair) needsComparison() bool {
	status := p.getRejoinStatus()
	return status != nil && status.State != admin.Compared
}

// runComparison runs on the diverged node. Without a difference, that node rejoins by itself.
func (p *Pair) runComparison(t *task.Task, s *session) {
	if s.Lock(t, &p.catalogLock) != nil {
		return
	}
	defer p.catalogLock.Unlock()
	p.comparison = comparison{s.comparedState.Record.ForcedTerm, admin.RejoinStatus{State: admin.Comparing}}
	if err := p.compareImages(t, s); err != nil {
		p.comparison = comparison{}
		if s.Err() == nil {
			p.connector.DelayReconnect()
		}
		s.Close(err)
		return
	}
	p.comparison.State = admin.Compared
	p.logger.Warn("compared this node's images with the primary's", "differing_bytes", p.comparison.DifferingBytes)
	s.Close(errComparisonEnded)
	if p.comparison.DifferingBytes == 0 {
		_ = p.DiscardLocalWrites(t) // The status shows an error of the disk.
	}
}

func (p *Pair) compareImages(t *task.Task, s *session) error {
	primaryVolumes, err := listVolumesProcedure.Call(t, s.Connection, peer.Empty{})
	if err != nil {
		return err
	}
	images := p.catalog.ListDiscardedImages(t, primaryVolumes)
	for _, image := range images {
		p.comparison.TotalBytes += image.Size
	}
	_ = task.ForEach(t, images, comparisonParallelism, func(t *task.Task, image catalog.DiscardedImage) error {
		differences, err := p.listUnwrittenBlocks(t, image)
		var doneBytes int64
		onChunk := func(chunkDifferences *rangeset.Set, offset int64) {
			differences.AddSet(chunkDifferences)
			p.comparison.DoneBytes, doneBytes = p.comparison.DoneBytes+offset-doneBytes, offset
		}
		err = errors.Join(err, p.catalog.ReadDiscardedImage(t, image, func(runOp catalog.ImageReader) error {
			return p.compareImage(t, s, image, runOp, onChunk)
		}))
		if err != nil {
			p.logger.Warn("cannot compare an image, so all its blocks count as differing", "volume", image.Entry.Name, "error", err)
			differences.Add(rangeset.Range{Count: image.Size / block.Size})
		}
		if onChunk(&rangeset.Set{}, image.Size); s.Err() == nil {
			p.reportDifferences(image.Entry.Name, differences)
		}
		return nil
	})
	p.reporter.AwaitStored(t)
	return s.Err()
}

// listUnwrittenBlocks returns the blocks of image that have one version in the image and another in the log.
// Nothing has ruled out a restored log, so either may be the later one, and the primary cannot have both.
func (p *Pair) listUnwrittenBlocks(t *task.Task, image catalog.DiscardedImage) (*rangeset.Set, error) {
	if faultpoint.IsActive("rejoin-ignores-payloads") {
		return &rangeset.Set{}, nil
	}
	id := image.Entry.ID
	v := p.findVolume(id)
	if v == nil {
		return p.shared.Store.ListPayloadBlocks(t, p.Scheduler, id, p.getPaths(id, ""), image.MayHaveMetadata)
	}
	blocks := &rangeset.Set{}
	err := p.runOnVolume(t, v, func(t *task.Task) error { blocks = v.Replica.ListUnwrittenBlocks(t); return nil })
	return blocks, err
}

// compareImage skips a blank image that is known to be the one that guests have used. One that the primary has no copy of differs as a whole.
func (p *Pair) compareImage(t *task.Task, s *session, image catalog.DiscardedImage, runOp catalog.ImageReader,
	onChunk func(*rangeset.Set, int64),
) error {
	own := rejoin.Image{RunOp: func(t *task.Task, op *store.Op) error {
		return s.Run(t, func(t *task.Task) error { return runOp(t, op) })
	}}
	measurement := store.Op{Kind: store.GetSize}
	if err := own.RunOp(t, &measurement); err != nil {
		return err
	}
	own.Size = min(image.Size, measurement.Offset/block.Size*block.Size)
	if catalog.IsImageBlank(t, own.RunOp, own.Size) {
		if v := p.findVolume(image.Entry.ID); v != nil && v.mayHaveOtherImage() {
			return fmt.Errorf("the blank image of volume %s may stand in for one that is not mounted", image.Entry.Name)
		}
		return nil
	}
	if !image.IsOverwritten {
		return fmt.Errorf("the primary has no copy of volume %s", image.Entry.Name)
	}
	return own.Compare(t, p.options.Random, func(t *task.Task, request rejoin.Request) (rejoin.Chunk, error) {
		return readChunkProcedure.Call(t, s.Connection, chunkRequest{image.Entry.ID, request})
	}, onChunk)
}

// mayHaveOtherImage reports that the node has replaced the image, as a start does with a missing one. RolledBack hides that.
func (v *volume) mayHaveOtherImage() bool {
	return !v.IsCurrent() && !v.IsIncomplete() && !faultpoint.IsActive("rejoin-trusts-replaced-blank-image")
}

func (p *Pair) reportDifferences(volume string, differences *rangeset.Set) {
	var reports divergence.Set
	for run := range differences.Runs(rangeset.Range{Count: metadata.MaxVolumeSize / block.Size}) {
		reports.Add(divergence.Report{
			Volume: volume, Offset: run.First * block.Size, Length: run.Count * block.Size,
			FirstBlock: run.First, BlockCount: run.Count, Time: p.options.WallClock(), Cause: divergence.ForcedPromotion,
		})
	}
	p.comparison.DifferingBytes += differences.Count() * block.Size
	p.reporter.AddReports(reports.List())
}

// DiscardLocalWrites lets this node rejoin after its peer's forced promotion.
func (p *Pair) DiscardLocalWrites(t *task.Task) error {
	if p.isStarting() {
		return errStarting
	}
	if err := p.machine.DiscardLocalWrites(); err != nil {
		return err
	}
	p.comparison = comparison{}
	return p.awaitStored(t)
}

// resolveHiddenReports follows a resync. A forced promotion may have discarded the growth that a report concerns.
func (p *Pair) resolveHiddenReports(t *task.Task) {
	p.reporter.AwaitStored(t)
	for _, v := range p.volumes {
		p.reporter.ResolveHiddenRange(v.entry.Name, v.entry.ReadySize)
	}
}
