package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/export"
	"twindisk/internal/daemon/config"
	"twindisk/internal/daemon/metrics"
	"twindisk/internal/serve/access"
	"twindisk/internal/serve/attachment"
	"twindisk/internal/serve/drain"
	"twindisk/internal/serve/forward"
	"twindisk/internal/serve/holder"
	"twindisk/internal/serve/nbd"
	"twindisk/internal/serve/throttle"
	"twindisk/internal/serve/token"
	"twindisk/internal/serve/vhostuser"
	"twindisk/internal/serve/vmstate"
)

// volumeName holds the parts of an export.Description that never change.
type volumeName struct {
	id                  uint64
	name, qualifiedName string
	isNameReused        bool
}

// grantCount counts the connections of a volume. Only the control loop may use it.
type grantCount struct {
	// ctx ends when the server begins to close, and no grant is added from then on.
	ctx     context.Context
	cancel  context.CancelFunc
	count   int
	changed task.Condition
}

func (c *grantCount) addGrant() (isAdded bool) {
	if c.ctx.Err() != nil {
		return false
	}
	c.count++
	return true
}

func (c *grantCount) removeGrant() {
	c.count--
	c.changed.Notify()
}

// volumeServer serves one volume over both protocols.
type volumeServer struct {
	// volume is guarded by the mutex of the frontend.
	volume export.Description
	// socketErr is the result of the latest createSockets, and has the same guard.
	socketErr error
	loop      *eventloop.Loop
	volumeName
	// backend leads from the volume's token.Gate to replica. Both are nil unless this node is the primary.
	// The frontend's applyMutex guards them.
	backend, replica block.Device
	router           *forward.Router
	tokens           *tokens
	vms              *vmManager
	vmState          *vmstate.Server
	// restoreSaveID stands in for the save ID of the next client that asks for a token. Only the control loop may use it.
	restoreSaveID token.SaveID
	// device is what the front ends use. It counts their requests, and passes them through throttle.
	device   *metrics.Meter
	throttle *throttle.Device
	recorder *metrics.Recorder
	grantCount
	barrier drain.Barrier
	// snapshotRemovals waits for the requests and the clients of former backends' snapshots.
	snapshotRemovals sync.WaitGroup
	// vhost is nil while its sockets cannot be created. It is guarded like volume.
	vhost *vhostuser.Server
	// nbdListener is the volume's own NBD socket. It is nil while vhost is, or if its path is too long.
	nbdListener *nbd.Listener
}

// wrapDevice puts the volume's limits and statistics in front of backend.
func (s *volumeServer) wrapDevice(backend block.Device) {
	s.throttle = throttle.NewDevice(backend, s.loop)
	s.setLimits(s.volume.Limits)
	s.device = s.recorder.AddMeter(s.volume.Name, s.loop, s.throttle)
}

func (s *volumeServer) setDescription(volume export.Description) {
	s.router.SetSize(volume.Size)
	if s.volume.Size != volume.Size && s.vhost != nil {
		s.vhost.NotifyResize()
	}
	if s.volume.Limits != volume.Limits {
		s.setLimits(volume.Limits)
	}
	s.volume = volume
}

func (s *volumeServer) setLimits(limits admin.Limits) {
	s.loop.Post(func() { s.throttle.SetLimits(limits) })
}

// createSockets creates the volume's NBD socket and its vhost-user sockets, or none of them.
func (s *volumeServer) createSockets(f *frontend, logger *slog.Logger) (err error) {
	name, qualifiedName := s.name, s.qualifiedName
	path := f.config.VhostSocketPath(name)
	options := vhostuser.Options{
		Path: path, QualifiedPath: f.config.VhostSocketPath(qualifiedName), Loop: s.loop, Device: s.device,
		Barrier: &s.barrier, Serial: s.volume.Serial, Name: qualifiedName, Store: f.connections, Logger: logger,
		CheckUser: func(userID, pid int) error {
			// Each vhost-user client needs the token.
			_, err := f.checkAccess(access.Client{UserID: userID, PID: pid, IsVM: true}, exportTarget{server: s})
			return err
		},
		AcquireGrant: s.acquireVhostGrant,
		CheckReady: func(client attachment.Client) error {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			return cmp.Or(s.checkImportLocked(false), s.checkClient(client))
		},
	}
	if config.CheckSocketPath(options.QualifiedPath) != nil { // A volume of format 1 may have room only for its plain name.
		options.QualifiedPath = ""
	} else if s.nbdListener, err = f.nbd.ListenExport(f.config.NBDVolumeSocketPath(qualifiedName), qualifiedName); err != nil {
		return err
	}
	if s.vhost, err = vhostuser.Listen(options); err != nil {
		s.closeNBDSocket()
		s.nbdListener = nil
	}
	return err
}

func (s *volumeServer) closeNBDSocket() {
	if s.nbdListener != nil {
		s.nbdListener.Close()
	}
}

// checkImportLocked admits only the importer to a volume whose import is unfinished, and that to no other.
func (s *volumeServer) checkImportLocked(isImporter bool) error {
	switch {
	case !isImporter && s.volume.IsImporting:
		return newUnfinishedImportError(s.name)
	case isImporter && !s.volume.IsImporting:
		return fmt.Errorf("volume %s has no unfinished import", s.name)
	}
	return nil
}

func newUnfinishedImportError(volumeName string) error {
	return fmt.Errorf("the import or restore of volume %s is unfinished", volumeName)
}

func (s *volumeServer) openNBD(client attachment.Client, target holder.Target, isQuery bool) (nbd.Export, error) {
	opened := nbd.Export{Loop: s.loop, Device: s.device, Barrier: &s.barrier, Size: s.device.Size()}
	if client.IsVM() && client.PID == 0 {
		return opened, errors.New("the client is outside the daemon's PID namespace, so it could not be fenced")
	}
	if err := s.checkClient(client); err != nil {
		return opened, err
	}
	identity := identifyNBDClient(client)
	if isQuery {
		target.VolumeID, target.Name = s.id, s.name
		owner, isOwned := s.tokens.findOwner(s.id, s.name)
		isWritable := (!isOwned || owner.Process == identity.Process) && !client.NeedsURI
		opened.IsWritable = func() bool { return isWritable }
		return opened, s.tokens.run(s.ctx, func(*task.Task) error { return s.tokens.registry.CheckAdmission(identity, target) })
	}
	opened.OmitsReadOnlyFlag = client.NeedsURI
	pending := s.requestGrant(client, identity, target)
	opened.ClientDevice, opened.IsWritable, opened.Context, opened.Release = pending, pending.isWritable, pending.ctx, pending.close
	var timeout <-chan time.Time
	if !client.IsVM() { // A VM must not run without its token.
		timeout = time.After(toolHandshakeDelay)
	}
	select {
	case <-pending.done:
		if pending.err == nil {
			opened.ClientDevice = pending.grant.Load().device
		}
		return opened, pending.err
	case <-timeout:
		return opened, nil
	}
}

// close ends every connection, and waits for their requests.
func (s *volumeServer) close() {
	s.closeNBDSocket()
	s.cancel()
	if s.vhost != nil {
		s.vhost.Suspend() // The guest must not see the errors of the aborted requests.
	}
	s.router.Abort()
	if s.vhost != nil {
		s.vhost.Close()
	}
	s.tokens.call(func(t *task.Task) { t.WaitUntil(&s.changed, func() bool { return s.count == 0 }) })
	s.snapshotRemovals.Wait()
	s.recorder.RemoveMeter(s.device)
	s.tokens.removeVolume(s.id)
}
