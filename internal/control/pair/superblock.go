package pair

import (
	"errors"
	"fmt"
	"path/filepath"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/metadata"
	"twindisk/internal/storage/envelope"
)

// This file loads the superblock, and stores it again after each change of the membership or the catalog.

// superblockState is the control loop's part of the superblock.
type superblockState struct {
	superblockStore *metadata.SuperblockStore
	// stored is the durable superblock, and storeErr the result of the latest attempt to write it.
	stored    metadata.Superblock
	storeErr  error
	isStoring bool
	// isClosed means that Stop permits no more writes of the superblock.
	isClosed bool
}

func (p *Pair) loadMetadata(t *task.Task) error {
	options := &p.options
	err := t.Offload(func() (err error) {
		p.superblockStore, err = metadata.OpenSuperblockStore(options.Files, p.getMetadataPath("superblock"), p.Executor)
		if err == nil {
			p.regions, err = mapRegions(options.Volatile)
		}
		return err
	})
	if err == nil {
		err = p.reporter.Open(t)
	}
	if err != nil {
		return err
	}
	p.stored, err = p.superblockStore.Read(t, p.logger, options.PairName, options.Self, p.regions.revision.load())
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
	p.regions.revision.store(p.stored.Revision)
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
