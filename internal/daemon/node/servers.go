package node

import (
	"context"
	"encoding/json"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/task"
	"twindisk/internal/control/export"
	"twindisk/internal/serve/attachment"
	"twindisk/internal/serve/congestion"
	"twindisk/internal/serve/forward"
	"twindisk/internal/serve/vmstate"
)

// This file keeps a server for each volume that the primary exports, whichever node that is. A server outlives a role
// change, unless that fences the node's clients. Only the primary's servers have a backend.

const (
	// detachGrace lets a client that has just disconnected finish its requests before its volume counts as attached.
	detachGrace = 500 * time.Millisecond
	// listenRetryInterval separates the attempts to create a volume's sockets.
	listenRetryInterval = time.Second
)

// ApplyExports implements export.Frontend.
func (f *frontend) ApplyExports(set export.Set) {
	f.polling.setSecondary(set.IsSecondary)
	f.applyMutex.Lock()
	defer f.applyMutex.Unlock()
	f.mutex.Lock()
	previous, fencesClients := f.exports, f.vms.getRole().isSwitching || f.vms.doVMsFollowRole()
	isNewRole := !set.HasSamePromotion(previous) || set.IsSecondary != previous.IsSecondary
	isSuspended := f.isSuspended
	f.exports = set
	f.mutex.Unlock()
	if isNewRole {
		f.vms.history.SetTerm(set.PromotionTerm, !fencesClients)
	}
	if set.IsSecondary && !previous.IsSecondary {
		f.logger.Info("this node is the secondary")
	}
	if isNewRole && set.PromotionTerm == 0 {
		f.vms.setRole(set)
	}
	if isNewRole {
		f.tokens.changeRole(set, fencesClients)
	}
	if set.IsStopping && isSuspended || isNewRole && fencesClients {
		f.closeServers(func(*volumeServer) bool { return true })
	}
	if isNewRole && set.IsSecondary && fencesClients {
		f.disconnectStoredClients()
	}
	if isNewRole {
		for _, server := range f.servers {
			f.removeBackend(server)
		}
	}
	if set.PromotionTerm == 0 {
		f.serveAnnouncedLocked()
		return
	}
	f.serveAsPrimary(set.Volumes)
	if isNewRole {
		f.logger.Info("this node serves as the primary", "promotion_term", set.PromotionTerm)
		f.vms.setRole(set)
	}
}

func (f *frontend) disconnectStoredClients() {
	for _, name := range f.connections.ListNames() {
		if !strings.HasPrefix(name, vmstate.StorePrefix) { // QEMU never reconnects to that socket.
			f.connections.Disconnect(name)
		}
	}
}

// serveAsPrimary needs applyMutex.
func (f *frontend) serveAsPrimary(volumes []export.Volume) {
	descriptions := make([]export.Description, len(volumes))
	for index, volume := range volumes {
		descriptions[index] = volume.Description
	}
	added := f.updateServers(descriptions)
	var exports []forward.Export
	for _, volume := range volumes {
		server := f.servers[volume.Name]
		if server == nil { // The node is stopping.
			continue
		}
		if server.replica != volume.Device {
			f.removeBackend(server)
			snapshots := f.snapshots.AddVolume(volume.Name, volume.Executor, volume.Device, volume.Bitmaps)
			server.replica, server.backend = volume.Device, congestion.NewDevice(snapshots, server.loop, &f.domain)
		}
		exports = append(exports, forward.Export{ID: volume.ID, Device: server.backend, Store: volume.Store})
	}
	if err := f.tokens.setExports(exports, descriptions); err != nil {
		f.logger.Error("cannot describe the volumes to the peer", "error", err)
	}
	f.announcement.Store(nil)
	f.admitClients(added)
}

// removeBackend deletes the volume's snapshots. A hung disk may delay the end of their requests for any time.
func (f *frontend) removeBackend(server *volumeServer) {
	if server.replica != nil {
		server.replica, server.backend = nil, nil
		server.snapshotRemovals.Go(f.snapshots.RemoveVolume(server.name))
	}
}

// handleAnnouncement implements forward.Options.OnAnnouncement.
func (f *frontend) handleAnnouncement(announcement []byte) {
	var descriptions []export.Description
	if err := json.Unmarshal(announcement, &descriptions); err != nil {
		f.logger.Error("cannot parse the primary's list of volumes", "error", err)
		return
	}
	f.announcement.Store(&descriptions)
	go f.serveAnnounced()
}

// serveAnnounced must also follow the end of doVMsFollowRole.
func (f *frontend) serveAnnounced() {
	f.applyMutex.Lock()
	defer f.applyMutex.Unlock()
	f.serveAnnouncedLocked()
}

func (f *frontend) serveAnnouncedLocked() {
	if announced := f.announcement.Load(); announced != nil && f.exports.PromotionTerm == 0 && !f.vms.doVMsFollowRole() {
		isListed := collectVolumeIDs(*announced)
		for _, server := range f.servers {
			if !isListed[server.id] {
				f.tokens.call(func(*task.Task) { f.tokens.registry.RemoveURIs(server.id) })
			}
		}
		f.admitClients(f.updateServers(*announced))
	}
}

// updateServers closes the servers of other volumes, and returns the new ones, which have no sockets yet.
func (f *frontend) updateServers(descriptions []export.Description) (added []*volumeServer) {
	isListed := collectVolumeIDs(descriptions)
	f.closeServers(func(server *volumeServer) bool { return !isListed[server.id] })
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, description := range descriptions {
		if server := f.servers[description.Name]; server != nil {
			server.setDescription(description)
		} else if !f.isSuspended {
			f.servers[description.Name] = f.newServer(description)
			added = append(added, f.servers[description.Name])
		}
	}
	return added
}

func collectVolumeIDs(descriptions []export.Description) map[uint64]bool {
	ids := make(map[uint64]bool, len(descriptions))
	for _, description := range descriptions {
		ids[description.ID] = true
	}
	return ids
}

// closeServers needs applyMutex.
func (f *frontend) closeServers(isSelected func(*volumeServer) bool) {
	var closing sync.WaitGroup
	f.mutex.Lock()
	for name, server := range f.servers {
		if isSelected(server) {
			delete(f.servers, name)
			f.removeBackend(server)
			closing.Go(server.close)
		}
	}
	f.mutex.Unlock()
	closing.Wait()
}

func (f *frontend) admitClients(servers []*volumeServer) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isSuspended {
		return
	}
	for _, server := range servers {
		logger := f.logger.With("volume", server.name)
		f.nbd.RestoreConnections(f.connections, formatNBDStorePrefix(server))
		if err := f.createSocketsLocked(server, logger); err != nil {
			logger.Error("cannot create the sockets of a volume, and will retry", "error", err)
		}
	}
}

func (f *frontend) newServer(volume export.Description) *volumeServer {
	server := &volumeServer{volume: volume, recorder: &f.recorder, tokens: &f.tokens, vms: f.vms, vmState: f.vmState}
	server.volumeName = volumeName{
		id: volume.ID, name: volume.Name, isNameReused: volume.IsNameReused,
		qualifiedName: attachment.FormatQualifiedName(volume.Name, volume.ID),
	}
	server.ctx, server.cancel = context.WithCancel(context.Background())
	routed := f.tokens.addVolume(volume)
	server.router, server.loop = routed.router, routed.loop.Executor.(*eventloop.Loop)
	server.wrapDevice(server.router)
	return server
}

// createSocketsLocked repeats a failed attempt in the background, for as long as server is exported.
func (f *frontend) createSocketsLocked(server *volumeServer, logger *slog.Logger) error {
	err := server.createSockets(f, logger)
	server.socketErr = err
	if err != nil {
		time.AfterFunc(listenRetryInterval, func() {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			if f.servers[server.name] == server && !f.isSuspended && f.createSocketsLocked(server, logger) == nil {
				logger.Info("created the sockets of the volume")
			}
		})
	}
	return err
}

// RemoveExport implements export.Frontend.
func (f *frontend) RemoveExport(name string) error {
	f.applyMutex.Lock()
	defer f.applyMutex.Unlock()
	server := f.servers[name]
	for deadline := time.Now().Add(detachGrace); ; time.Sleep(detachGrace / 50) {
		err := f.tokens.run(context.Background(), func(*task.Task) error {
			err := f.tokens.checkUnused(f.tokens.pair.GetVolumeID(name), name, server)
			if err == nil && server != nil {
				server.cancel()
				f.tokens.endpoint.Unexport(server.id) // No client of the peer may get a token from now on.
				f.tokens.registry.RemoveURIs(server.id)
			}
			return err
		})
		if err == nil {
			break
		}
		if time.Now().After(deadline) {
			return err
		}
	}
	f.mutex.Lock()
	f.exports.Volumes = slices.DeleteFunc(slices.Clone(f.exports.Volumes), func(v export.Volume) bool { return v.Name == name })
	f.mutex.Unlock()
	if f.exports.PromotionTerm != 0 {
		f.serveAsPrimary(f.exports.Volumes)
	}
	return nil
}
