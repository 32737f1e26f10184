package attachment

import (
	"errors"
	"slices"
	"time"
)

// A VM that has reconnected over NBD stays one of Writers after it has closed the volume, so the next tool's generation fences it.
// The requests that it may repeat can overwrite nothing until that tool writes. So it may attach again if the write count is unchanged.

var errToolIsConnected = errors.New("the client has reconnected earlier, so it can attach again only after the volume's other NBD clients have disconnected without writing")

// detachedOwner is the fenced owner of the previous generation, which had closed its NBD disk when a tool began the current one.
type detachedOwner struct {
	Process
	// ExtraConnections is its value in record.ExtraConnections.
	ExtraConnections int `json:"extra_connections,omitzero"`
	// WriteCount is the write count with which the current generation began.
	WriteCount uint64 `json:"write_count"`
}

// beginToolGeneration ends the generation of an owner that no longer has the volume.
func (r *Registry) beginToolGeneration() {
	previous := r.record.Owner
	mayReturn := previous.HasDetached && slices.Contains(r.record.Writers, previous.Process) && r.writeCountRegion != nil
	detached := &detachedOwner{Process: previous.Process, ExtraConnections: r.record.ExtraConnections[previous.PID], WriteCount: r.writeCount.Load()}
	r.beginNextGeneration(nil)
	if mayReturn {
		r.record.DetachedOwner = detached
		r.storeOrWarn()
	}
}

// mayReattach reports that client is the DetachedOwner, and that no write has been submitted since. That is final only without a granted session.
func (r *Registry) mayReattach(client Client) bool {
	detached := r.record.DetachedOwner
	return detached != nil && client.IsVM() && detached.Process == client.Process && detached.WriteCount == r.writeCount.Load()
}

// waitForTools lets a client with mayReattach follow the tools that have just disconnected. It releases the mutex while it waits.
func (r *Registry) waitForTools(client Client) {
	for deadline := time.Now().Add(drainTimeout); r.mayReattach(client) && time.Now().Before(deadline); {
		s := r.findGrantedSession()
		if s == nil {
			return
		}
		r.waitForClose(s, time.Until(deadline))
	}
}

// unfenceOwner follows the start of the generation of detached. Each of its earlier connections may still reconnect.
func (r *record) unfenceOwner(detached *detachedOwner) {
	r.Fenced = slices.DeleteFunc(r.Fenced, func(process Process) bool { return process == detached.Process })
	r.Writers, r.ExtraConnections = []Process{detached.Process}, map[int]int{detached.PID: detached.ExtraConnections}
}
