package pair

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/control/catalog"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/peer"
	"twindisk/internal/storage/envelope"
	"twindisk/internal/storage/metadata"
)

const (
	// storeRetryDelay separates attempts to write the superblock.
	storeRetryDelay = time.Second
	// drainTimeout bounds the wait for guests' requests before a shutdown.
	drainTimeout = 3 * time.Second
	// revisionRegionSize holds one metadata.Superblock.Revision.
	revisionRegionSize = 8
)

// Start loads the node's state, opens its volumes and begins to look for the peer.
func (p *Pair) Start(t *task.Task) error {
	p.endQuickStart = sync.OnceFunc(p.connector.AnnounceProgress(t))
	defer func() {
		p.endQuickStart()
		p.endQuickStart = nil
	}()
	if err := p.openStore(t); err != nil {
		return err
	}
	if err := p.openVolumes(t); err != nil {
		return err
	}
	p.applyConditions()
	p.inspectReplicas(t)
	// A lost log is erased only once the node has a source, or is promoted.
	if p.catalog.IsTrusted() && (p.shared.Store.GetLogLoss() == nil || !slices.ContainsFunc(p.volumes, (*volume).isAvailable)) {
		if err := p.startLog(t); err != nil {
			return err
		}
	}
	p.machine.StartTimeouts(p.Now())
	p.lastTick = p.Now()
	p.connector.Start()
	for _, background := range []func(*task.Task){p.runCheckpoints, p.runHousekeeping, p.runRetries, p.runDeferredComparisons, p.runCheckpointPublisher} {
		p.Go(background)
	}
	p.verifier.Start()
	p.tick()
	return nil
}

func (p *Pair) isStarting() bool { return p.endQuickStart != nil }

// openStore loads the node's own state and its log.
func (p *Pair) openStore(t *task.Task) error {
	if err := p.loadMetadata(t); err != nil {
		return err
	}
	if err := p.startMembership(t); err != nil {
		return err
	}
	p.verifier.SetCursor(p.stored.Cursor)
	return p.openLog(t)
}

func (p *Pair) openVolumes(t *task.Task) error {
	if !p.catalog.IsTrusted() && !faultpoint.IsActive("exclude-with-untrusted-catalog") {
		p.machine.RevokeUpToDate() // It opens no volume, so it could not sync them for an exclusion.
	}
	hello := p.machine.GetHello()
	isSole := p.isListedAlone()
	// A restored node that needs its peer in any case keeps running, so accepting its images is enough.
	isRestored := hello.State.Defect != membership.NoDefect || !isSole && hello.State.Files.IsCopyOf(p.stored.Membership.Files)
	err := p.catalog.OpenVolumes(t, isSole)
	if isRestored && errors.Is(err, catalog.ErrForeignImage) || !p.machine.IsPrimary() && errors.Is(err, fs.ErrNotExist) {
		p.catalog.AwaitPeer(err)
		p.machine.RevokeUpToDate()
	} else if err != nil {
		return err
	}
	return nil
}

func (p *Pair) startMembership(t *task.Task) error {
	options := &p.options
	var files membership.FileIDs
	err := t.Offload(func() (err error) {
		if files, err = p.superblockStore.IdentifyFiles(options.Files); err == nil {
			p.volatileRegion, err = options.Volatile.Map("membership", membership.VolatileRegionSize)
		}
		if err == nil {
			p.peerRegion, err = options.Volatile.Map("membership-peer", membership.PeerRegionSize)
		}
		if err == nil {
			p.takeoverRegion, err = options.Volatile.Map("takeover-timeout", takeoverRegionSize)
		}
		if err == nil {
			err = p.openMinRate()
		}
		return err
	})
	if err != nil {
		return err
	}
	config := membership.Config{
		Self: options.Self, NewInstance: membership.Instance(options.Random.Uint64() | 1), BootID: options.BootID, Files: files,
		PeerAddress: options.PeerAddress, HardwareID: options.HardwareID,
		PeerTimeout: options.PeerTimeout, TakeoverTimeout: options.TakeoverTimeout, CatchUpTimeout: options.IOHoldTimeout * 2 / 3,
	}
	volatile := p.volatileRegion.Load(p.stored.Membership.Disk)
	volatile.LastPeer, volatile.PeerCheckpoint = p.peerRegion.Load()
	// Without an instance, the region is empty or belongs to another store. An earlier twindisk stores no revision.
	revision := binary.NativeEndian.Uint64(p.revisionRegion)
	if volatile.Instance != 0 && p.stored.Revision != 0 && p.stored.Revision < revision {
		config.IsRolledBack, p.stored.Revision = true, revision
	}
	p.saveRevision()
	p.machine = membership.New(config, p.stored.Membership, volatile, p.Now())
	p.machine.SetMinTakeoverTimeout(p.loadPeerTakeoverTimeout())
	return nil
}

// saveRevision lets the next process of this boot recognize any earlier superblock.
func (p *Pair) saveRevision() { binary.NativeEndian.PutUint64(p.revisionRegion, p.stored.Revision) }

func (p *Pair) getMetadataPath(name string) string {
	return filepath.Join(p.options.MetadataDirectory, name)
}

func (p *Pair) loadMetadata(t *task.Task) error {
	options := &p.options
	err := t.Offload(func() (err error) {
		p.superblockStore, err = metadata.OpenSuperblockStore(options.Files, p.getMetadataPath("superblock"), p.Executor)
		if err == nil {
			p.revisionRegion, err = options.Volatile.Map("superblock-revision", revisionRegionSize)
		}
		return err
	})
	if err == nil {
		err = p.reporter.Open(t)
	}
	if err != nil {
		return err
	}
	p.stored, err = p.superblockStore.Read(t, p.logger, options.PairName, options.Self, binary.NativeEndian.Uint64(p.revisionRegion))
	if errors.Is(err, metadata.ErrBlank) {
		err = p.format(t)
	} else if err == nil {
		err = p.catalog.Load(t, &p.stored.Catalog)
	}
	switch {
	case errors.Is(err, envelope.ErrNewerFormat):
		return fmt.Errorf("open %s: %w; install that version again", options.MetadataDirectory, err)
	case errors.Is(err, envelope.ErrDamaged) && !errors.Is(err, metadata.ErrForeign):
		return fmt.Errorf("open %s: %w; if the peer is healthy, remove both superblock files, and this node rejoins as a new one", options.MetadataDirectory, err)
	case err != nil:
		return fmt.Errorf("open %s: %w", options.MetadataDirectory, err)
	}
	return nil
}

// format gives a store without a superblock a new disk UUID, which no record lists. It keeps the volumes that the store has.
func (p *Pair) format(t *task.Task) error {
	if err := p.catalog.Load(t, nil); err != nil {
		return err
	}
	p.stored = metadata.Superblock{Pair: p.options.PairName, Node: p.options.Self, Membership: membership.State{Disk: p.drawUUID()}, Catalog: p.catalog.GetReference()}
	return p.superblockStore.Create(t, p.stored, p.options.WallClock())
}

func (p *Pair) drawUUID() string {
	return fmt.Sprintf("%016x%016x", p.options.Random.Uint64(), p.options.Random.Uint64())
}

func (p *Pair) isSuperblockCurrent() bool {
	return p.stored.Membership == p.machine.GetState() && p.stored.Catalog.Equal(p.catalog.GetReference()) &&
		(!p.stopping || p.stored.Cursor == p.verifier.GetCursor()) // Until then the cursor waits for another change.
}

// storeSuperblock starts to write the membership state and the catalog's reference if they have changed.
func (p *Pair) storeSuperblock() {
	if p.isStoring || p.isClosed || p.isSuperblockCurrent() {
		return
	}
	superblock := p.stored
	superblock.Membership, superblock.Cursor, superblock.Catalog = p.machine.GetState(), p.verifier.GetCursor(), p.catalog.GetReference()
	superblock.Revision++
	p.isStoring = true
	p.Go(func(t *task.Task) {
		token := p.metaStall.Begin()
		p.storeErr = p.superblockStore.Write(t, superblock)
		p.metaStall.End(token)
		if p.storeErr != nil {
			p.failDisk(p.storeErr)
			t.Sleep(storeRetryDelay)
		} else {
			p.handleStored(superblock)
		}
		p.isStoring, p.storeErr = false, nil
		p.step()
	})
}

func (p *Pair) handleStored(superblock metadata.Superblock) {
	previous, current := p.stored.Membership, superblock.Membership
	p.stored = superblock
	p.saveRevision()
	p.machine.SetStored(current)
	if record := current.Record; record != previous.Record {
		p.logger.Info("new term", "term", record.Term, "primary", record.Primary, "degraded", record.Degraded)
	}
	if isDiskReplaced(current, p.options.Self) && !isDiskReplaced(previous, p.options.Self) {
		p.reportLostData("has found none of its data in " + filepath.Dir(p.options.MetadataDirectory))
	}
	// A rejoin makes a diverged node outdated, although its disk has lost nothing.
	if current.Defect == membership.Outdated && previous.Defect != membership.Outdated && previous.Defect != membership.Diverged {
		p.reportLostData("has found an earlier state of its data")
		p.logger.Error("this node's disk is outdated, so every block will be compared with the peer's", "checkpoint", previous.Checkpoint, "expected_checkpoint", current.Checkpoint)
	}
}

// isDiskReplaced reports that node was in sync with a disk other than that of state.
func isDiskReplaced(state membership.State, node block.NodeID) bool {
	return state.Record.Disks[node] != "" && state.Record.Disks[node] != state.Disk
}

// awaitStored returns once the current membership state and catalog reference are durable.
func (p *Pair) awaitStored(t *task.Task) error {
	p.step()
	// A write in progress may replace the stored state even if that equals the current one.
	t.WaitUntil(&p.changed, func() bool {
		return p.storeErr != nil || p.isClosed || !p.isStoring && p.isSuperblockCurrent()
	})
	if p.isClosed {
		return errNotServing
	}
	return p.storeErr
}

// waitFor waits until predicate holds, and reports whether it did within timeout.
func (p *Pair) waitFor(t *task.Task, timeout time.Duration, predicate func() bool) bool {
	deadline := p.Now() + timeout
	p.After(timeout, p.changed.Notify)
	t.WaitUntil(&p.changed, func() bool { return predicate() || p.Now() >= deadline })
	return predicate()
}

// sleep waits for delay, and reports whether the node keeps running.
func (p *Pair) sleep(t *task.Task, delay time.Duration) bool {
	t.Sleep(delay)
	return !p.stopping
}

// quiesce holds new requests, lets the started ones finish, and runs a
// checkpoint, so that whichever node serves next has nothing to compare.
func (p *Pair) quiesce(t *task.Task, s *session, timeout time.Duration) error {
	p.isPaused = true
	p.step()
	var isDone bool
	var err error
	p.Go(func(t *task.Task) {
		_ = p.runOnVolumes(t, func(t *task.Task, v *volume) error { v.Drain(t); return nil })
		err = p.checkpoint(t, s, allVolumes)
		isDone = true
		p.changed.Notify()
	})
	if !p.waitFor(t, timeout, func() bool { return isDone }) {
		return fmt.Errorf("requests in flight did not finish within %v", timeout)
	}
	return err
}

// Stop shuts the node down cleanly: it ends the volumes' requests, takes a
// last checkpoint and releases the witness lease.
func (p *Pair) Stop(t *task.Task) error {
	p.verifier.Stop()
	stopAnnouncing := p.connector.AnnounceProgress(t)
	defer stopAnnouncing()
	if p.machine.MayWithdrawSentSwap() {
		p.waitFor(t, membership.RefusalTimeout, func() bool { return !p.machine.MayWithdrawSentSwap() })
	}
	p.stopping = true
	p.connector.Stop()
	p.isCancelled.Store(true)
	// Any other node may have yet to compare its checkpoint number with the witness's, and must not overtake that.
	wasUpToDate := p.policy.Serve || p.machine.IsInSync()
	var isQuiesced bool
	if s := p.session; s != nil {
		// After a last checkpoint, the next session has nothing to compare.
		isQuiesced = p.machine.IsPrimary() && p.machine.IsInSync() && p.quiesce(t, s, drainTimeout) == nil
		s.Disconnect(peer.Stopping)
	}
	p.step()
	p.catalogLock.Lock(t)
	p.exporter.RemoveAll(t)
	isLogStarted := p.log.isStarted
	err := p.runOnVolumes(t, func(t *task.Task, v *volume) error {
		v.Drain(t)
		if !isLogStarted {
			return nil
		}
		return v.Disconnect(t)
	})
	_ = task.ForEach(t, p.listVolumes(), volumeParallelism, p.noteCleanStop)
	if err := p.shared.Store.Stop(t); err != nil {
		p.logger.Warn("cannot take the last checkpoint, so the next start replays the log", "error", err)
	}
	if p.machine.Stop(); err != nil {
		p.machine.RevokeUpToDate()
	}
	p.checkImageLinks(t)
	if wasUpToDate || faultpoint.IsActive("stop-overtakes-witness-checkpoint") {
		p.machine.ReachCheckpoint(p.machine.GetState().Checkpoint + 1)
	}
	err = errors.Join(err, p.awaitStored(t), task.ForEach(t, p.listVolumes(), volumeParallelism, p.closeVolume))
	stopWaiting := p.connector.AnnounceWait()
	if isQuiesced && p.machine.IsWitnessReachable() && !faultpoint.IsActive("stop-without-publishing") {
		p.publishCheckpoints(t)
	}
	p.releaseLease(t)
	stopWaiting()
	p.reporter.AwaitStored(t)
	p.isClosed = true
	t.WaitUntil(&p.changed, func() bool { return !p.isStoring })
	return errors.Join(err, p.shared.Store.Close(t), t.Offload(p.superblockStore.Close))
}
