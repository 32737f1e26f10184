package node

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/export"
	"twindisk/internal/control/pair"
	"twindisk/internal/daemon/config"
	"twindisk/internal/daemon/metrics"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/internal/serve/attachment"
	"twindisk/internal/serve/congestion"
	"twindisk/internal/serve/fdstore"
	"twindisk/internal/serve/forward"
	"twindisk/internal/serve/nbd"
	"twindisk/internal/serve/snapshot"
	"twindisk/internal/serve/token"
	"twindisk/internal/serve/vhostuser"
	"twindisk/internal/serve/vmstate"
)

// frontend serves the volumes to guests, and tells the hooks about changes of role.
type frontend struct {
	config   *config.Node
	polling  *pollingSelector
	logger   *slog.Logger
	tokens   tokens
	vmState  *vmstate.Server
	nbd      *nbd.Server
	vms      *vmManager
	recorder metrics.Recorder
	domain   congestion.Domain

	// connections keeps the connections of hypervisors while their volumes have no server.
	connections *fdstore.Store

	snapshots *snapshot.Manager
	// snapshotLoop serves the clients of snapshots. It has a group of its own, so that it takes no time of the guests' workers.
	snapshotLoop  *eventloop.Loop
	snapshotGroup *eventloop.Group

	// applyMutex is held while servers are opened or closed.
	applyMutex sync.Mutex
	// announcement lists the volumes of a peer that is the primary. It is nil if none has been since the last promotion.
	announcement atomic.Pointer[[]export.Description]

	// mutex guards the fields below. It is not held while a server closes, since that waits for clients to detach.
	mutex       sync.Mutex
	exports     export.Set
	servers     map[string]*volumeServer
	isSuspended bool
	// laneFailureTime is that of the first of the consecutive statuses with an in-sync pair and a failed lane, or zero.
	laneFailureTime time.Time
}

func openFrontend(settings *config.Node, polling *pollingSelector, volatile store.VolatileStore, logger *slog.Logger) (f *frontend, err error) {
	f = &frontend{config: settings, polling: polling, logger: logger, servers: map[string]*volumeServer{}}
	if f.vms, err = newVMManager(settings, volatile, &f.tokens, logger); err != nil {
		return nil, err
	}
	if f.snapshotGroup, err = eventloop.NewGroup(); err != nil {
		return nil, err
	}
	f.snapshotGroup.SetPolling(eventloop.NoPolling)
	f.snapshotLoop = f.snapshotGroup.NewLoop()
	f.snapshots = snapshot.NewManager(settings.GetSnapshotDirectory(), f.snapshotLoop, logger)
	f.connections = fdstore.Open(filepath.Join(settings.RunDirectory, "fdstore.sock"), logger)
	if f.nbd, err = nbd.Listen(settings.NBDSocketPath(), f, logger); err != nil {
		return nil, err
	}
	if err := shareNBDSockets(settings); err != nil {
		logger.Warn("cannot give the NBD sockets the group of the vhost-user directory", "error", err)
	}
	return f, nil
}

// start returns the pair of options, which has yet to be started. The peer may announce its volumes from now on.
func (f *frontend) start(options pair.Options, instances *forward.Instances) (*pair.Pair, error) {
	f.applyMutex.Lock()
	defer f.applyMutex.Unlock()
	created, err := f.newPair(options, instances)
	if err == nil {
		err = f.listenForVMState()
	}
	f.isSuspended = err != nil
	return created, err
}

// findServer returns the server of the volume with name, if a client may attach to it now.
func (f *frontend) findServer(name string, isImporter bool) (*volumeServer, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case f.exports.PromotionTerm == 0 && f.servers[name] == nil || f.isSuspended:
		return nil, f.describeRoleLocked()
	case f.servers[name] == nil:
		return nil, nbd.UnknownExportError(fmt.Sprintf("volume %.60q does not exist", name))
	}
	return f.servers[name], f.servers[name].checkImportLocked(isImporter)
}

// checkPrimary fails unless this node has the volumes' backends.
func (f *frontend) checkPrimary() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.exports.PromotionTerm != 0 {
		return nil
	}
	return f.describeRoleLocked()
}

func (f *frontend) describeRoleLocked() error {
	if f.exports.IsSecondary {
		return admin.NewNotPrimaryError(f.config.Node)
	}
	return admin.Errorf(admin.Unavailable, "node %s is not serving", f.config.Node)
}

// ReportDivergences implements pair.Frontend.
func (f *frontend) ReportDivergences(reports []divergence.Report) {
	f.vms.hooks.NotifyDivergences(reports...)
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
	f.addLaneProblemLocked(status)
	f.vms.fillStatus(status)
	for index := range status.Volumes {
		volume := &status.Volumes[index]
		volume.QualifiedName = attachment.FormatQualifiedName(volume.Name, volume.ID)
		if volume.VhostSocket = f.config.VhostSocketPath(volume.Name); volume.IsNameReused {
			volume.VhostSocket = f.config.VhostSocketPath(volume.QualifiedName)
		}
		if server := f.servers[volume.Name]; server != nil {
			if volume.Serial = server.volume.Serial; server.socketErr != nil {
				status.AddVMProblem(fmt.Sprintf("the socket %s could not be created: see the log", volume.VhostSocket))
			} else if server.vhost != nil && server.vhost.HasDeadDisk() {
				status.AddVMProblem(fmt.Sprintf("the VM of volume %s has lost its disk, because its QEMU has reconnected without a handshake: stop that process, and start the VM again", volume.Name))
			}
		}
	}
	f.tokens.call(func(*task.Task) {
		for index, volume := range status.Volumes {
			server := f.servers[volume.Name] // checkUnused reads /proc, which for all volumes would take milliseconds.
			status.Volumes[index].Attached = server != nil && server.count > 0 || isInUse(f.tokens.checkUnused(volume.ID, volume.Name, server))
		}
	})
}

// addLaneProblemLocked relies on publishStatus for regular calls. In any other state, a lane may rightly be down.
func (f *frontend) addLaneProblemLocked(status *admin.Status) {
	switch err := f.tokens.endpoint.CheckLanes(); {
	case err == nil || status.State != admin.InSync:
		f.laneFailureTime = time.Time{}
	case f.laneFailureTime.IsZero():
		f.laneFailureTime = time.Now()
	case time.Since(f.laneFailureTime) > f.config.TakeoverTimeout:
		status.Problems = append(status.Problems, fmt.Sprintf("the secondary cannot forward its clients' requests: "+
			"check its peer_address and the firewalls (%v)", err))
	}
}

func isInUse(err error) bool { return err != nil && !errors.Is(err, token.ErrPeerUsageUnknown) }

// suspend precedes a shutdown. VMs keep their unfinished requests for the next process.
func (f *frontend) suspend() {
	f.vmState.Close()                // The next process answers its calls.
	defer vhostuser.DropGuestPages() // The peer still gets heartbeats, so it does not take over however long this lasts.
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
	if f.vmState != nil && !f.isSuspended {
		f.suspend()
		f.applyMutex.Lock()
		f.closeServers(func(*volumeServer) bool { return true })
		f.applyMutex.Unlock()
	}
	f.nbd.Close()
	f.snapshotLoop.Close()
	f.snapshotGroup.Close()
	f.vms.close()
	f.connections.Close()
	return nil
}
