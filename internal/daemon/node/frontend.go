package node

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"twindisk/internal/base/eventloop"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/export"
	"twindisk/internal/daemon/config"
	"twindisk/internal/daemon/hooks"
	"twindisk/internal/daemon/metrics"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/internal/serve/attachment"
	"twindisk/internal/serve/congestion"
	"twindisk/internal/serve/fdstore"
	"twindisk/internal/serve/forward"
	"twindisk/internal/serve/nbd"
	"twindisk/internal/serve/snapshot"
	"twindisk/internal/serve/vmstate"
)

// detachGrace lets a client that has just disconnected finish its requests before its volume counts as attached.
const detachGrace = 500 * time.Millisecond

// listenRetryInterval separates the attempts to create a volume's sockets.
const listenRetryInterval = time.Second

// frontend serves the volumes to guests, and tells the hooks about changes of role.
type frontend struct {
	config   *config.Node
	polling  *pollingSelector
	logger   *slog.Logger
	volatile store.VolatileStore
	tokens   tokens
	vmState  *vmstate.Server
	nbd      *nbd.Server
	hooks    *hooks.Runner
	recorder metrics.Recorder
	domain   congestion.Domain

	// connections keeps the connections of hypervisors while their volumes have no server.
	connections *fdstore.Store

	snapshots *snapshot.Manager

	// mutex guards the fields below. It is not held while a server closes, since that waits for clients to detach.
	mutex       sync.Mutex
	exports     export.Set
	servers     map[string]*volumeServer
	isSuspended bool
	// cancelGuestWatch is nil before the first promotion.
	cancelGuestWatch context.CancelFunc
}

func openFrontend(settings *config.Node, polling *pollingSelector, volatile store.VolatileStore, logger *slog.Logger) (f *frontend, err error) {
	f = &frontend{config: settings, polling: polling, logger: logger, volatile: volatile, hooks: hooks.NewRunner(settings, logger), servers: map[string]*volumeServer{}}
	f.hooks.GetRetryOffState = f.getRetryOffState
	f.snapshots = snapshot.NewManager(settings.GetSnapshotDirectory(), logger)
	f.connections = fdstore.Open(filepath.Join(settings.RunDirectory, "fdstore.sock"), logger)
	if f.nbd, err = nbd.Listen(settings.NBDSocketPath(), f, logger); err != nil {
		return nil, err
	}
	if err := shareNBDSockets(settings); err != nil {
		logger.Warn("cannot give the NBD sockets the group of the vhost-user directory", "error", err)
	}
	return f, nil
}

// ApplyExports implements export.Frontend.
func (f *frontend) ApplyExports(set export.Set) {
	f.polling.setSecondary(set.IsSecondary)
	previous, obsolete := f.replaceExports(set)
	if set.IsSecondary && !previous.IsSecondary {
		f.logger.Info("this node is the secondary")
		f.hooks.NotifyDemoted(set.Term)
	}
	if !set.HasSamePromotion(previous) || set.IsSecondary {
		f.tokens.demote(set.IsSecondary)
	}
	var closing sync.WaitGroup
	for _, server := range obsolete {
		closing.Go(server.close)
	}
	closing.Wait()
	if set.IsSecondary {
		for _, name := range f.connections.ListNames() {
			if !strings.HasPrefix(name, vmstate.StorePrefix) { // QEMU never reconnects to that socket.
				f.connections.Disconnect(name)
			}
		}
	}
	f.openServers()
	if set.PromotionTerm != 0 && !set.HasSamePromotion(previous) {
		f.logger.Info("this node serves as the primary", "promotion_term", set.PromotionTerm)
		f.stopStaleGuests()
		f.StartGuests()
	}
}

// replaceExports returns the previous set, and the servers that the caller must close.
func (f *frontend) replaceExports(set export.Set) (previous export.Set, obsolete []*volumeServer) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	previous, f.exports = f.exports, set
	if !set.HasSamePromotion(previous) {
		f.stopWatchingGuestsLocked()
	}
	for name, server := range f.servers {
		if !set.HasSamePromotion(previous) || !slices.ContainsFunc(set.Volumes, func(volume export.Volume) bool { return volume.Device == server.volume.Device }) {
			obsolete = append(obsolete, server)
			delete(f.servers, name)
		}
	}
	return previous, obsolete
}

func (f *frontend) openServers() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var added []*volumeServer
	for _, volume := range f.exports.Volumes {
		if server := f.servers[volume.Name]; server != nil {
			server.router.SetSize(volume.Size)
			if server.volume.Size != volume.Size && server.vhost != nil {
				server.vhost.NotifyResize()
			}
			if server.volume.Limits != volume.Limits {
				server.setLimits(volume.Limits)
			}
			server.volume = volume
		} else if !f.isSuspended {
			f.servers[volume.Name] = f.newServer(volume)
			added = append(added, f.servers[volume.Name])
		}
	}
	f.exportServersLocked()
	for _, server := range added {
		logger := f.logger.With("volume", server.volume.Name)
		f.nbd.RestoreConnections(f.connections, formatNBDStorePrefix(server))
		if err := f.createSocketsLocked(server, logger); err != nil {
			logger.Error("cannot create the sockets of a volume, and will retry", "error", err)
		}
	}
}

func (f *frontend) exportServersLocked() {
	if f.exports.PromotionTerm == 0 {
		return
	}
	var exports []forward.Export
	for _, server := range f.servers {
		exports = append(exports, forward.Export{ID: server.volume.ID, Device: server.backend, Store: server.volume.Store})
	}
	f.tokens.setExports(exports)
}

func (f *frontend) newServer(volume export.Volume) *volumeServer {
	logger := f.logger.With("volume", volume.Name)
	server := &volumeServer{volume: volume, id: volume.ID, loop: volume.Executor.(*eventloop.Loop), recorder: &f.recorder, tokens: &f.tokens}
	server.removeSnapshots = func() { f.snapshots.RemoveVolume(volume.Name) }
	server.registry = attachment.Open(attachment.Options{
		PairID: f.exports.PairID, Term: f.exports.PromotionTerm, VolumeID: volume.ID, Name: volume.Name, IsNameReused: volume.IsNameReused,
		Volatile: f.volatile, VolatileDirectory: f.config.VolatileDirectory(), Logger: logger,
	})
	server.backend = congestion.NewDevice(f.snapshots.AddVolume(volume.Name, volume.Executor, volume.Device), server.loop, &f.domain)
	server.router = f.tokens.addVolume(volume)
	server.wrapDevice(server.router)
	return server
}

// createSocketsLocked repeats a failed attempt in the background, for as long as server is exported.
func (f *frontend) createSocketsLocked(server *volumeServer, logger *slog.Logger) error {
	name := server.volume.Name
	err := server.createSockets(f, logger)
	if err != nil {
		time.AfterFunc(listenRetryInterval, func() {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			if f.servers[name] == server && !f.isSuspended && f.createSocketsLocked(server, logger) == nil {
				logger.Info("created the sockets of the volume")
			}
		})
	}
	return err
}

// findServer returns the server of the volume with name, if a client may attach to it now.
// Only the importer may attach to a volume whose import is unfinished, and to no other.
func (f *frontend) findServer(name string, isImporter bool) (*volumeServer, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case f.exports.IsSecondary:
		return nil, fmt.Errorf("node %s is the secondary", f.config.Node)
	case f.exports.PromotionTerm == 0 || f.isSuspended:
		return nil, fmt.Errorf("node %s is not serving", f.config.Node)
	case f.servers[name] == nil:
		return nil, nbd.UnknownExportError(fmt.Sprintf("volume %.60q does not exist", name))
	case !isImporter && f.isImportingLocked(name):
		return nil, fmt.Errorf("the import of volume %s is unfinished", name)
	case isImporter && !f.isImportingLocked(name):
		return nil, fmt.Errorf("volume %s has no unfinished import", name)
	}
	return f.servers[name], nil
}

func (f *frontend) isImportingLocked(name string) bool {
	return f.servers[name].volume.IsImporting
}

// RemoveExport implements export.Frontend.
func (f *frontend) RemoveExport(name string) error {
	f.mutex.Lock()
	server := f.servers[name]
	f.mutex.Unlock()
	if server == nil {
		registry := f.loadRegistry(name)
		defer registry.Close()
		return registry.CloseForDeletion()
	}
	for deadline := time.Now().Add(detachGrace); server.registry.IsAttached() && time.Now().Before(deadline); {
		time.Sleep(detachGrace / 50)
	}
	if err := server.registry.CloseForDeletion(); err != nil {
		return err
	}
	f.mutex.Lock()
	delete(f.servers, name)
	f.mutex.Unlock()
	server.close()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.exportServersLocked()
	return nil
}

// loadRegistry returns the attachments of a volume without a server, such as an offline one, whose VM outlasts a daemon restart.
func (f *frontend) loadRegistry(name string) *attachment.Registry {
	return attachment.Load(attachment.Options{Name: name, Volatile: f.volatile, Logger: f.logger.With("volume", name)})
}

// StopGuests implements pair.Frontend.
func (f *frontend) StopGuests() error {
	f.mutex.Lock()
	term := f.exports.Term
	f.stopWatchingGuestsLocked()
	for _, server := range f.servers {
		server.registry.SetExpectsRestart(len(f.config.OnDemote) > 0)
	}
	f.mutex.Unlock()
	return f.hooks.StopGuests(term)
}

// StartGuests implements pair.Frontend.
func (f *frontend) StartGuests() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.exports.PromotionTerm == 0 {
		return
	}
	f.hooks.NotifyPromoted(f.exports.Term, f.getPromotionOffStateLocked())
	f.watchStoppingGuestsLocked()
}

// ReportDivergences implements pair.Frontend.
func (f *frontend) ReportDivergences(reports []divergence.Report) {
	f.hooks.NotifyDivergences(reports...)
	const maxLogLines = 100
	for _, report := range reports[:min(len(reports), maxLogLines)] {
		f.logger.Error("divergence", "volume", report.Volume, "offset", report.Offset, "length", report.Length,
			"cause", report.Cause, "damaged_node", report.DamagedNode, "repaired", report.Repaired)
	}
	if len(reports) > maxLogLines {
		f.logger.Error("more divergences: see `twindisk verify report`", "count", len(reports)-maxLogLines)
	}
}

// fillStatus adds what only the front ends know to status.
func (f *frontend) fillStatus(status *admin.Status) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	status.ListenAddress, status.PeerAddress = f.config.ListenAddress, f.config.PeerAddress
	f.fillSnapshotStatus(status)
	f.fillGuestStatusLocked(status)
	for index := range status.Volumes {
		volume := &status.Volumes[index]
		volume.QualifiedName = attachment.FormatQualifiedName(volume.Name, volume.ID)
		if volume.VhostSocket = f.config.VhostSocketPath(volume.Name); volume.IsNameReused {
			volume.VhostSocket = f.config.VhostSocketPath(volume.QualifiedName)
		}
		if server := f.servers[volume.Name]; server != nil {
			volume.Attached = server.registry.IsAttached()
			if server.vhost == nil {
				status.AddVMProblem(fmt.Sprintf("the socket %s could not be created: see the log", volume.VhostSocket))
			} else if server.vhost.HasDeadDisk() {
				status.AddVMProblem(fmt.Sprintf("the VM of volume %s has lost its disk, because its QEMU has reconnected without a handshake: stop that process, and start the VM again", volume.Name))
			}
		} else if f.exports.PromotionTerm != 0 && volume.ReadySize > 0 {
			registry := f.loadRegistry(volume.Name)
			volume.Attached = registry.IsAttached()
			registry.Close()
		}
	}
}

// suspend precedes a shutdown. VMs keep their unfinished requests for the next process.
func (f *frontend) suspend() {
	f.vmState.Close() // The next process answers its calls.
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, server := range f.servers {
		server.closeNBDSocket()
	}
	f.nbd.Suspend()
	f.isSuspended = true
	for _, server := range f.servers {
		if server.vhost != nil {
			server.vhost.Suspend()
		}
	}
}

func (f *frontend) close() error {
	if f.vmState != nil {
		f.vmState.Close()
	}
	f.nbd.Close()
	f.hooks.Close()
	f.connections.Close()
	return nil
}
