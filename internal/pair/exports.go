package pair

import (
	"slices"

	"twindisk/internal/block"
	"twindisk/internal/divergence"
	"twindisk/internal/eventloop"
	"twindisk/internal/task"
)

// Export is a volume that guests may attach.
type Export struct {
	Name     string
	Executor eventloop.Executor
	Device   block.Device
	Size     int64
}

// Offer is what the front ends should present.
type Offer struct {
	// IsSecondary means that another node is the primary, so no VM may run here.
	IsSecondary bool
	// PairID and Tenure identify this node's unbroken time as the primary. Tenure is 0
	// until the node has served in it. Attachments of another tenure are stale.
	PairID  string
	Tenure  uint64
	Exports []Export
	// Term is informational.
	Term uint64
}

func (o Offer) equal(other Offer) bool {
	return o.IsSecondary == other.IsSecondary && o.Tenure == other.Tenure && slices.Equal(o.Exports, other.Exports)
}

// Frontend is the guests' and the operator's side of a node. Its methods may block.
// Present and Withdraw are never called concurrently.
type Frontend interface {
	// Present closes the exports that offer lacks or that are of another tenure, and opens the new ones.
	Present(offer Offer)
	// Withdraw closes one export, unless a client is attached to it.
	Withdraw(name string) error
	// StopGuests shuts the VMs down before a planned switchover.
	StopGuests() error
	// StartGuests undoes StopGuests after a switchover that did not happen.
	StartGuests()
	// ReportDivergences announces reports that the log did not hold yet.
	ReportDivergences(reports []divergence.Report)
}

type exporter struct {
	// offer is what should be presented, and presented what is.
	offer, presented Offer
	exportLock       task.Mutex
	isPresenting     bool
}

// updateExports starts to present the node's role and volumes if they have changed.
func (p *Pair) updateExports() {
	record := p.machine.GetState().Record
	switch {
	case p.stopping:
		return
	case !p.machine.IsPrimary() || p.offer.Tenure != record.Tenure && !p.policy.Serve:
		p.offer = Offer{IsSecondary: !p.machine.IsPrimary()}
	// While the node serves, and no change is under way, every in-sync node has its catalog.
	case p.policy.Serve && !p.isCatalogChanging && (p.offer.Tenure != record.Tenure || !p.isOfferCurrent()):
		p.offer = Offer{PairID: record.PairID, Tenure: record.Tenure, Exports: p.listExports()}
	}
	if p.isPresenting || p.offer.equal(p.presented) {
		return
	}
	p.isPresenting = true
	p.Go(func(t *task.Task) {
		p.presentOffer(t)
		p.isPresenting = false
		p.step()
	})
}

func (p *Pair) listExports() (exports []Export) {
	for _, v := range p.volumes {
		if v.entry.ReadySize > 0 {
			v.SetGuestSize(v.entry.ReadySize)
			exports = append(exports, Export{Name: v.entry.Name, Executor: v.Executor, Device: v.Volume, Size: v.entry.ReadySize})
		}
	}
	return exports
}

func (p *Pair) isOfferCurrent() bool {
	exports := p.offer.Exports
	for _, v := range p.volumes {
		if v.entry.ReadySize == 0 {
			continue
		}
		if len(exports) == 0 || exports[0].Device != block.Device(v.Volume) || exports[0].Size != v.entry.ReadySize {
			return false
		}
		exports = exports[1:]
	}
	return len(exports) == 0
}

func (p *Pair) presentOffer(t *task.Task) {
	p.exportLock.Lock(t)
	defer p.exportLock.Unlock()
	offer := p.offer
	offer.Term = p.machine.GetState().Record.Term
	_ = t.Offload(func() error { p.options.Frontend.Present(offer); return nil })
	p.presented = offer
}

func (p *Pair) awaitExports(t *task.Task) {
	p.step()
	t.WaitUntil(&p.changed, func() bool { return !p.isPresenting })
}

// withdrawExport takes a volume from the front ends before it is closed.
func (p *Pair) withdrawExport(t *task.Task, name string) error {
	p.exportLock.Lock(t)
	defer p.exportLock.Unlock()
	if err := t.Offload(func() error { return p.options.Frontend.Withdraw(name) }); err != nil {
		return err
	}
	for _, offer := range []*Offer{&p.offer, &p.presented} {
		offer.Exports = slices.DeleteFunc(slices.Clone(offer.Exports), func(export Export) bool { return export.Name == name })
	}
	return nil
}

// withdrawExports closes every export of a stopping node, without a change of role.
func (p *Pair) withdrawExports(t *task.Task) {
	p.offer = Offer{IsSecondary: p.offer.IsSecondary}
	p.presentOffer(t)
}
