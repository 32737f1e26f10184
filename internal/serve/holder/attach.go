package holder

import (
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/serve/token"
)

// reconnectTimeout is how long a disconnected tool keeps a volume for itself. A VM keeps it until it exits, because
// QEMU reconnects to NBD only at its next request.
const reconnectTimeout = 10 * time.Second

// ErrNotAttached refuses a ResumeVhost of a client that never had the volume.
var ErrNotAttached = errors.New("the front end neither read the configuration nor has the volume: restart the VM")

// Access is what a connection has shown of itself.
type Access uint8

// The values of Access.
const (
	// OpenNBD may be a first connection or a reconnection.
	OpenNBD Access = iota
	// RestoreNBD is a connection that an earlier daemon has opened.
	RestoreNBD
	// BootVhost has read the configuration space, as QEMU does only on its first connection.
	BootVhost
	// ResumeVhost has not. It never gets a new token.
	ResumeVhost
)

// UsesNBD tells the protocol.
func (a Access) UsesNBD() bool { return a == OpenNBD || a == RestoreNBD }

// Target is a connection's request for a volume.
type Target struct {
	VolumeID uint64
	Name     string
	Access   Access
	// IsExclusive means that a tool needs the volume for itself, as any VM and any vhost-user client does.
	IsExclusive bool
	// NeedsToken refuses a client that would only read.
	NeedsToken bool
	// IsReadOnly leaves the token to another VM, even if that has yet to start.
	IsReadOnly bool
	// HasFormatDriver means that the client may read its image's metadata, at any offset, when it opens the volume.
	HasFormatDriver bool
	// RestoreSaveID, unless it is zero, is a result of AllowRestore. It serves a restored VM that has no save ID.
	RestoreSaveID token.SaveID
	// URI, unless it is zero, is a result of CreateURI. It only admits a VM, which then gets a token of its own.
	URI block.Token
}

func (r *Registry) newGrant(c *client, target Target) *grant {
	isRestoreAllowed := !target.RestoreSaveID.IsZero()
	fields := grantFields{
		Grant: token.Grant{VolumeID: target.VolumeID, Token: r.drawID(), SaveID: target.RestoreSaveID}, Name: target.Name,
		UsesNBD: target.Access.UsesNBD(), IsExclusive: target.IsExclusive || c.Kind == VM || !target.Access.UsesNBD(),
		IsRestoreAllowed: isRestoreAllowed, AcceptsAnyIndex: isRestoreAllowed,
		NeedsToken: target.NeedsToken,
	}
	return &grant{grantFields: fields, disconnectedAt: r.options.Scheduler.Now()}
}

// Attach precedes a connection's first request. A client that reconnects continues with its token, and needs no
// primary. If another client has the volume, an NBD client gets a session that only reads.
func (r *Registry) Attach(t *task.Task, identity Identity, target Target) (*Session, error) {
	t.WaitUntil(&r.changed, func() bool { return !r.hasImportedGrant(target.VolumeID) })
	if err := r.CheckAdmission(identity, target); err != nil {
		return nil, err
	}
	switch {
	case !target.URI.IsZero() && identity.Kind != VM:
		c := r.findURI(target)
		session := r.newSession(c, c.Grants[0], target)
		// A tool of the other node may replace a URI that was last reported as idle. Without a primary, none can.
		_, _ = r.options.Primary.Call(t, token.Call{Op: token.Register, Report: r.buildReport()})
		return session, nil
	case identity.Kind == Unidentified && target.NeedsToken:
		return nil, ErrUnknownURI
	case identity.Kind == Unidentified && !faultpoint.IsActive("unidentified-client-writes"):
		return r.newReader(target), nil
	case identity.Kind == PlainTool:
		return r.attachPlainTool(t, identity, target)
	}
	c, err := r.admitClient(identity)
	if err != nil {
		return nil, err
	}
	c.callLock.Lock(t)
	defer c.callLock.Unlock()
	g := c.findGrant(target.VolumeID)
	switch {
	case c.isStale(target):
		err = fmt.Errorf("process %d: %w", c.Process.PID, ErrStale)
	case g == nil && target.Access == ResumeVhost:
		err = ErrNotAttached
	case g == nil || g.isReplaceable(target.Access):
		g, err = r.addGrant(t, c, target)
	case g.State == detached:
		err = r.reopenGrant(t, c, g)
	case !g.UsesNBD && target.Access.UsesNBD():
		return r.newReader(target), nil
	case target.Access == BootVhost && (g.UsesNBD || c.Process.PID == 0) || target.Access == ResumeVhost && g.UsesNBD:
		err = &token.Refusal{VolumeID: g.VolumeID, Reason: token.AttachedToVM}
	}
	if err != nil {
		return nil, err
	}
	return r.newSession(c, g, target), nil
}

// attachPlainTool admits one connection of each volume at a time, and at most one in a turn of the loop. Otherwise each
// connection of a burst would be a client until the primary answers, and each call would report them all.
// It stores nothing, because a PlainTool does not outlive the daemon.
func (r *Registry) attachPlainTool(t *task.Task, identity Identity, target Target) (*Session, error) {
	c := &client{Identity: identity, callDeadline: r.options.Scheduler.Now() + r.options.IOHoldTimeout}
	c.callLock.Lock(t)
	defer c.callLock.Unlock()
	previous := r.lastQueuedTools[target.VolumeID]
	r.lastQueuedTools[target.VolumeID] = c
	if previous != nil {
		previous.callLock.Lock(t)
		previous.callLock.Unlock()
	}
	t.Yield()
	g := r.newGrant(c, target)
	c.Grants, r.clients = []*grant{g}, append(r.clients, c)
	err := r.openGrant(t, c, g, target.IsReadOnly)
	if r.lastQueuedTools[target.VolumeID] == c {
		delete(r.lastQueuedTools, target.VolumeID)
	}
	if err != nil {
		r.removeGrant(c, g)
		return nil, err
	}
	owner, shared := r.mergePlainTool(c, g)
	return r.newSession(owner, shared, target), nil
}

// CheckAdmission fails if this node does not serve the connection, whoever has the volume. It changes nothing.
func (r *Registry) CheckAdmission(identity Identity, target Target) error {
	known := &client{Identity: identity}
	if c := r.findClient(identity.Process); c != nil && identity.hasProcess() {
		known = c
	}
	g := known.findGrant(target.VolumeID)
	switch {
	case !target.URI.IsZero() && (identity.Kind != VM || g == nil):
		if r.findURI(target) == nil {
			return ErrUnknownURI
		}
	case known.isStale(target):
		return fmt.Errorf("process %d: %w", identity.Process.PID, ErrStale)
	case g == nil && target.Access == ResumeVhost:
		return ErrNotAttached
	case g != nil && !g.isReplaceable(target.Access):
	case !r.options.Primary.IsPrimary() && !known.IsIncoming && !known.isRunningVM():
		return ErrSecondary
	}
	return nil
}

func (c *client) isRunningVM() bool {
	return c.Kind == VM && len(c.listGrants(held, refused, loaded, saved)) > 0
}

// isStale reports that the connection may repeat requests whose blocks another client has since written.
func (c *client) isStale(target Target) bool {
	return c.isLostVM() || slices.ContainsFunc(c.Grants, func(g *grant) bool {
		if g.VolumeID == target.VolumeID {
			return g.State == lost && !g.isReplaceable(target.Access)
		}
		// The volume has been deleted, and another one has its name.
		return g.Name == target.Name && g.UsesNBD && target.Access.UsesNBD() && g.State != refused
	})
}

// isReplaceable reports that a connection with access cannot be a reconnection of the client that g stands for.
// A program that is no hypervisor may run several VMs in turn, and only its stamps tell those apart.
func (g *grant) isReplaceable(access Access) bool {
	switch g.State {
	case detached:
		return !g.UsesNBD && access != ResumeVhost
	case lost:
		return access == BootVhost && !g.Stamp.IsZero() || faultpoint.IsActive("lost-tool-gets-new-token")
	default:
		return false
	}
}

// newReader returns a session that is not recorded, and never writes.
func (r *Registry) newReader(target Target) *Session {
	reader := &grant{}
	reader.VolumeID = target.VolumeID
	reader.setState(refused)
	return r.newSession(&client{Identity: Identity{Kind: Unidentified}}, reader, target)
}

// mergePlainTool returns an earlier tool with the same grant if there is one, so that connections do not lengthen the report.
func (r *Registry) mergePlainTool(c *client, g *grant) (*client, *grant) {
	for _, other := range r.clients {
		shared := other.findGrant(g.VolumeID)
		isConnectedTool := other.Kind == PlainTool && shared != nil && len(shared.sessions) > 0
		if isConnectedTool && shared.State == g.State && (g.State == refused || shared.Token == g.Token) {
			r.removeGrant(c, g)
			return other, shared
		}
	}
	return c, g
}

// addGrant replaces the client's earlier grant for the volume, unless it fails.
func (r *Registry) addGrant(t *task.Task, c *client, target Target) (*grant, error) {
	g, earlier := r.newGrant(c, target), c.findGrant(target.VolumeID)
	c.Grants = append(c.Grants, g)
	err := ErrNoRoom
	if r.hasRoom() {
		r.storeRecord()
		err = r.openGrant(t, c, g, target.IsReadOnly)
	}
	if err != nil {
		r.removeGrant(c, g)
		return nil, err
	}
	c.Grants = slices.DeleteFunc(c.Grants, func(other *grant) bool { return other == earlier })
	r.storeRecord()
	return g, nil
}

func (r *Registry) openGrant(t *task.Task, c *client, g *grant, isReadOnly bool) error {
	if c.IsIncoming {
		// The primary must know this process before the source exits, or it would restart the VM.
		_, err := r.callPrimary(t, c, token.Register, nil)
		g.setState(standby)
		return err
	}
	if isReadOnly {
		_, err := r.callPrimary(t, c, token.Register, nil)
		g.setState(refused)
		return err
	}
	if c.Kind == VM && faultpoint.IsActive("token-at-first-request") {
		g.setState(saved)
		return nil
	}
	err := r.acquireToken(t, c, g)
	isSharedTool := !g.IsExclusive && c.Kind != uri
	if g.UsesNBD && !g.NeedsToken && c.Kind != uri && isRefusal(err) || isSharedTool && errors.Is(err, block.ErrUnavailable) {
		g.setState(refused) // Reads may still work.
		return nil
	}
	return err
}

// acquireToken gives g to its client, which has never used the volume.
func (r *Registry) acquireToken(t *task.Task, c *client, g *grant) error {
	op, state := token.OpenTool, g.State
	if g.IsExclusive {
		op = token.OpenVM
	} else if c.Kind == uri {
		op = token.OpenURI
	}
	granted, err := r.callPrimary(t, c, op, []token.Grant{g.Grant})
	if err == nil && g.State == state {
		if g.IsRestoreAllowed && g.SaveID != granted[0].SaveID { // A write has ended the permission.
			g.IsRestoreAllowed, g.AcceptsAnyIndex = false, false
		}
		g.Token, g.SaveID = granted[0].Token, granted[0].SaveID
		r.holdGrants(c, g)
	}
	return err
}

// detachGrant lets other clients have the volume.
func (r *Registry) detachGrant(g *grant) {
	g.DetachID = r.drawID()
	g.setState(detached)
	r.storeRecord()
}

func (r *Registry) expireGrant(c *client, g *grant) {
	isAbandoned := g.State == held && g.IsExclusive && c.Kind != VM && len(g.sessions) == 0
	if isAbandoned && r.options.Scheduler.Now() > g.disconnectedAt+reconnectTimeout {
		r.detachGrant(g)
	}
}

// reopenGrant claims the volume of a detached grant, by the save ID that it has proposed or the one that it found.
func (r *Registry) reopenGrant(t *task.Task, c *client, g *grant) (err error) {
	g.isOpening = true
	defer func() { g.isOpening = false }()
	for _, saveID := range []token.SaveID{g.DetachID, g.SaveID} {
		proof := token.Grant{VolumeID: g.VolumeID, Token: g.Token, SaveID: saveID}
		granted, err := r.callPrimary(t, c, token.Claim, []token.Grant{proof})
		var refusal *token.Refusal
		if errors.As(err, &refusal) && refusal.Reason == token.StaleSave {
			continue
		}
		if err == nil {
			g.SaveID, g.disconnectedAt = granted[0].SaveID, r.options.Scheduler.Now()
			r.holdGrants(c, g)
			r.storeRecord()
		}
		return err
	}
	return fmt.Errorf("process %d: %w", c.Process.PID, ErrStale)
}

// CreateURI returns a token with which any client of this node may write to the volume, until a VM, a later URI or
// a tool of the other node replaces it, or this node reboots.
func (r *Registry) CreateURI(t *task.Task, volumeID uint64) (block.Token, error) {
	c, err := r.admitClient(Identity{Kind: uri})
	if err != nil {
		return block.Token{}, err
	}
	g, err := r.addGrant(t, c, Target{VolumeID: volumeID})
	if err != nil {
		return block.Token{}, err
	}
	return g.Token, nil
}

func (r *Registry) findURI(target Target) *client {
	for _, c := range r.clients {
		g := c.findGrant(target.VolumeID)
		if c.Kind == uri && g != nil && g.State == held && subtle.ConstantTimeCompare(g.Token[:], target.URI[:]) == 1 {
			return c
		}
	}
	return nil
}

// RemoveURIs follows the deletion of a volume.
func (r *Registry) RemoveURIs(volumeID uint64) {
	for _, c := range slices.Clone(r.clients) {
		if g := c.findGrant(volumeID); g != nil && c.Kind == uri {
			r.removeGrant(c, g)
		}
	}
}

func (g *grant) isOwning() bool {
	return g.IsExclusive && slices.Contains([]grantState{held, loaded, saved, imported}, g.State)
}

// CountOwners counts the clients that have a volume for themselves.
func (r *Registry) CountOwners() (count int) {
	for _, c := range r.clients {
		if slices.ContainsFunc(c.Grants, (*grant).isOwning) {
			count++
		}
	}
	return count
}

// FindOwner returns the client of this node that has the volume with name for itself, or is expected to reconnect.
func (r *Registry) FindOwner(name string) (owner Identity, exists bool) {
	for _, c := range r.clients {
		for _, g := range c.Grants {
			if g.isOwning() && g.Name == name {
				return c.Identity, true
			}
		}
	}
	return Identity{}, false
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
