package holder

import (
	"crypto/subtle"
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
	ErrSecondary  = errors.New("the secondary serves only migration destinations and URIs of `volume attach`")
	ErrUnknownURI = errors.New("the URI's attachment has ended: restart the client with one from `volume attach`")
	ErrNoRoom     = errors.New("this node has too many clients")
	errDemoted    = errors.New("this node is no longer the primary")
	errExited     = errors.New("the client has exited")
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
	vms     vmList
}

// Open returns the clients that earlier daemons of this boot have recorded. It blocks.
func Open(options Options) (*Registry, error) {
	mapped, err := options.Volatile.Map(regionName, regionSize)
	if err != nil {
		return nil, err
	}
	stored, err := region(mapped).loadRecord()
	if err != nil {
		return nil, fmt.Errorf("the run directory's file %s is damaged: %w", regionName, err)
	}
	r := &Registry{options: options, region: mapped, clients: stored.Clients, vms: newVMList(stored.SupersededVMs)}
	r.clients = slices.DeleteFunc(r.clients, func(c *client) bool { return c.Kind == PlainTool })
	for _, c := range r.clients {
		c.Grants = slices.DeleteFunc(c.Grants, func(g *grant) bool { return g.State == opening })
		for _, g := range c.Grants {
			g.setState(g.State)
		}
	}
	return r, nil
}

// IsNew reports that no daemon of this boot has called ImportVMs or had a client.
func (r *Registry) IsNew() bool { return r.region.getLength() == 0 }

// ImportVMs adds the VMs that a release without tokens has admitted. It precedes any other change.
// Each gets its tokens when it reconnects, and needs no Load even if it was once restored.
func (r *Registry) ImportVMs(vms []Identity) {
	for _, vm := range vms {
		vm.IsIncoming = false
		r.clients = append(r.clients, &client{Identity: vm})
	}
	r.storeRecord()
}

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
	if !r.options.Primary.IsPrimary() && !identity.IsIncoming && identity.Kind != uri {
		return nil, ErrSecondary
	}
	if !r.hasRoom() {
		return nil, ErrNoRoom
	}
	c := &client{Identity: identity}
	r.clients = append(r.clients, c)
	r.storeRecord()
	return c, nil
}

func (r *Registry) hasRoom() bool { return r.region.getLength() < maxAdmittedLength }

func (r *Registry) drawID() (id block.Token) {
	if _, err := io.ReadFull(r.options.Random, id[:]); err != nil {
		panic(fmt.Sprintf("holder: Options.Random has failed: %v", err))
	}
	return id
}

// Attach precedes a connection's first request. A client that reconnects continues with its token, and needs no
// primary. A VM fails if another one has the volume. A tool then gets a session that only reads.
func (r *Registry) Attach(t *task.Task, identity Identity, volumeID uint64) (*Session, error) {
	if identity.Kind == Unidentified && !faultpoint.IsActive("unidentified-client-writes") {
		if !r.options.Primary.IsPrimary() {
			return nil, ErrSecondary
		}
		reader := &grant{Grant: token.Grant{VolumeID: volumeID}}
		reader.setState(refused)
		return r.newSession(&client{Identity: identity}, reader), nil
	}
	c, err := r.admitClient(identity)
	if err != nil {
		return nil, err
	}
	c.callLock.Lock(t)
	defer c.callLock.Unlock()
	if c.isLostVM() {
		return nil, fmt.Errorf("process %d: %w", c.Process.PID, block.ErrFenced)
	}
	g := c.findGrant(volumeID)
	if g == nil || g.State == lost && faultpoint.IsActive("lost-tool-gets-new-token") {
		if g, err = r.addGrant(t, c, volumeID); err != nil {
			return nil, err
		}
	}
	if c.Kind == PlainTool {
		c, g = r.mergePlainTool(c, g)
	}
	return r.newSession(c, g), nil
}

// mergePlainTool returns an earlier tool with the same grant if there is one, so that connections need no room.
func (r *Registry) mergePlainTool(c *client, g *grant) (*client, *grant) {
	for _, other := range r.clients {
		shared := other.findGrant(g.VolumeID)
		isConnectedTool := other.Kind == PlainTool && shared != nil && shared.sessionCount > 0
		if isConnectedTool && shared.State == g.State && (g.State == refused || shared.Token == g.Token) {
			r.removeGrant(c, g)
			return other, shared
		}
	}
	return c, g
}

// Detach ends the attachment of a VM that has closed the volume while it had no Session.
func (r *Registry) Detach(process Process, volumeID uint64) {
	if c := r.findClient(process); c != nil && c.findGrant(volumeID) != nil {
		r.newSession(c, c.findGrant(volumeID)).Close(true)
	}
}

// ListProcesses returns the known processes of the volume's clients.
func (r *Registry) ListProcesses(volumeID uint64) (processes []Process) {
	for _, c := range r.clients {
		if c.hasProcess() && c.findGrant(volumeID) != nil {
			processes = append(processes, c.Process)
		}
	}
	return processes
}

func (r *Registry) addGrant(t *task.Task, c *client, volumeID uint64) (*grant, error) {
	g := &grant{Grant: token.Grant{VolumeID: volumeID, Token: r.drawID()}}
	c.Grants = append(c.Grants, g)
	err := ErrNoRoom
	if r.hasRoom() {
		r.storeRecord()
		err = r.openGrant(t, c, g)
	}
	if err != nil {
		r.removeGrant(c, g)
		return nil, err
	}
	r.storeRecord()
	return g, nil
}

func (r *Registry) openGrant(t *task.Task, c *client, g *grant) error {
	if c.IsIncoming {
		// The primary must know this process before the source exits, or it would restart the VM.
		_, err := r.callPrimary(t, c, token.Register, nil)
		g.setState(standby)
		return err
	}
	if c.Kind == VM && faultpoint.IsActive("token-at-first-request") {
		g.setState(saved)
		return nil
	}
	op := token.OpenTool
	switch c.Kind {
	case VM:
		op = token.OpenVM
	case uri:
		op = token.OpenURI
	}
	granted, err := r.callPrimary(t, c, op, []token.Grant{g.Grant})
	switch {
	case err == nil:
		g.Token = granted[0].Token
		r.holdGrants(c, g)
	case op == token.OpenTool && (isRefusal(err) || errors.Is(err, block.ErrUnavailable)): // Reads may still work.
		g.setState(refused)
		return nil
	}
	return err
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
	r.storeRecord()
}

// FenceClients ends every attachment of this node, for clients that may not follow a role change.
func (r *Registry) FenceClients() {
	for _, c := range slices.Clone(r.clients) {
		for _, g := range c.listGrants(held, standby, loaded, saved) {
			r.loseGrant(c, g, errDemoted)
		}
	}
}

// CreateURI returns a token with which any client of this node may write to the volume, until a VM, a later URI or
// a tool of the other node replaces it, or this node reboots.
func (r *Registry) CreateURI(t *task.Task, volumeID uint64) (block.Token, error) {
	c, err := r.admitClient(Identity{Kind: uri})
	if err != nil {
		return block.Token{}, err
	}
	g, err := r.addGrant(t, c, volumeID)
	if err != nil {
		return block.Token{}, err
	}
	return g.Token, nil
}

// AttachURI is Attach for a client that presents a result of CreateURI.
func (r *Registry) AttachURI(volumeID uint64, presented block.Token) (*Session, error) {
	for _, c := range r.clients {
		g := c.findGrant(volumeID)
		if c.Kind == uri && g != nil && g.State == held && subtle.ConstantTimeCompare(g.Token[:], presented[:]) == 1 {
			return r.newSession(c, g), nil
		}
	}
	return nil, ErrUnknownURI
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

func (r *Registry) removeExitedClients() {
	count := len(r.clients)
	r.clients = slices.DeleteFunc(r.clients, func(c *client) bool {
		c.isRemoved = c.hasProcess() && !r.options.Host.IsRunning(c.Process)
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
	r.removeExitedClients()
	var vmNames []string
	for _, c := range r.clients {
		vmNames = append(vmNames, c.VMName)
		for _, g := range c.Grants {
			if usage := c.getUsage(g); usage != "" {
				reported := token.ReportedGrant{Grant: g.Grant, Usage: usage, VMName: c.VMName}
				report.Grants = append(report.Grants, reported)
			}
		}
	}
	r.vms.fillReport(&report, vmNames)
	return report
}

// callPrimary repeats op until a primary answers. A refusal is an error.
func (r *Registry) callPrimary(t *task.Task, c *client, op token.Op, grants []token.Grant) ([]token.Grant, error) {
	scheduler := r.options.Scheduler
	for deadline := scheduler.Now() + r.options.IOHoldTimeout; ; t.Sleep(retryInterval) {
		sentAt, report := scheduler.Now(), r.buildReport()
		switch {
		case c.isRemoved:
			return nil, errExited
		case sentAt > deadline && op != token.Claim:
			return nil, fmt.Errorf("no primary has answered for %v: %w", r.options.IOHoldTimeout, block.ErrUnavailable)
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
	}
}
