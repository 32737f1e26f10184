package attachments

import (
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/task"
	"twindisk/internal/control/export"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/serve/forward"
)

type volume struct {
	name string
	// id is 0 until the first export.
	id uint64
	// localValues is what each node has last stored as the primary.
	localValues [2]block.AttachmentValue
}

// storageFaults changes what lies beneath the gates.
type storageFaults struct {
	// getDelay, unless it is nil, returns how long a started request waits before it reaches the volume.
	// For a StoreAttachment, it gets nil.
	getDelay func(request *block.Request) time.Duration
	// getStoreError, unless it is nil, may fail a StoreAttachment before it has any effect.
	getStoreError func(v *volume) error
	// isValueLocal makes a promoted node use the attachment that it last had as the primary, as if no resync copied it.
	isValueLocal bool
}

// exporter is the pair's Frontend. It passes each export.Set to the Endpoint.
type exporter struct {
	node             *node
	desired, applied export.Set
	isApplying       bool
	// changeCount tells apply that it is out of date.
	changeCount int
	devices     map[uint64]*device
}

func (e *exporter) RemoveExport(string) error { return nil }
func (e *exporter) StopGuests() error         { return nil }
func (e *exporter) StartGuests()              {}

func (e *exporter) ReportDivergences(reports []divergence.Report) {
	e.node.sim.Tracef("%s: divergences %+v", e.node.id, reports)
}

func (e *exporter) ApplyExports(set export.Set) {
	e.desired = set
	e.changeCount++
	if !set.HasSamePromotion(e.applied) {
		e.failDelayedRequests()
	}
	if !e.isApplying {
		e.isApplying = true
		e.node.control.Post(func() { e.node.control.Go(e.applyDesired) })
	}
}

func (e *exporter) failDelayedRequests() {
	for _, v := range e.node.sim.volumes {
		if d := e.devices[v.id]; d != nil {
			d.executor.Post(d.failDelayed)
		}
	}
}

func (e *exporter) applyDesired(t *task.Task) {
	for count := -1; count != e.changeCount; {
		count = e.changeCount
		set := e.desired
		if !set.HasSamePromotion(e.applied) {
			e.node.endpoint.Demote(t)
			e.failDelayedRequests()
		}
		if set.PromotionTerm != 0 {
			e.node.endpoint.SetExports(t, e.wrapExports(set))
		}
		e.applied = set
	}
	e.isApplying = false
}

func (e *exporter) wrapExports(set export.Set) (exports []forward.Export) {
	s := e.node.sim
	for _, exported := range set.Volumes {
		v := s.volumes[slices.IndexFunc(s.volumes, func(v *volume) bool { return v.name == exported.Name })]
		if v.id == 0 {
			v.id = exported.ID
			e.node.addVolume(v)
		}
		d := e.devices[v.id]
		if d == nil || d.Device != exported.Device {
			d = &device{Device: exported.Device, store: exported.Store, executor: exported.Executor, node: e.node, volume: v}
			e.devices[v.id] = d
		}
		exports = append(exports, forward.Export{ID: v.id, Device: d, Store: d})
	}
	return exports
}

// device is an exported volume with the storageFaults.
type device struct {
	block.Device
	store    block.AttachmentStore
	executor eventloop.Executor
	node     *node
	volume   *volume
	delayed  []*delayedOperation
}

type delayedOperation struct{ fail func(error) }

// startAfterDelay calls start, or else fail if the promotion ends first.
func (d *device) startAfterDelay(request *block.Request, start func(), fail func(error)) {
	var delay time.Duration
	if getDelay := d.node.sim.storage.getDelay; getDelay != nil {
		delay = getDelay(request)
	}
	if delay == 0 {
		start()
		return
	}
	delayed := &delayedOperation{fail}
	d.delayed = append(d.delayed, delayed)
	d.executor.After(delay, func() {
		if index := slices.Index(d.delayed, delayed); index >= 0 {
			d.delayed = slices.Delete(d.delayed, index, index+1)
			start()
		}
	})
}

func (d *device) failDelayed() {
	delayed := d.delayed
	d.delayed = nil
	for _, operation := range delayed {
		operation.fail(block.ErrNotPrimary)
	}
}

func (d *device) Submit(request *block.Request) {
	d.startAfterDelay(request, func() { d.Device.Submit(request) }, func(err error) {
		request.Err = err
		request.OnDone()
	})
}

func (d *device) GetAttachment() block.AttachmentValue {
	if d.node.sim.storage.isValueLocal {
		return d.volume.localValues[d.node.id]
	}
	return d.store.GetAttachment()
}

func (d *device) StoreAttachment(value block.AttachmentValue, done func(error)) {
	if getError := d.node.sim.storage.getStoreError; getError != nil {
		if err := getError(d.volume); err != nil {
			done(err)
			return
		}
	}
	d.volume.localValues[d.node.id] = value
	d.startAfterDelay(nil, func() { d.store.StoreAttachment(value, done) }, done)
}
