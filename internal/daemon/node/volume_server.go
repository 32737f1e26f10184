package node

import (
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/export"
	"twindisk/internal/daemon/config"
	"twindisk/internal/daemon/metrics"
	"twindisk/internal/serve/access"
	"twindisk/internal/serve/attachment"
	"twindisk/internal/serve/drain"
	"twindisk/internal/serve/forward"
	"twindisk/internal/serve/nbd"
	"twindisk/internal/serve/throttle"
	"twindisk/internal/serve/vhostuser"
	"twindisk/internal/serve/vmstate"
)

// volumeServer serves one volume over both protocols.
type volumeServer struct {
	// volume is guarded by the mutex of the frontend.
	volume export.Description
	loop   *eventloop.Loop
	// id and name are those of volume, for any goroutine.
	id   uint64
	name string
	// backend leads from the volume's token.Gate to replica. Both are nil unless this node is the primary.
	// The frontend's applyMutex guards them.
	backend, replica block.Device
	router           *forward.Router
	tokens           *tokens
	vms              *vmManager
	vmState          *vmstate.Server
	// allowsRestore means that the next client that asks for a token needs no save ID.
	allowsRestore atomic.Bool
	// device is what the front ends use. It counts their requests, and passes them through throttle.
	device   *metrics.Meter
	throttle *throttle.Device
	recorder *metrics.Recorder
	registry *attachment.Registry
	barrier  drain.Barrier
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
	s.device.SetWriteCount(s.registry.GetWriteCount())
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

// isAttached includes the other node's clients, if this one is the primary.
func (s *volumeServer) isAttached() bool {
	return s.registry.IsAttached() || s.tokens.isUsedByPeer(s.id)
}

func (s *volumeServer) setLimits(limits admin.Limits) {
	s.loop.Post(func() { s.throttle.SetLimits(limits) })
}

// createSockets creates the volume's NBD socket and its vhost-user sockets, or none of them.
func (s *volumeServer) createSockets(f *frontend, logger *slog.Logger) (err error) {
	name, qualifiedName := s.volume.Name, s.registry.GetQualifiedName()
	path := f.config.VhostSocketPath(name)
	s.registry.ImportFormat1Record(path + ".attachment")
	options := vhostuser.Options{
		Path: path, QualifiedPath: f.config.VhostSocketPath(qualifiedName), Loop: s.loop, Device: s.device,
		Barrier: &s.barrier, Serial: s.volume.Serial, Registry: s.registry, Store: f.connections, Logger: logger,
		CheckUser: func(userID, pid int) error {
			return f.checkAccess(access.Client{UserID: userID, PID: pid, IsVM: true}, name)
		},
		AcquireGrant: s.acquireVhostGrant, ReleaseGrant: s.releaseVhostGrant,
		CheckReady: func() error {
			_, err := f.findServer(name, false)
			return err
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

// openNBD takes the token in the export's name, or a zero one.
func (s *volumeServer) openNBD(client attachment.Client, uri block.Token, isQuery bool) (nbd.Export, error) {
	opened := nbd.Export{Loop: s.loop, Device: s.device, Barrier: &s.barrier, Size: s.device.Size()}
	if isQuery {
		isWritable, err := s.registry.QueryNBD(client)
		opened.IsWritable = func() bool { return isWritable }
		return opened, err
	}
	session, err := s.registry.ConnectNBD(client)
	if err != nil {
		return nbd.Export{}, fmt.Errorf("volume %s: %w", s.registry.GetQualifiedName(), err)
	}
	opened.IsWritable, opened.Context, opened.Release = session.IsGranted, session.GetContext(), session.Close
	opened.OmitsReadOnlyFlag = client.NeedsURI
	if !session.IsGranted() && uri.IsZero() {
		return opened, nil
	}
	granted, err := s.acquireGrant(opened.Context, identifyNBDClient(client), uri)
	if err != nil {
		session.Close(true)
		return nbd.Export{}, fmt.Errorf("volume %s: %w", s.registry.GetQualifiedName(), err)
	}
	opened.ClientDevice = granted.GetDevice()
	opened.IsWritable = func() bool { return session.IsGranted() && granted.session.IsWritable() }
	opened.Release = func(hasDetached bool) {
		granted.Close(hasDetached)
		session.Close(hasDetached)
	}
	return opened, nil
}

// close ends every connection, and waits for their requests.
func (s *volumeServer) close() {
	s.closeNBDSocket()
	s.registry.CancelSessions()
	if s.vhost != nil {
		s.vhost.Suspend() // The guest must not see the errors of the aborted requests.
	}
	s.router.Abort()
	if s.vhost != nil {
		s.vhost.Close()
	}
	s.registry.Close()
	s.snapshotRemovals.Wait()
	s.recorder.RemoveMeter(s.device)
	s.tokens.removeVolume(s.id)
}
