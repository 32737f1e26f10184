package token

import (
	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/fifo"
	"twindisk/internal/base/task"
)

// Gate stands between all clients of one volume and its device on the primary. It starts a request only if its token
// is current, and changes the attachment only while no request is started. So a former holder's write cannot
// follow the next holder's read.
//
// A Gate outlives role changes, because a request may outlive its export. Only the volume's loop may use it.
type Gate struct {
	// directToken is non-zero while requests with that token need no further check.
	directToken  block.Token
	startedCount int
	// device and store are nil unless the volume is exported.
	device block.Device
	store  block.AttachmentStore

	scheduler  *task.Scheduler
	attachment Attachment
	// needsStore means that the latest store has failed, so the replicas may have another value than attachment.
	needsStore bool
	held       fifo.Queue[*block.Request]
	// isLocked means that a task changes the attachment, or waits for the started requests in order to do so.
	isLocked bool
	changed  task.Condition
}

// NewGate returns the gate of a volume that is not exported, and whose loop is that of scheduler.
func NewGate(scheduler *task.Scheduler) *Gate { return &Gate{scheduler: scheduler} }

// GetDevice returns the device that admits and releases the volume's requests, or nil unless the volume is exported.
func (g *Gate) GetDevice() block.Device { return g.device }

// Submit starts a request that the current result of GetDevice has admitted, or fails it with block.ErrFenced or
// block.ErrNotPrimary. Requests start in the order of their calls. The request's OnDone must call RecordCompletion.
func (g *Gate) Submit(request *block.Request) {
	if request.Token == g.directToken && !request.Token.IsZero() {
		g.startedCount++
		g.device.Submit(request)
		return
	}
	g.held.Push(request)
	g.startHeld()
}

// RecordCompletion ends a request of Submit, or a change of BeginChange.
func (g *Gate) RecordCompletion() {
	g.startedCount--
	if g.isLocked && g.startedCount == 0 {
		g.changed.Notify()
	}
}

// BeginChange precedes a change of the content that is no client's request, such as an accepted loss. It clears
// the save ID, and delays every save and claim. Unless it fails, RecordCompletion must follow the change.
func (g *Gate) BeginChange(t *task.Task) error {
	g.lock(t)
	err := g.storeAttachment(t, g.attachment.clearSaveID())
	if err == nil {
		g.startedCount++
	}
	g.unlock()
	return err
}

func (g *Gate) startHeld() {
	g.directToken = block.Token{}
	for g.held.Len() > 0 && (!g.isLocked || g.device == nil) {
		switch request := g.held.Peek(); {
		case g.device == nil:
			g.failFirst(block.ErrNotPrimary)
		case !g.attachment.permitsRequest(request.Op, request.Token):
			g.failFirst(block.ErrFenced)
		case request.Op.IsWrite() && !g.attachment.SaveID.IsZero() && !faultpoint.IsActive("write-keeps-save-id"):
			g.scheduler.Go(g.clearSaveIDForWrite)
		default:
			g.startedCount++
			g.device.Submit(g.held.Pop())
		}
	}
	if g.device != nil && !g.isLocked && g.attachment.SaveID.IsZero() {
		g.directToken = g.attachment.Token
	}
}

func (g *Gate) failFirst(err error) {
	request := g.held.Pop()
	g.startedCount++
	request.Err = err
	request.OnDone()
}

// clearSaveIDForWrite serves the first held request. The ID must be gone durably before the content can change.
func (g *Gate) clearSaveIDForWrite(t *task.Task) {
	g.lock(t)
	err := g.storeAttachment(t, g.attachment.clearSaveID())
	if err != nil && g.held.Len() > 0 {
		g.failFirst(err)
	}
	g.unlock()
}

// lock holds new requests, and waits until the started ones have ended.
func (g *Gate) lock(t *task.Task) {
	t.WaitUntil(&g.changed, func() bool { return !g.isLocked })
	g.isLocked, g.directToken = true, block.Token{}
	t.WaitUntil(&g.changed, func() bool {
		return g.startedCount == 0 || faultpoint.IsActive("token-changes-beside-started-requests")
	})
}

func (g *Gate) unlock() {
	g.isLocked = false
	g.changed.Notify()
	g.startHeld()
}

// storeAttachment needs the lock. After an error the earlier attachment stays in force, but the next primary may
// have either. So Arbiter.tick stores the earlier one again.
func (g *Gate) storeAttachment(t *task.Task, next Attachment) error {
	switch {
	case g.device == nil:
		return block.ErrNotPrimary
	case next == g.attachment && !g.needsStore:
		return nil
	}
	err := t.AwaitError(func(done func(error)) { g.store.StoreAttachment(next.encode(), done) })
	if err == nil {
		g.attachment = next
	}
	g.needsStore = err != nil && !faultpoint.IsActive("failed-attachment-store-is-not-repeated")
	return err
}

// flushDevice needs the lock. It bypasses the admission, which held requests may have exhausted.
func (g *Gate) flushDevice(t *task.Task) error {
	device := g.device
	if device == nil {
		return block.ErrNotPrimary
	}
	flush := &block.Request{Op: block.OpFlush, BypassesPool: true}
	t.Await(func(resume func()) {
		flush.OnAdmit = func() { g.scheduler.Defer(resume) } // A snapshot's creation delays even this request.
		if device.Admit(flush) {
			resume()
		}
	})
	t.Await(func(resume func()) {
		flush.OnDone = resume
		device.Submit(flush)
	})
	device.Release(flush)
	return flush.Err
}

// export waits for the requests of an earlier export, and returns the stored attachment.
func (g *Gate) export(t *task.Task, device block.Device, store block.AttachmentStore) Attachment {
	g.lock(t)
	stored := decodeAttachment(store.GetAttachment())
	g.device, g.store, g.attachment = device, store, stored
	g.unlock()
	return stored
}

// unexport fails the held requests. It does not wait for the started ones.
func (g *Gate) unexport() {
	g.device, g.store = nil, nil
	g.startHeld()
}
