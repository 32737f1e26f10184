package node

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"twindisk/internal/admin"
	"twindisk/internal/block"
	"twindisk/internal/config"
	"twindisk/internal/divergence"
	"twindisk/internal/eventloop"
	"twindisk/internal/export"
	"twindisk/internal/hooks"
	"twindisk/internal/importer"
	"twindisk/internal/metrics"
	"twindisk/internal/nbd"
	"twindisk/internal/vhostuser"
)

// detachGrace lets a client that has just disconnected finish its requests before its volume counts as attached.
const detachGrace = 500 * time.Millisecond

// frontend presents the volumes to guests, and tells the hooks about changes of role.
type frontend struct {
	config   *config.Node
	logger   *slog.Logger
	nbd      *nbd.Server
	hooks    *hooks.Runner
	recorder metrics.Recorder

	// mutex guards the fields below. It is not held while a server closes, since that waits for clients to detach.
	mutex       sync.Mutex
	offer       export.Set
	exports     map[string]*servedVolume
	isSuspended bool
}

type servedVolume struct {
	offered export.Volume
	loop    *eventloop.Loop
	device  block.Device
	// vhost is nil if its socket could not be created.
	vhost       *vhostuser.Server
	clientCount int
}

func openFrontend(settings *config.Node, logger *slog.Logger) (f *frontend, err error) {
	f = &frontend{config: settings, logger: logger, hooks: hooks.NewRunner(settings, logger), exports: map[string]*servedVolume{}}
	f.nbd, err = nbd.Listen(settings.NBDSocketPath(), f, logger)
	return f, err
}

// ApplyExports implements pair.Frontend.
func (f *frontend) ApplyExports(offer export.Set) {
	f.mutex.Lock()
	previous := f.offer
	f.offer = offer
	var stale []*servedVolume
	if offer.PromotionTerm != previous.PromotionTerm {
		stale = slices.Collect(maps.Values(f.exports))
		clear(f.exports)
	}
	f.mutex.Unlock()
	if offer.IsSecondary && !previous.IsSecondary {
		f.logger.Info("this node is the secondary")
		f.hooks.NotifyDemoted(offer.Term)
	}
	if len(stale) > 0 {
		var closing sync.WaitGroup
		for _, export := range stale {
			closing.Go(export.closeVhost)
		}
		f.nbd.DisconnectAll()
		closing.Wait()
	}
	for _, offered := range offer.Volumes {
		f.open(offered, offer)
	}
	if offer.PromotionTerm != 0 && offer.PromotionTerm != previous.PromotionTerm {
		f.logger.Info("this node serves as the primary", "tenure", offer.PromotionTerm)
		f.hooks.NotifyPromoted(offer.Term)
	}
}

func (f *frontend) open(offered export.Volume, offer export.Set) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if existing := f.exports[offered.Name]; existing != nil {
		if existing.offered.Size != offered.Size && existing.vhost != nil {
			existing.vhost.NotifyResize()
		}
		existing.offered = offered
		return
	}
	if f.isSuspended {
		return
	}
	e := &servedVolume{offered: offered, loop: offered.Executor.(*eventloop.Loop), device: offered.Device}
	if f.config.MetricsAddress != "" {
		e.device = f.recorder.InstrumentDevice(offered.Name, offered.Device)
	}
	f.exports[offered.Name] = e
	stamp := sha256.Sum256(fmt.Appendf(nil, "%s/%d", offer.PairID, offer.PromotionTerm))
	var err error
	e.vhost, err = vhostuser.Listen(vhostuser.Options{
		Path: f.config.VhostSocketPath(offered.Name), Loop: e.loop, Device: e.device, Serial: offered.Name, Tenure: [16]byte(stamp[:]),
		Logger: f.logger.With("volume", offered.Name),
		Attach: func() (func(), error) {
			if slices.Contains(f.ListNames(), offered.Name+importer.MarkerSuffix) {
				return nil, fmt.Errorf("the import of volume %s is unfinished", offered.Name)
			}
			_, detach, err := f.attach(offered.Name)
			return detach, err
		},
	})
	if err != nil {
		f.logger.Error("cannot serve a volume over vhost-user", "volume", offered.Name, "error", err)
	}
}

func (e *servedVolume) closeVhost() {
	if e.vhost != nil {
		e.vhost.Close()
	}
}

func (f *frontend) attach(name string) (e *servedVolume, detach func(), err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch e = f.exports[name]; {
	case f.offer.IsSecondary:
		return nil, nil, fmt.Errorf("node %s is the secondary", f.config.Node)
	case f.offer.PromotionTerm == 0 || f.isSuspended:
		return nil, nil, fmt.Errorf("node %s is not serving", f.config.Node)
	case e == nil:
		return nil, nil, fmt.Errorf("volume %.60q does not exist", name)
	}
	e.clientCount++
	return e, func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		e.clientCount--
	}, nil
}

// RemoveExport implements pair.Frontend.
func (f *frontend) RemoveExport(name string) error {
	for deadline := time.Now().Add(detachGrace); time.Now().Before(deadline); time.Sleep(detachGrace / 50) {
		f.mutex.Lock()
		e := f.exports[name]
		isAttached := e != nil && e.clientCount > 0
		if !isAttached {
			delete(f.exports, name)
		}
		f.mutex.Unlock()
		if e == nil {
			return nil
		}
		if !isAttached {
			e.closeVhost()
			_ = os.Remove(f.config.VhostSocketPath(name) + vhostuser.AttachmentSuffix) // It exists only if a VM was attached.
			return nil
		}
	}
	return fmt.Errorf("volume %s is attached: stop its VM or its NBD clients first", name)
}

// ListNames implements nbd.Exports.
func (f *frontend) ListNames() []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Sorted(maps.Keys(f.exports))
}

// Open implements nbd.Exports.
func (f *frontend) Open(name string) (nbd.Export, error) {
	e, detach, err := f.attach(name)
	if err != nil {
		return nbd.Export{}, err
	}
	return nbd.Export{Loop: e.loop, Device: e.device, Size: e.device.Size(), Release: detach}, nil
}

// StopGuests implements pair.Frontend.
func (f *frontend) StopGuests() error {
	f.mutex.Lock()
	term := f.offer.Term
	f.mutex.Unlock()
	return f.hooks.StopGuests(term)
}

// StartGuests implements pair.Frontend.
func (f *frontend) StartGuests() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.offer.PromotionTerm != 0 {
		f.hooks.NotifyPromoted(f.offer.Term)
	}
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
	status.Problems = append(status.Problems, f.hooks.ListFailures()...)
	for index := range status.Volumes {
		volume := &status.Volumes[index]
		volume.VhostSocket = f.config.VhostSocketPath(volume.Name)
		if e := f.exports[volume.Name]; e != nil {
			volume.Attached = e.clientCount > 0
			if e.vhost == nil {
				status.Problems = append(status.Problems, fmt.Sprintf("the socket %s could not be created: see the log", volume.VhostSocket))
			}
		}
	}
}

// suspend precedes a shutdown. VMs keep their unfinished requests for the next process.
func (f *frontend) suspend() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isSuspended = true
	for _, e := range f.exports {
		if e.vhost != nil {
			e.vhost.Suspend()
		}
	}
}

func (f *frontend) close() error {
	f.nbd.Close()
	f.hooks.Close()
	return nil
}
