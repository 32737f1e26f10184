// Package attachment decides which clients may write to a volume.
//
// A volume is granted either to one VM, its owner, or to all other NBD clients together.
// Each grant is a Generation. A client of an earlier generation may have cached data
// that has since been overwritten, so it never writes again. The only exception is a detachedOwner.
package attachment

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"twindisk/internal/platform/store"
)

const (
	// reconnectTimeout is how long a disconnected owner keeps the volume, unless it is a
	// hypervisor. That keeps it until it exits: QEMU reconnects to NBD only at its next request.
	reconnectTimeout = 10 * time.Second
	// drainTimeout bounds the wait for the requests of an owner that has closed its socket.
	drainTimeout = 5 * time.Second
)

// ErrFenced refuses a client whose generation has ended.
var ErrFenced = errors.New("the client attached before the last failover, or before another client took the volume, and must be restarted")

var errClosed = errors.New("the volume is no longer exported")

// Options describes the volume of a Registry.
type Options struct {
	PairID   string
	VolumeID uint64
	Name     string
	// IsNameReused means that a deleted volume had this Name.
	IsNameReused bool
	// Term is the term in which this node became the volume's host. A daemon restart must not change it.
	Term uint64
	// KeepsTerm replaces PairID and Term by the recorded ones, for clients that outlast role changes.
	KeepsTerm bool
	Volatile  store.VolatileStore
	// VolatileDirectory is the directory of Volatile, which also holds the stop request and the list of users.
	VolatileDirectory string
	Logger            *slog.Logger
}

// Registry holds the attachments of one volume. Any goroutine may call its methods, which may block.
type Registry struct {
	options Options
	ctx     context.Context
	cancel  context.CancelFunc

	mutex    sync.Mutex
	region   recordRegion
	record   record
	sessions map[*session]struct{}
	users    []user
	// vmPIDFD refers to the latest VM, until its exit status is known.
	vmPIDFD *os.File
	// reconnectDeadline ends the reservation of a disconnected owner that is no hypervisor.
	reconnectDeadline time.Time
	// staleOwner is the hypervisor that owned the volume in an earlier term, if Open has ended that term.
	staleOwner Process
	// writeCount lies in writeCountRegion, unless that is nil.
	writeCount       *atomic.Uint64
	writeCountRegion []byte
	// nbdVM is the latest VM that has attached to this daemon over NBD, and nbdVMWriteCount is writeCount at that time.
	nbdVM           Process
	nbdVMWriteCount uint64
}

// Load returns the record under options.Name as it is, for a volume that is not exported. No client may connect to the result.
func Load(options Options) *Registry {
	r := &Registry{options: options, sessions: map[*session]struct{}{}, reconnectDeadline: time.Now().Add(reconnectTimeout)}
	r.writeCount = new(atomic.Uint64)
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.users = readUsers(r.getUsersPath())
	var err error
	if r.record, err = r.mapRecord(); err != nil {
		options.Logger.Warn("cannot load the attachment record", "error", err)
	}
	return r
}

func (r *Registry) mapRecord() (record, error) {
	region, err := r.options.Volatile.Map(r.getRegionName(), regionSize)
	if err != nil {
		return record{}, err
	}
	r.region = region
	return r.region.load()
}

// retryLoad maps the record if Load could not. If a client has had the volume meanwhile, the stored clients are stale.
func (r *Registry) retryLoad() {
	if r.region != nil || r.ctx.Err() != nil {
		return
	}
	stored, _ := r.mapRecord() // Load has logged the error.
	if r.region == nil {
		return
	}
	if len(r.sessions) == 0 && r.record.Owner == nil && r.record.Generation.Counter == 0 {
		r.record = stored
		r.resumeRecord()
		return
	}
	stored.fenceClients()
	r.record.Fenced = append(r.record.Fenced, stored.Fenced...)
	r.record.FencedVhost = append(r.record.FencedVhost, stored.FencedVhost...)
	r.storeOrWarn()
}

// Open resumes the generation that an earlier daemon has recorded for the same volume and term, or else begins one.
func Open(options Options) *Registry {
	r := Load(options)
	r.mapWriteCount()
	r.resumeRecord()
	return r
}

func (r *Registry) resumeRecord() {
	if r.options.KeepsTerm {
		r.options.PairID, r.options.Term = r.record.PairID, r.record.Generation.Term
	}
	options := r.options
	r.importOwner()
	if r.writeCountRegion == nil && r.record.DetachedOwner != nil { // The next daemon would not see this one's writes.
		r.record.DetachedOwner = nil
		r.storeOrWarn()
	}
	if r.record.PairID != options.PairID || r.record.VolumeID != options.VolumeID || r.record.Generation.Term != options.Term {
		if previous := r.record.Owner; previous != nil && previous.IsHypervisor && !previous.HasDetached {
			r.staleOwner = previous.Process
		}
		r.record.PairID, r.record.VolumeID, r.record.StaysOff = options.PairID, options.VolumeID, false
		r.record.VM, r.record.ExpectsRestart, r.record.IsDiskRunning, r.record.HasVMFailed = latestVM{}, false, false, false
		r.record.DisplacedVMs = nil
		r.cancelSharingVMRestarts(matchAnyUser)
		r.removeExitedUsers()
		r.beginGeneration(Generation{Term: options.Term}, nil)
	} else if r.record.ExpectsRestart && r.isStopRequested() { // No daemon has received ExpectStop.
		r.record.StaysOff, r.record.ExpectsRestart = true, false
		r.storeOrWarn()
	}
	if r.isStopRequested() {
		r.cancelSharingVMRestarts(matchAnyUser)
	}
	r.watchLatestVM()
}

func (r *Registry) getRegionName() string { return r.options.Name + recordSuffix }

// GetQualifiedName returns the name that selects this volume and no later one.
func (r *Registry) GetQualifiedName() string {
	return FormatQualifiedName(r.options.Name, r.options.VolumeID)
}

// GetNameFor returns the name by which client knows the volume.
func (r *Registry) GetNameFor(client Client) string {
	if client.UsesQualifiedName {
		return r.GetQualifiedName()
	}
	return r.options.Name
}

// IsAttached reports that a client is connected, or that the owner is expected to reconnect.
func (r *Registry) IsAttached() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.sessions) > 0 || r.isOwned()
}

// GetOwnerPID returns the process ID of the VM that has the volume, or 0.
func (r *Registry) GetOwnerPID() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isOwned() {
		return 0
	}
	return r.record.Owner.PID
}

// IsPoweredOff reports that a VM has used the volume in this term, and has then stopped without SetExpectsRestart.
func (r *Registry) IsPoweredOff() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.record.StaysOff && !r.isOwnedByVM()
}

// SetExpectsRestart says whether the attached VM, if there is one, is about to be stopped by the node, and not by its user.
// The expectation outlives the daemon, and ends when another VM attaches.
func (r *Registry) SetExpectsRestart(expectsRestart bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if expectsRestart {
		r.setSharingVMsExpectRestart()
		r.removeRunningDisplacedVMs()
	} else {
		r.cancelSharingVMRestarts(matchAnyUser)
	}
	if r.isOwnedByVM() {
		r.record.StaysOff, r.record.ExpectsRestart = !expectsRestart, expectsRestart
	} else if !expectsRestart {
		r.record.ExpectsRestart = false
	}
	r.storeOrWarn()
}

// CancelSessions refuses new clients, and cancels the context of each session.
func (r *Registry) CancelSessions() { r.cancel() }

// Close calls CancelSessions, and waits until all sessions are closed. The record stays.
func (r *Registry) Close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.cancel()
	for s := range r.sessions {
		r.mutex.Unlock()
		<-s.closed
		r.mutex.Lock()
	}
	r.unmapRegion()
}

// CloseForDeletion is Close for a volume that is not attached. It fails for any other.
func (r *Registry) CloseForDeletion() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isOwned() {
		return fmt.Errorf("volume %s is attached to the VM of process %d: stop it first", r.options.Name, r.record.Owner.PID)
	}
	if len(r.sessions) > 0 {
		return fmt.Errorf("volume %s is attached: stop its VM or its NBD clients first", r.options.Name)
	}
	r.cancel()
	r.unmapRegion()
	r.removeExitedUsers()
	// A client that may still reconnect must not reach the next volume of this name.
	if r.record.removeExitedProcesses(); len(r.record.Writers)+len(r.record.Fenced)+len(r.record.FencedVhost) == 0 {
		_ = r.options.Volatile.Remove(r.getRegionName()) // A remaining record names another volume ID.
		_ = r.options.Volatile.Remove(r.options.Name + writeCountSuffix)
	}
	_ = r.options.Volatile.Remove(r.options.Name + stopRequestSuffix) // A remaining request names another process.
	return nil
}

func (r *Registry) unmapRegion() {
	r.recordExitStatus()
	r.closeVMPIDFD()
	if r.region != nil {
		_ = r.options.Volatile.Unmap(r.region) // It fails only for a slice that Map did not return.
		r.region = nil
	}
	if r.writeCountRegion != nil {
		_ = r.options.Volatile.Unmap(r.writeCountRegion)
		r.writeCount, r.writeCountRegion = new(atomic.Uint64), nil
	}
}

// beginGeneration ends the current generation, for its connected and its disconnected clients.
func (r *Registry) beginGeneration(generation Generation, next *owner) {
	for s := range r.sessions {
		s.isGranted.Store(false)
	}
	r.record.fenceClients()
	r.record.Generation, r.record.Owner = generation, next
	r.record.IsStarting = next != nil && !next.UsesNBD
	r.storeOrWarn()
}

func (r *Registry) beginNextGeneration(next *owner) {
	r.beginGeneration(Generation{Term: r.options.Term, Counter: r.record.Generation.Counter + 1}, next)
}

func (r *Registry) storeRecord() error {
	r.record.removeExitedProcesses()
	return r.region.store(r.record)
}

// storeOrWarn serves a change that needs no more room, or that a stamp also proves.
func (r *Registry) storeOrWarn() {
	if err := r.storeRecord(); err != nil {
		r.options.Logger.Warn("cannot store the attachment record", "error", err)
	}
}

// isOwned reports that the owner uses the volume, or is expected to reconnect.
func (r *Registry) isOwned() bool {
	current := r.record.Owner
	if current == nil || current.HasDetached {
		return false
	}
	session := r.findOwnerSession()
	switch {
	case session != nil && !current.UsesNBD: // Its queues are served until the session is closed.
		return true
	case current.PID != 0 && !current.IsRunning():
		return false
	}
	return session != nil || current.IsHypervisor || time.Now().Before(r.reconnectDeadline)
}

func (r *Registry) isOwner(client Client, usesNBD bool) bool {
	current := r.record.Owner
	return current != nil && client.PID != 0 && current.Process == client.Process && current.UsesNBD == usesNBD
}

func (r *Registry) findOwnerSession() *session {
	if r.record.Owner == nil {
		return nil
	}
	return r.findGrantedSession()
}

func (r *Registry) findGrantedSession() *session {
	for s := range r.sessions {
		if s.isGranted.Load() {
			return s
		}
	}
	return nil
}

// checkClient applies the rules that both protocols share.
func (r *Registry) checkClient(client Client) error {
	if r.ctx.Err() != nil {
		return errClosed
	}
	if client.IsHypervisor && r.options.IsNameReused && !client.UsesQualifiedName {
		return fmt.Errorf("a deleted volume was also called %s, so a VM must attach this one as %s", r.options.Name, r.GetQualifiedName())
	}
	return nil
}
