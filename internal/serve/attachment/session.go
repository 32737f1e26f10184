package attachment

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

// session is one connection to a volume.
type session struct {
	registry *Registry
	client   Client
	// isGranted is true while the session belongs to the current generation.
	isGranted atomic.Bool
	// isEnding, if not nil, reports that the socket is closed, so that Close follows.
	isEnding func() bool
	closed   chan struct{}
}

func (r *Registry) addSession(client Client, isEnding func() bool) *session {
	s := &session{registry: r, client: client, isEnding: isEnding, closed: make(chan struct{})}
	r.sessions[s] = struct{}{}
	return s
}

// IsGranted reports that the client may write now. It does not block.
func (s *session) IsGranted() bool { return s.isGranted.Load() }

// GetContext returns a context that is cancelled when the connection must end.
func (s *session) GetContext() context.Context { return s.registry.ctx }

// Close follows the connection's last request. hasDetached means that the client has
// ended the connection, and does not reconnect by itself.
func (s *session) Close(hasDetached bool) {
	r := s.registry
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer close(s.closed)
	delete(r.sessions, s)
	if hasDetached && (s.isGranted.Load() || s.isEnding == nil) { // A vhost-user client without a grant has no disk yet, or reconnects.
		r.recordDetachment(s.client)
	}
	if !s.isGranted.Swap(false) {
		if hasDetached && s.isEnding == nil {
			r.recordDisplacedDisconnect(s.client.Process)
		}
		return
	}
	if hasDetached && r.record.removeConnection(s.client) {
		r.storeOrWarn()
	}
	for other := range r.sessions {
		if other.client.Process == s.client.Process && other.isGranted.Load() {
			return
		}
	}
	r.reconnectDeadline = time.Now().Add(reconnectTimeout)
	if hasDetached && r.record.Owner != nil {
		r.record.Owner.HasDetached = true
		if r.record.Owner.UsesNBD && r.isLatestVM(s.client) { // Only NBD detaches by a request.
			r.record.IsDiskRunning = false
		}
		if r.isLatestVM(s.client) {
			r.record.VM.HasUnplugged = !r.record.IsDiskRunning && !s.client.isExiting() && s.client.IsRunning()
		}
		r.storeOrWarn()
	}
}

// NBDSession is an NBD connection. It is read-only unless IsGranted.
type NBDSession struct{ *session }

// ConnectNBD admits an NBD client. The protocol carries no identity, so a client that reconnects is known by its process.
func (r *Registry) ConnectNBD(client Client) (NBDSession, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isWritable, err := r.checkNBDClient(client)
	if err != nil {
		return NBDSession{}, err
	}
	if isWritable {
		if err := r.grantNBD(client); err != nil {
			return NBDSession{}, err
		}
	}
	s := r.addSession(client, nil)
	s.isGranted.Store(isWritable)
	r.recordAttachment(client, !isWritable)
	r.removeDisplacedVM(client.VMName)
	return NBDSession{s}, nil
}

// QueryNBD returns the outcome that ConnectNBD would have, and changes nothing.
func (r *Registry) QueryNBD(client Client) (isWritable bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.checkNBDClient(client)
}

func (r *Registry) checkNBDClient(client Client) (isWritable bool, err error) {
	r.retryLoad()
	r.waitForTools(client)
	r.waitForEndingOwner()
	switch err := r.checkClient(client); {
	case err != nil:
		return false, err
	case r.mayReattach(client) && r.findGrantedSession() != nil:
		return false, fmt.Errorf("process %d: %w", client.PID, errToolIsConnected)
	case slices.Contains(r.record.Fenced, client.Process) && !r.mayReattach(client):
		return false, fmt.Errorf("process %d: %w", client.PID, ErrFenced)
	case client.IsVM() && client.PID == 0:
		return false, errors.New("the client is outside the daemon's PID namespace, so it could not be fenced after a failover")
	}
	return (r.isOwner(client, true) || !r.isOwned()) && !client.NeedsURI, nil
}

// waitForEndingOwner lets a client follow a VM that has just closed its socket. It releases the mutex while it waits.
func (r *Registry) waitForEndingOwner() {
	if s := r.findOwnerSession(); s != nil && s.isEnding != nil && s.isEnding() {
		r.waitForClose(s, drainTimeout)
	}
}

// waitForClose releases the mutex until s is closed, or for timeout.
func (r *Registry) waitForClose(s *session, timeout time.Duration) {
	r.mutex.Unlock()
	defer r.mutex.Lock()
	select {
	case <-s.closed:
	case <-time.After(timeout):
	}
}

func (r *Registry) grantNBD(client Client) error {
	switch {
	case r.isOwner(client, true):
		if current := r.record.Owner; current.HasDetached {
			current.HasDetached, current.AttachTime = false, time.Now().UnixNano()
		}
	case client.IsVM():
		detached, isReattaching := r.record.DetachedOwner, r.mayReattach(client)
		r.recordNewVM(client)
		r.nbdVM, r.nbdVMWriteCount = client.Process, r.writeCount.Load()
		r.beginNextGeneration(&owner{Process: client.Process, UsesNBD: true, IsHypervisor: client.IsHypervisor, AttachTime: time.Now().UnixNano()})
		if isReattaching {
			r.record.unfenceOwner(detached)
		}
	case r.record.Owner != nil:
		r.beginToolGeneration()
	}
	if !client.Reconnects && !client.IsVM() {
		return nil
	}
	wasWriter := slices.Contains(r.record.Writers, client.Process)
	r.record.addConnection(client)
	if client.IsVM() && r.isLatestVM(client) {
		r.record.StaysOff, r.record.IsDiskRunning, r.record.VM.HasUnplugged = !r.record.ExpectsRestart, true, false
	}
	if wasWriter {
		r.storeOrWarn()
		return nil
	}
	err := r.storeRecord()
	if err != nil {
		r.record.removeConnection(client)
		if r.record.Owner != nil {
			r.record.Owner.HasDetached = true
		}
	}
	return err
}

// VhostSession is a vhost-user connection. Its queues must not start unless IsGranted.
type VhostSession struct{ *session }

// ConnectVhost registers a vhost-user client. The owner's process is granted the volume at once,
// and any other needs AttachNew or Resume. isEnding reports that the client's socket is closed.
func (r *Registry) ConnectVhost(client Client, isEnding func() bool) (VhostSession, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.retryLoad()
	if err := r.checkClient(client); err != nil {
		return VhostSession{}, err
	}
	s := VhostSession{r.addSession(client, isEnding)}
	if r.isOwner(client, false) {
		s.resumeOwnership(r.record.Owner.LacksStamp)
	}
	return s, nil
}

func (s VhostSession) describeOwner(lacksStamp bool) *owner {
	return &owner{Process: s.client.Process, IsHypervisor: s.client.IsHypervisor, LacksStamp: lacksStamp}
}

func (s VhostSession) resumeOwnership(lacksStamp bool) {
	s.registry.record.Owner = s.describeOwner(lacksStamp)
	if s.registry.isLatestVM(s.client) {
		s.registry.record.VM.HasUnplugged = false
	}
	s.registry.storeOrWarn()
	s.registry.recordAttachment(s.client, false)
	s.isGranted.Store(true)
}

// AttachNew grants the volume to a VM that has just started, unless another VM has it.
func (s VhostSession) AttachNew() error {
	r := s.registry
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if s.isGranted.Load() {
		return nil
	}
	if r.isOwned() {
		return fmt.Errorf("volume %s is attached to the VM of process %d", r.options.Name, r.record.Owner.PID)
	}
	if slices.Contains(r.record.FencedVhost, s.client.Process) {
		return ErrFenced
	}
	r.recordNewVM(s.client)
	r.beginNextGeneration(s.describeOwner(true))
	r.recordAttachment(s.client, false)
	s.isGranted.Store(true)
	return nil
}

// Resume grants the volume to a VM that shows the stamp of the current generation.
func (s VhostSession) Resume(stamp Stamp) error {
	r := s.registry
	r.mutex.Lock()
	defer r.mutex.Unlock()
	counter, isValid := r.decodeStamp(stamp)
	switch current := r.record.Generation.Counter; {
	case !isValid || counter < current || counter > current && r.isOwned():
		if s.isGranted.Swap(false) { // AttachNew has taken it for a new VM.
			r.beginNextGeneration(nil)
		}
		return ErrFenced
	case counter > current: // The record has been lost.
		r.beginGeneration(Generation{Term: r.options.Term, Counter: counter}, nil)
	case r.record.Owner == nil: // Likewise, for a stamp of format 1.
		r.beginGeneration(r.record.Generation, nil)
	}
	if !r.isLatestVM(s.client) {
		r.recordNewVM(s.client)
	}
	if r.isLatestVM(s.client) {
		r.record.StaysOff = !r.record.ExpectsRestart // The guest has started its disk, so QEMU has not failed at start-up.
	}
	s.resumeOwnership(false)
	return nil
}

// IsStarting reports that the volume's VM has never started a queue.
func (s VhostSession) IsStarting() bool {
	s.registry.mutex.Lock()
	defer s.registry.mutex.Unlock()
	return s.registry.record.IsStarting
}

// GetStamp returns the stamp of a session that IsGranted.
func (s VhostSession) GetStamp() Stamp {
	s.registry.mutex.Lock()
	defer s.registry.mutex.Unlock()
	return s.registry.encodeStamp(s.registry.record.Generation)
}
