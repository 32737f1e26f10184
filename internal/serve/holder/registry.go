package holder

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/serve/token"
)

const (
	// retryInterval separates the calls while there is no primary.
	retryInterval = 10 * time.Millisecond
	// maxNameLength bounds the name of a VM or of a snapshot's export.
	maxNameLength = 255
)

// The errors of a Registry, besides those of package block and *token.Refusal.
var (
	ErrSecondary  = errors.New("a secondary serves only its earlier clients, migration destinations and URIs of `volume attach`")
	ErrUnknownURI = errors.New("the URI's attachment has ended: restart the client with one from `volume attach`")
	ErrStale      = fmt.Errorf("%w, and must be restarted: it attached before the last failover, or before another "+
		"client took the volume", block.ErrFenced)
	ErrNoRoom  = errors.New("this node has too many clients")
	errDemoted = errors.New("this node is no longer the primary")
	errExited  = errors.New("the client has exited")
)

// Primary reaches the primary, whichever node that is.
type Primary interface {
	// Call has the contract of forward.Endpoint.Call.
	Call(t *task.Task, call token.Call) (token.Reply, error)
	// IsPrimary reports that it is this node.
	IsPrimary() bool
}

// Options configures a Registry and its Supervisor.
type Options struct {
	Scheduler *task.Scheduler
	Primary   Primary
	Host      Host
	Volatile  store.VolatileStore
	// Random supplies tokens and save IDs, and never fails.
	Random io.Reader
	// PeerTimeout is how long an answer of the primary lets VMs run, from the time of the call.
	PeerTimeout time.Duration
	// IOHoldTimeout bounds the attempts to reach a primary, except those of a claim.
	IOHoldTimeout time.Duration
	// CheckInterval separates the calls of Host.CheckVMs.
	CheckInterval time.Duration
	Logger        *slog.Logger
}

// Registry holds the clients of this node.
type Registry struct {
	options Options
	region  region
	clients []*client
	// sessionCounts counts the open sessions by volume ID, including those of readers that are not in clients.
	sessionCounts map[uint64]int
	// lastQueuedTools has, by volume ID, the latest client for which attachPlainTool has yet to return.
	lastQueuedTools map[uint64]*client
	vms             vmList
	// changed is notified when an imported grant leaves that state.
	changed task.Condition
}

// Open returns the clients that earlier daemons of this boot have recorded. It blocks.
func Open(options Options) (*Registry, error) {
	mapped, err := mapRegion(options.Volatile)
	if err != nil {
		return nil, err
	}
	stored, err := mapped.loadRecord()
	if err != nil {
		return nil, fmt.Errorf("the run directory's file %s is damaged: %w", mapped.getName(), err)
	}
	r := &Registry{options: options, region: mapped, clients: stored.Clients, vms: newVMList(stored.SupersededVMs)}
	r.sessionCounts, r.lastQueuedTools = map[uint64]int{}, map[uint64]*client{}
	r.clients = slices.DeleteFunc(r.clients, func(c *client) bool { return c.Kind == PlainTool })
	for _, c := range r.clients {
		c.Grants = slices.DeleteFunc(c.Grants, func(g *grant) bool { return g.State == opening })
		for _, g := range c.Grants {
			g.setState(g.State)
			g.disconnectedAt = options.Scheduler.Now()
		}
	}
	return r, nil
}

// HasRecordedOwners is CountOwners for a daemon that has no Registry yet. It includes the clients that have exited.
func HasRecordedOwners(volatile store.VolatileStore) bool {
	mapped, err := mapRegion(volatile)
	if err != nil {
		return false
	}
	defer func() { _ = volatile.Unmap(mapped) }() // It fails only for a slice that Map did not return.
	stored, _ := mapped.loadRecord()              // Open reports the error.
	return (&Registry{clients: stored.Clients}).CountOwners() > 0
}

// GetLeaseExpiry returns the time of the latest heartbeat that a primary has answered, plus PeerTimeout.
func (r *Registry) GetLeaseExpiry() time.Duration { return r.region.getLeaseExpiry() }

// storeRecord must precede each call or reply that depends on a change.
func (r *Registry) storeRecord() {
	r.region.storeRecord(record{Clients: r.clients, SupersededVMs: r.vms.superseded})
}

func (r *Registry) findClient(process Process) *client {
	index := slices.IndexFunc(r.clients, func(c *client) bool { return c.hasProcess() && c.Process == process })
	if index < 0 {
		return nil
	}
	return r.clients[index]
}

// admitClient returns the client with identity, and adds it if it is new.
func (r *Registry) admitClient(identity Identity) (*client, error) {
	if c := r.findClient(identity.Process); c != nil && identity.hasProcess() {
		return c, nil
	}
	if len(identity.VMName) > maxNameLength {
		return nil, fmt.Errorf("the VM's name has %d bytes, and the limit is %d", len(identity.VMName), maxNameLength)
	}
	if !r.hasRoom() {
		return nil, ErrNoRoom
	}
	c := &client{Identity: identity}
	r.clients = append(r.clients, c)
	r.storeRecord()
	return c, nil
}

func (r *Registry) hasRoom() bool { return r.region.getLength() < r.region.getMaxAdmittedLength() }

func (r *Registry) drawID() (id block.Token) {
	if _, err := io.ReadFull(r.options.Random, id[:]); err != nil {
		panic(fmt.Sprintf("holder: Options.Random has failed: %v", err))
	}
	return id
}

func isRefusal(err error) bool { return errors.As(err, new(*token.Refusal)) }

func (r *Registry) holdGrants(c *client, grants ...*grant) {
	if c.isLostVM() {
		setStates(grants, lost)
		return
	}
	setStates(grants, held)
	r.vms.recordRun(c.VMName)
}

// loseGrant fences the client on the volume of g, and a VM on all its volumes.
func (r *Registry) loseGrant(c *client, g *grant, reason error) {
	if c.isRemoved { // A later process may have its name.
		return
	}
	r.options.Logger.Warn("a client has lost its attachment",
		"kind", c.Kind, "pid", c.Process.PID, "vm", c.VMName, "volume_id", g.VolumeID, "reason", reason)
	g.setState(lost)
	r.changed.Notify()
	switch c.Kind {
	case VM:
		setStates(c.Grants, lost)
		r.vms.supersede(c.VMName)
	case uri:
		r.removeGrant(c, g)
	}
	r.storeRecord()
}

func (r *Registry) removeGrant(c *client, removed *grant) {
	c.Grants = slices.DeleteFunc(c.Grants, func(g *grant) bool { return g == removed })
	r.clients = slices.DeleteFunc(r.clients, func(other *client) bool { return other == c && !c.hasProcess() })
	if c.Kind != PlainTool {
		r.storeRecord()
	}
}

// FenceClients ends every attachment of this node, for clients that may not follow a role change.
func (r *Registry) FenceClients() {
	for _, c := range slices.Clone(r.clients) {
		for _, g := range c.listGrants(held, standby, loaded, saved, imported) {
			r.loseGrant(c, g, errDemoted)
		}
	}
}

// AdmitSnapshotReader keeps a client that reconnects from continuing its copy with a later snapshot of the same
// exportName. presentedID is the snapshot ID in the client's URI, or empty. An Unidentified client needs one.
func (r *Registry) AdmitSnapshotReader(identity Identity, exportName, snapshotID, presentedID string) error {
	switch {
	case presentedID == snapshotID || presentedID == "" && identity.Kind == PlainTool:
		return nil
	case presentedID != "":
		return fmt.Errorf("the ID %.40q names an earlier snapshot called %s", presentedID, exportName)
	case !identity.hasProcess() && !faultpoint.IsActive("unidentified-client-reads-any-snapshot"):
		return fmt.Errorf("a client behind a proxy must open this snapshot as %s~%s", exportName, snapshotID)
	}
	c, err := r.admitClient(identity)
	switch {
	case err != nil:
		return err
	case c.Snapshots[exportName] == snapshotID:
		return nil
	case c.Snapshots[exportName] != "" && !faultpoint.IsActive("reconnect-to-later-snapshot"):
		return fmt.Errorf("process %d has read an earlier snapshot called %s: restart it", c.Process.PID, exportName)
	case !r.hasRoom() || len(exportName) > maxNameLength:
		return ErrNoRoom
	case c.Snapshots == nil:
		c.Snapshots = map[string]string{}
	}
	c.Snapshots[exportName] = snapshotID
	r.storeRecord()
	return nil
}

// RemoveExitedClients ends the attachments of processes that have exited. Each call of the primary does so too.
func (r *Registry) RemoveExitedClients() {
	count := len(r.clients)
	r.clients = slices.DeleteFunc(r.clients, func(c *client) bool {
		c.isRemoved = c.hasProcess() && c.Process.PID != 0 && !r.options.Host.IsRunning(c.Process)
		if c.isRemoved {
			r.vms.recordChange(c.VMName)
		}
		return c.isRemoved
	})
	if len(r.clients) < count {
		r.storeRecord()
	}
}

func (r *Registry) buildReport() (report token.Report) {
	r.RemoveExitedClients()
	vmNames := make([]string, 0, len(r.clients))
	report.Grants = slices.Grow(report.Grants, len(r.clients))
	for _, c := range r.clients {
		vmNames = append(vmNames, c.VMName)
		for _, g := range c.Grants {
			r.expireGrant(c, g)
			if usage := c.getUsage(g); usage != "" {
				reported := token.ReportedGrant{Grant: g.Grant, Usage: usage, VMName: c.VMName}
				if usage == token.Detached {
					reported.SaveID = g.DetachID
				}
				report.Grants = append(report.Grants, reported)
			}
		}
	}
	report.UsedVolumeIDs = r.listUsedVolumes()
	r.vms.fillReport(&report, vmNames)
	return report
}

// callPrimary repeats op until a primary answers. A refusal is an error.
func (r *Registry) callPrimary(t *task.Task, c *client, op token.Op, grants []token.Grant) ([]token.Grant, error) {
	scheduler := r.options.Scheduler
	for deadline := cmp.Or(c.callDeadline, scheduler.Now()+r.options.IOHoldTimeout); ; t.Sleep(retryInterval) {
		sentAt, report := scheduler.Now(), r.buildReport()
		if c.isRemoved {
			return nil, errExited
		}
		reply, err := r.options.Primary.Call(t, token.Call{Op: op, Grants: grants, Report: report})
		// A VM starts to run with this reply, which a takeover may have followed if it is old.
		isOutdated := (op == token.OpenVM || op == token.Claim) && scheduler.Now() > sentAt+r.options.PeerTimeout
		switch {
		case errors.Is(err, block.ErrNotPrimary):
		case err != nil:
			return nil, err
		case reply.Refusal != nil:
			return nil, reply.Refusal
		case len(reply.Grants) != len(grants):
			return nil, fmt.Errorf("the reply to %s has %d grants, expected %d", op, len(reply.Grants), len(grants))
		case !isOutdated || faultpoint.IsActive("run-with-outdated-grant"):
			return reply.Grants, nil
		}
		if scheduler.Now()+retryInterval > deadline && op != token.Claim {
			return nil, fmt.Errorf("no primary has answered for %v: %w", r.options.IOHoldTimeout, block.ErrUnavailable)
		}
	}
}
