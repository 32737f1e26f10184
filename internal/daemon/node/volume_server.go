package node

import (
	"fmt"
	"log/slog"
	"sync"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/export"
	"twindisk/internal/daemon/config"
	"twindisk/internal/daemon/metrics"
	"twindisk/internal/serve/attachment"
	"twindisk/internal/serve/drain"
	"twindisk/internal/serve/fdstore"
	"twindisk/internal/serve/nbd"
	"twindisk/internal/serve/throttle"
	"twindisk/internal/serve/vhostuser"
)

// volumeServer serves one volume over both protocols.
type volumeServer struct {
	// volume is guarded by the mutex of the frontend.
	volume export.Volume
	loop   *eventloop.Loop
	// device is what the front ends use. It counts their requests, and passes them through throttle.
	device   *metrics.Meter
	throttle *throttle.Device
	recorder *metrics.Recorder
	registry *attachment.Registry
	barrier  drain.Barrier
	// removeSnapshots deletes the volume's snapshots, and waits for their clients.
	removeSnapshots func()
	// vhost is nil while its sockets cannot be created. It is guarded like volume.
	vhost *vhostuser.Server
}

// wrapDevice puts the volume's limits and statistics in front of backend.
func (s *volumeServer) wrapDevice(backend block.Device) {
	s.throttle = throttle.NewDevice(backend, s.loop)
	s.setLimits(s.volume.Limits)
	s.device = s.recorder.AddMeter(s.volume.Name, s.loop, s.throttle)
	s.device.SetWriteCount(s.registry.GetWriteCount())
	s.device.SetWriteGate(s.registry.GetWatchedWriteCount(), s.registry.RecordFirstWrite)
}

func (s *volumeServer) setLimits(limits admin.Limits) {
	s.loop.Post(func() { s.throttle.SetLimits(limits) })
}

// listenVhost creates the vhost-user sockets. An error of checkReady refuses a VM.
func (s *volumeServer) listenVhost(settings *config.Node, connections *fdstore.Store, logger *slog.Logger, checkReady func() error) (err error) {
	path := settings.VhostSocketPath(s.volume.Name)
	s.registry.ImportFormat1Record(path + ".attachment")
	options := vhostuser.Options{
		Path: path, QualifiedPath: settings.VhostSocketPath(s.registry.GetQualifiedName()), Loop: s.loop, Device: s.device, Barrier: &s.barrier,
		Serial: s.volume.Serial, Registry: s.registry, CheckReady: checkReady, Store: connections, Logger: logger,
	}
	if config.CheckSocketPath(options.QualifiedPath) != nil { // A volume of format 1 may have room only for its plain name.
		options.QualifiedPath = ""
	}
	s.vhost, err = vhostuser.Listen(options)
	return err
}

func (s *volumeServer) openNBD(client attachment.Client, isQuery bool) (nbd.Export, error) {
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
	if client.IsForwarded && session.IsGranted() {
		s.registry.WaitForHistory()
	}
	opened.IsWritable, opened.Context, opened.Release = session.IsGranted, session.GetContext(), session.Close
	opened.OmitsReadOnlyFlag = session.LacksToken
	return opened, nil
}

// close ends every connection, and waits for their requests.
func (s *volumeServer) close() {
	s.registry.CancelSessions()
	var removal sync.WaitGroup
	removal.Go(s.removeSnapshots)
	defer removal.Wait()
	if s.vhost != nil {
		s.vhost.Close()
	}
	s.registry.Close()
	s.recorder.RemoveMeter(s.device)
}
