package attachments

import (
	"errors"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/task"
	"twindisk/internal/control/clienthistory"
	"twindisk/internal/control/export"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/serve/forward"
)

type volume struct {
	name string
	// id is 0 until the first export.
	id uint64
	// mustReset, indexed by node, means that a forced promotion has yet to zero the attachment.
	mustReset [2]bool
	// localValues is what each node has last stored or loaded as the primary.
	localValues [2]block.AttachmentValue
}

// storageFaults changes what lies beneath the gates.
type storageFaults struct {
	// getDelay, unless it is nil, returns how long a started request waits before it reaches the volume.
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

func (e *exporter) RemoveExport(string) error              { return nil }
func (e *exporter) StopGuests() error                      { return nil }
func (e *exporter) StartGuests()                           {}
func (e *exporter) GetClientHistory() *clienthistory.Store { return nil }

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
			e.node.data.Post(d.failDelayed)
		}
	}
}

func (e *exporter) applyDesired(t *task.Task) {
	for count := -1; count != e.changeCount; {
		count = e.changeCount
		set := e.desired
		if !set.HasSamePromotion(e.applied) {
			e.node.endpoint.Demote(t)
			e.applied = export.Set{}
			e.failDelayedRequests()
		}
		if set.PromotionTerm == 0 {
			continue
		}
		exports, err := e.loadExports(t, set)
		if err != nil {
			t.Sleep(10 * time.Millisecond)
			count = -1
			continue
		}
		e.node.endpoint.SetExports(t, exports)
		e.applied = set
	}
	e.isApplying = false
}

func (e *exporter) loadExports(t *task.Task, set export.Set) (exports []forward.Export, err error) {
	s := e.node.sim
	for _, exported := range set.Volumes {
		v := s.volumes[slices.IndexFunc(s.volumes, func(v *volume) bool { return v.name == exported.Name })]
		if v.id == 0 {
			v.id = exported.ID
			e.node.addVolume(v)
		}
		if e.devices == nil {
			e.devices = map[uint64]*device{}
		}
		d := e.devices[v.id]
		if d == nil || d.Device != exported.Device {
			d = &device{Device: exported.Device, node: e.node, volume: v}
			e.devices[v.id] = d
		}
		isSame := func(old export.Volume) bool { return old.Device == exported.Device }
		if !slices.ContainsFunc(e.applied.Volumes, isSame) {
			err = errors.Join(err, t.Call(e.node.data, d.loadAttachment))
		}
		exports = append(exports, forward.Export{ID: v.id, Device: d, Store: d})
	}
	return exports, err
}

// device is an exported volume with a block.AttachmentStore. It keeps the value in the volume's last block, so the
// real pair replicates and resyncs that like any FUA write.
type device struct {
	block.Device
	node      *node
	volume    *volume
	value     block.AttachmentValue
	isStoring bool
	stored    task.Condition
	delayed   []*delayedRequest
}

func (d *device) Size() int64 { return guestSize }

// Submit turns every block.ErrUnavailable into block.ErrNotPrimary. The hosts suspend their guests, so no timeout
// applies.
func (d *device) Submit(request *block.Request) {
	onDone := request.OnDone
	request.OnDone = func() {
		if request.OnDone = onDone; errors.Is(request.Err, block.ErrUnavailable) {
			request.Err = block.ErrNotPrimary
		}
		onDone()
	}
	var delay time.Duration
	if getDelay := d.node.sim.storage.getDelay; getDelay != nil {
		delay = getDelay(request)
	}
	if delay == 0 {
		d.Device.Submit(request)
		return
	}
	delayed := &delayedRequest{request}
	d.delayed = append(d.delayed, delayed)
	d.node.data.After(delay, func() {
		if index := slices.Index(d.delayed, delayed); index >= 0 {
			d.delayed = slices.Delete(d.delayed, index, index+1)
			d.Device.Submit(request)
		}
	})
}

// delayedRequest identifies one use of a request.
type delayedRequest struct{ *block.Request }

func (d *device) failDelayed() {
	delayed := d.delayed
	d.delayed = nil
	for _, request := range delayed {
		request.Err = block.ErrNotPrimary
		request.OnDone()
	}
}

func (d *device) GetAttachment() block.AttachmentValue { return d.value }

func (d *device) StoreAttachment(value block.AttachmentValue, done func(error)) {
	if getError := d.node.sim.storage.getStoreError; getError != nil {
		if err := getError(d.volume); err != nil {
			done(err)
			return
		}
	}
	d.isStoring = true
	d.node.data.Go(func(t *task.Task) {
		err := d.transferValue(t, block.OpWrite, value)
		d.isStoring = false
		d.stored.Notify()
		done(err)
	})
}

func (d *device) loadAttachment(t *task.Task) error {
	t.WaitUntil(&d.stored, func() bool { return !d.isStoring })
	id := d.node.id
	switch {
	case d.volume.mustReset[id]:
		err := d.transferValue(t, block.OpWrite, block.AttachmentValue{})
		d.volume.mustReset[id] = err != nil
		return err
	case d.node.sim.storage.isValueLocal:
		return d.transferValue(t, block.OpWrite, d.volume.localValues[id])
	default:
		return d.transferValue(t, block.OpRead, block.AttachmentValue{})
	}
}

// transferValue bypasses the admission, which the gate's held requests may have exhausted.
func (d *device) transferValue(t *task.Task, op block.Op, value block.AttachmentValue) error {
	request := &block.Request{
		Op:           op,
		Offset:       guestSize,
		Length:       block.Size,
		FUA:          op == block.OpWrite,
		BypassesPool: true,
	}
	data := bufferpool.AllocateAligned(block.Size)
	copy(data, value[:])
	request.Data = data
	d.Admit(request)
	t.Await(func(resume func()) {
		request.OnDone = resume
		d.Submit(request)
	})
	d.Release(request)
	if request.Err == nil {
		d.value = block.AttachmentValue(data)
		d.volume.localValues[d.node.id] = d.value
	}
	return request.Err
}
