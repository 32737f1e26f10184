package pair

import (
	"fmt"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/peer"
	"twindisk/internal/control/verify"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/mirror/scan"
)

// This file connects the package verify to the pair.

func (p *Pair) createVerifier() {
	options := &p.options
	p.reporter = verify.NewReporter(verify.ReporterOptions{
		Files: options.Files, Directory: options.MetadataDirectory, GetConnection: p.getConnection,
		OnAdded: func(reports []divergence.Report) { options.Frontend.ReportDivergences(reports) },
		Tasks:   p.Scheduler, Registry: &p.registry, Logger: options.Logger, WallClock: options.WallClock,
	})
	p.verifier = verify.NewScheduler(verify.Options{
		Period: options.VerifyPeriod, Rate: options.VerifyRate, Node: verifiedNode{p}, Reporter: p.reporter,
		Tasks: p.Scheduler, Registry: &p.registry, Logger: options.Logger, Random: options.Random, WallClock: options.WallClock,
	})
	p.imageChecker = verify.NewImageChecker(p.verifier, options.Self)
	p.shared.Quarantine = p.reporter.GetQuarantine()
}

// RunVerify compares the copies within scope at full speed.
func (p *Pair) RunVerify(t *task.Task, scope admin.Scope, operation admin.Operation) (admin.ScanResult, error) {
	if p.machine.IsPrimary() {
		if err := p.awaitServingUnlessCancelled(t, operation); err != nil {
			return admin.ScanResult{}, err
		}
	}
	return p.verifier.Run(t, scope, operation)
}

// Repair overwrites one node's copy of the blocks that checksums cannot decide.
func (p *Pair) Repair(t *task.Task, spec admin.RepairSpec, operation admin.Operation) (admin.ScanResult, error) {
	if p.policy.IsStandalone && spec.Source != p.options.Self && spec.AcceptsLoss {
		return admin.ScanResult{}, fmt.Errorf("node %s is not connected, so only node %s can be the source", spec.Source, p.options.Self)
	}
	if err := p.awaitServingUnlessCancelled(t, operation); err != nil {
		return admin.ScanResult{}, err
	}
	mayChangeContent := !spec.DryRun && (spec.AcceptsLoss || spec.Source != p.options.Self)
	if begin := p.options.BeginContentChange; begin != nil && mayChangeContent && p.machine.IsPrimary() {
		end, err := begin(t, spec.Volume)
		if err != nil {
			return admin.ScanResult{}, fmt.Errorf("invalidate the saved VMs: %w", err)
		}
		defer end()
	}
	return p.verifier.Repair(t, spec, operation)
}

// ListDivergences returns the stored reports. Any goroutine may call it.
func (p *Pair) ListDivergences() []divergence.Report { return p.reporter.ListReports() }

// verifiedNode implements verify.Node.
type verifiedNode struct{ pair *Pair }

func (n verifiedNode) GetState() verify.State {
	p := n.pair
	state := verify.State{IsPrimary: p.machine.IsPrimary(), IsServing: p.policy.Serve, IsInSync: p.machine.IsInSync()}
	if p.session != nil && p.session.comparedState == nil {
		state.Connection = p.getConnection()
	}
	return state
}

func (n verifiedNode) ListVolumes() []verify.Volume {
	return n.listVolumes((*volume).isAvailable)
}

func (n verifiedNode) ListOfflineVolumes() []verify.Volume {
	return n.listVolumes(func(v *volume) bool { return v.IsOffline() || v.lacksFirstCopy() || v.awaitsExcludedSource() })
}

func (n verifiedNode) listVolumes(isIncluded func(*volume) bool) []verify.Volume {
	volumes := make([]verify.Volume, 0, len(n.pair.volumes))
	for _, v := range n.pair.volumes {
		if isIncluded(v) && !v.isClosing.Load() {
			volumes = append(volumes, v.describeForVerify())
		}
	}
	return volumes
}

// ScanVolume relies on the scheduler to pass only the open connection, which is that of the pair's session.
func (n verifiedNode) ScanVolume(t *task.Task, c *peer.Connection, volumeID uint64, spec scan.Spec, statistics *scan.Statistics) error {
	s, v := n.pair.session, n.pair.findVolume(volumeID)
	if c == nil {
		s = nil
	} else if v.linkedIn != s {
		return fmt.Errorf("volume %s has no link to the peer", v.entry.Name)
	}
	return n.pair.scanVolume(t, s, v, spec, statistics)
}

func (n verifiedNode) AwaitServing(t *task.Task) error { return n.pair.awaitServing(t) }

func (n verifiedNode) StoreCursor(t *task.Task, c *peer.Connection) {
	if c.Err() != nil {
		return
	}
	if err := n.pair.checkpoint(t, n.pair.session, comparedVolumes); err != nil {
		c.Close(err)
	}
}
