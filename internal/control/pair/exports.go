package pair

import (
	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/export"
	"twindisk/internal/mirror/divergence"
)

// Frontend is the guests' and the operator's side of a node. Its methods may block.
type Frontend interface {
	export.Frontend
	// StopGuests shuts the VMs down before a planned switchover.
	StopGuests() error
	// StartGuests undoes StopGuests after a switchover that did not happen.
	StartGuests()
	// ReportDivergences announces reports that the log did not hold yet.
	ReportDivergences(reports []divergence.Report)
}

// updateExports derives the desired exports from the node's role and volumes.
func (p *Pair) updateExports() {
	record, desired := p.machine.GetState().Record, p.exporter.GetDesired()
	switch {
	case p.stopping:
		return
	case !p.machine.IsPrimary() || desired.PromotionTerm != record.PromotionTerm && !p.policy.Serve:
		desired = export.Set{IsSecondary: !p.machine.IsPrimary()}
	// While the node serves, and no change is under way, every in-sync node has its catalog.
	case p.policy.Serve && !p.isCatalogChanging && (desired.PromotionTerm != record.PromotionTerm || !p.matchesReadyVolumes(desired.Volumes)):
		desired = export.Set{PairID: record.PairID, PromotionTerm: record.PromotionTerm, Volumes: p.listExports()}
	}
	desired.Term = record.Term
	p.exporter.SetDesired(desired)
}

func (p *Pair) listExports() (exports []export.Volume) {
	for _, v := range p.volumes {
		if v.isAvailable() {
			v.SetGuestSize(v.entry.ReadySize)
			description := export.Description{
				ID: v.entry.ID, Name: v.entry.Name, IsNameReused: v.entry.IsNameReused, Size: v.entry.ReadySize,
				Limits: v.entry.Limits, IsImporting: v.entry.IsImporting, Serial: p.catalog.GetSerial(v.entry),
			}
			exports = append(exports,
				export.Volume{Description: description, Executor: v.Executor, Device: v.Volume, Store: v.Volume, Bitmaps: v.Volume})
		}
	}
	return exports
}

func (p *Pair) matchesReadyVolumes(exports []export.Volume) bool {
	for _, v := range p.volumes {
		if !v.isAvailable() {
			continue
		}
		if len(exports) == 0 || exports[0].Device != block.Device(v.Volume) || exports[0].Size != v.entry.ReadySize || exports[0].Limits != v.entry.Limits ||
			exports[0].IsImporting != v.entry.IsImporting {
			return false
		}
		exports = exports[1:]
	}
	return len(exports) == 0
}

// awaitExports returns once the front ends serve the node's current role and volumes.
func (p *Pair) awaitExports(t *task.Task) {
	p.step()
	p.exporter.WaitUntilApplied(t)
}
