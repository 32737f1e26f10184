package pair

import (
	"errors"

	"twindisk/internal/base/task"
	"twindisk/internal/control/catalog"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/metadata"
	"twindisk/internal/control/peer"
)

// catalogOwner implements catalog.Owner, here and in volume_files.go.
type catalogOwner struct{ pair *Pair }

func (p *Pair) newCatalog() *catalog.Catalog {
	options := &p.options
	return catalog.New(catalog.Options{
		Self: options.Self, MetadataDirectory: options.MetadataDirectory, VolumeDirectory: options.VolumeDirectory,
		Owner: catalogOwner{p}, Lock: &p.catalogLock, Scheduler: p.Scheduler, Registry: &p.registry,
		Files: options.Files, Stall: &p.metaStall, Logger: options.Logger, Random: options.Random,
	})
}

func (o catalogOwner) StoreSuperblock(t *task.Task) error { return o.pair.awaitStored(t) }
func (o catalogOwner) GetTerm() uint64                    { return o.pair.machine.GetState().Record.Term }
func (o catalogOwner) GetConnection() *peer.Connection    { return o.pair.getConnection() }

func (o catalogOwner) GetRecord() (record membership.Record, holdsLease bool) {
	return o.pair.machine.GetState().Record, o.pair.machine.HoldsWitnessLease()
}

// FinishChange links a new volume. Its checkpoint makes a disk with an earlier catalog recognizable as old.
func (o catalogOwner) FinishChange(t *task.Task) error {
	p, s := o.pair, o.pair.session
	if s == nil || !s.IsReady() {
		_, err := p.advanceCheckpoint(t)
		return err
	}
	if err := errors.Join(p.linkVolumes(t, s), p.checkpoint(t, s, comparedVolumes)); err != nil {
		s.Close(err)
	}
	return nil
}

func (o catalogOwner) CheckVolumeHealth() {
	o.pair.applyConditions()
	o.pair.step()
}

// HandleSlowRead lets the peer take over from a node whose start may take hours.
func (o catalogOwner) HandleSlowRead() {
	if p := o.pair; p.isStarting() {
		p.endQuickStart()
		if p.options.OnSlowStart != nil {
			p.options.OnSlowStart()
		}
	}
}

// HandleDeletion resolves the volume's reports, whose ranges no scan will ever find equal.
func (o catalogOwner) HandleDeletion(entry catalog.Entry) {
	o.pair.reporter.ResolveVolume(entry.Name, entry.Size)
}

func (o catalogOwner) EraseLoggedPayloads(t *task.Task) error {
	return o.pair.shared.Store.ErasePayloads(t)
}

func (o catalogOwner) RemoveFromQuarantine(t *task.Task, name string) error {
	quarantine, now := o.pair.reporter.GetQuarantine(), o.pair.options.WallClock()
	return t.Offload(func() error { return quarantine.RemoveVolume(name, now) })
}

// handleNewVolume starts the verify cycle with the pair's first volume.
func (p *Pair) handleNewVolume() {
	if len(p.volumes) == 1 && (p.volumes[0].entry.ReadySize == 0 || p.verifier.GetCursor().CycleStart.IsZero()) {
		p.verifier.SetCursor(metadata.VerifyCursor{CycleStart: p.options.WallClock().UTC().Round(0)})
	}
}
