package pair

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/control/catalog"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/peer"
)

const (
	// storeRetryDelay separates attempts to write the superblock.
	storeRetryDelay = time.Second
	// drainTimeout bounds the wait for guests' requests before a shutdown.
	drainTimeout = 3 * time.Second
	// payloadReleaseTimeout bounds a stopping secondary's wait for the primary's close entries, which release its payloads.
	payloadReleaseTimeout = 100 * time.Millisecond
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
	for _, background := range []func(*task.Task){
		p.runCheckpoints, p.runHousekeeping, p.runProbes, p.runRetries, p.runDeferredComparisons, p.runCheckpointPublisher,
	} {
		p.Go(background)
	}
	p.verifier.Start()
	p.tick()
	return nil
}

func (p *Pair) isStarting() bool { return p.endQuickStart != nil }

// openStore loads the node's own state and its log.
func (p *Pair) openStore(t *task.Task) error {
	if p.options.PrepareFiles != nil {
		if err := p.options.PrepareFiles(t); err != nil {
			return err
		}
	}
	if err := p.loadMetadata(t); err != nil {
		return err
	}
	if err := p.startMembership(t); err != nil {
		return err
	}
	p.verifier.SetCursor(p.stored.Cursor)
	p.scanPacer.SetMinRate(int64(p.regions.minRate.load()))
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
		files, err = p.superblockStore.IdentifyFiles(options.Files)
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
	volatile := p.regions.loadMembership(p.stored.Membership.Disk)
	// Without an instance, the region is empty or belongs to another store. An earlier twindisk stores no revision.
	revision := p.regions.revision.load()
	if volatile.Instance != 0 && p.stored.Revision != 0 && p.stored.Revision < revision {
		config.IsRolledBack, p.stored.Revision = true, revision
	}
	p.regions.revision.store(p.stored.Revision)
	p.machine = membership.New(config, p.stored.Membership, volatile, p.Now())
	p.machine.SetMinTakeoverTimeout(time.Duration(p.regions.takeoverTimeout.load()))
	return nil
}

func (p *Pair) getMetadataPath(name string) string {
	return filepath.Join(p.options.MetadataDirectory, name)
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
// last checkpoint and releases the witness lease. ErrIncompleteImages means that every other step has succeeded.
func (p *Pair) Stop(t *task.Task) error {
	p.verifier.Stop()
	stopAnnouncing := p.connector.AnnounceProgress(t)
	defer stopAnnouncing()
	if p.machine.MayWithdrawSentSwap() {
		p.waitFor(t, membership.RefusalTimeout, func() bool { return !p.machine.MayWithdrawSentSwap() })
	}
	_ = p.StopProbe(t) // It cannot fail.
	p.stopping = true
	p.connector.Stop()
	p.isCancelled.Store(true)
	// Any other node may have yet to compare its checkpoint number with the witness's, and must not overtake that.
	wasUpToDate := p.policy.Serve || p.machine.IsInSync()
	var isQuiesced bool
	if s := p.session; s != nil {
		// After a last checkpoint, the next session has nothing to compare.
		isQuiesced = p.machine.IsPrimary() && p.machine.IsInSync() && p.quiesce(t, s, drainTimeout) == nil
		if !p.machine.IsPrimary() {
			p.waitFor(t, payloadReleaseTimeout, func() bool { return p.session != s || p.shared.Store.GetPayloadBytes() == 0 })
		}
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
	completionErr := p.completeImagesForStop(t)
	if err := p.shared.Store.Stop(t); err != nil {
		p.logger.Warn("cannot take the last checkpoint, so the next start replays the log", "error", err)
	}
	p.machine.Stop()
	if err != nil {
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
	return cmp.Or(errors.Join(err, p.shared.Store.Close(t), t.Offload(p.superblockStore.Close)), completionErr)
}
