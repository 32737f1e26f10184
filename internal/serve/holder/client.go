// Package holder is a node's side of the attachments: it gets tokens from the primary for the node's clients, keeps
// them in the run directory, and lets a VM run only while its tokens are known to be current.
//
//	client.go      a client, and its state on each volume
//	registry.go    the node's clients, and its calls of the primary
//	attach.go      which connection gets which token
//	import.go      the clients of release 0.4.0
//	transfer.go    saves, loads and claims
//	session.go     a connection's block.Device, which adds the token to each request
//	usage.go       which volumes must not be deleted or rolled back
//	record.go      the run directory
//	encoding.go    its JSON
//	vm_list.go     which VMs must not be restarted
//	supervisor.go  heartbeats; suspends, resumes, kills and restarts VMs
//
// All of it runs on the control loop, except for a Device.
package holder

import (
	"slices"
	"sync/atomic"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/serve/token"
)

// Process identifies a process within one boot.
type Process struct {
	PID int `json:"pid"`
	// StartTime is in clock ticks since the boot.
	StartTime uint64 `json:"start_time"`
}

// Kind is what a client is, which decides how the node recognizes it again.
type Kind string

// The values of Kind.
const (
	// VM needs its volumes for itself, and is killed if it loses one. It is known by its Process.
	VM Kind = "vm"
	// ReconnectingTool may reconnect without telling its user. It is known by its Process. All vhost-user clients
	// outside the daemon's PID namespace share the zero Process, and are told apart by their stamps.
	ReconnectingTool Kind = "reconnecting-tool"
	// PlainTool ends with its connection.
	PlainTool Kind = "plain-tool"
	// Unidentified may reconnect from another process, as a QEMU behind a proxy does. It only reads.
	Unidentified Kind = "unidentified"
	// uri is whoever presents a result of CreateURI.
	uri Kind = "uri"
)

// Identity describes the other end of a connection.
type Identity struct {
	Kind    Kind    `json:"kind"`
	Process Process `json:"process,omitzero"`
	// VMName is the name by which the Host knows a VM, or empty.
	VMName string `json:"vm_name,omitzero"`
	// IsIncoming means that the VM has been started in order to receive a saved state.
	IsIncoming bool `json:"is_incoming,omitzero"`
}

func (i Identity) hasProcess() bool { return i.Kind == VM || i.Kind == ReconnectingTool }

// grantState is a client's state on one volume. Its values are stored in the run directory.
type grantState uint32

const (
	// opening awaits the token.
	opening grantState = iota
	// held has been granted the token.
	held
	// refused only reads, and never had the token.
	refused
	// lost has had the token, or was refused a claim. It never gets another.
	lost
	// standby awaits Load.
	standby
	// loaded and saved have a save ID, and claim the volume before their next request.
	loaded
	saved
	// detached has closed the volume, but may reconnect. It can claim the volume until another client writes.
	detached
	// imported has had the volume under a release without tokens, and awaits one.
	imported
)

// grantFields has the stored fields of a grant that == can compare.
type grantFields struct {
	token.Grant
	State grantState `json:"state"`
	// Name is the volume's, which a later volume may have too.
	Name    string `json:"name,omitzero"`
	UsesNBD bool   `json:"uses_nbd,omitzero"`
	// IsExclusive means that no other client shares the token. That holds for each VM.
	IsExclusive bool `json:"is_exclusive,omitzero"`
	// NeedsToken means that the grant must never become refused.
	NeedsToken bool `json:"needs_token,omitzero"`
	// OpenCount counts the NBD connections that have not ended by request. A reconnection counts too, because it
	// looks like a second connection beside one that has yet to reconnect.
	OpenCount int `json:"open_count,omitzero"`
	// Stamp is in the in-flight region of a vhost-user client, if it has one.
	Stamp block.Token `json:"stamp,omitzero"`
	// DetachID is the save ID that a detached grant proposes.
	DetachID token.SaveID `json:"detach_id,omitzero"`
	// IsRestoreAllowed lets a standby grant claim by its SaveID without a Load.
	IsRestoreAllowed bool `json:"is_restore_allowed,omitzero"`
	AcceptsAnyIndex  bool `json:"accepts_any_index,omitzero"`
	// ImportedTerm is the promotion in which an imported client had the volume.
	ImportedTerm uint64 `json:"imported_term,omitzero"`
	// GuestSize is the capacity in bytes that the guest knows, or 0 if that is the volume's.
	GuestSize int64 `json:"guest_size,omitzero"`
	// HasRunningQueue lasts from the start of a vhost-user queue until all have stopped in order, also across
	// connections. Only such a stop tells QEMU a queue's position.
	HasRunningQueue bool `json:"has_running_queue,omitzero"`
}

type grant struct {
	grantFields
	// StopIndexes has the positions of the first vhost-user queues at their latest stop. A queue that starts at any
	// other than that or 0 has been restored, which only AcceptsAnyIndex permits.
	StopIndexes []uint16 `json:"stop_indexes,omitzero"`

	encoding grantEncoding
	// sharedState is State for the volume's loop.
	sharedState atomic.Uint32
	// changeCount tells whether a heartbeat's verdict concerns the present State.
	changeCount int
	sessions    []*Session
	// disconnectedAt is when the latest session ended, or the daemon started.
	disconnectedAt time.Duration
	// isOpening means that a call for the token is under way, in another state than opening.
	isOpening bool
}

func (g *grant) setState(state grantState) {
	g.State = state
	g.changeCount++
	g.sharedState.Store(uint32(state))
	for _, session := range g.sessions {
		if state == lost && g.IsExclusive && session.OnLost != nil {
			session.OnLost()
		}
	}
}

type killStage uint8

const (
	notKilled killStage = iota
	beingKilled
	killed
)

type client struct {
	// Identity.IsIncoming ends with a successful Load.
	Identity
	Grants []*grant `json:"grants,omitzero"`
	// Snapshots holds the ID of each snapshot that the process has opened, by export name.
	Snapshots map[string]string `json:"snapshots,omitzero"`

	encoding clientEncoding
	// callLock is held during each operation that calls the primary, so no claim overtakes a save.
	callLock task.Mutex
	// callDeadline, unless it is 0, ends the attempts to reach a primary. It counts a PlainTool's wait for earlier ones.
	callDeadline time.Duration
	kill         killStage
	isRemoved    bool
}

func (c *client) findGrant(volumeID uint64) *grant {
	if index := slices.IndexFunc(c.Grants, func(g *grant) bool { return g.VolumeID == volumeID }); index >= 0 {
		return c.Grants[index]
	}
	return nil
}

func (c *client) listGrants(states ...grantState) []*grant {
	return slices.DeleteFunc(slices.Clone(c.Grants), func(g *grant) bool { return !slices.Contains(states, g.State) })
}

func (c *client) hasState(state grantState) bool {
	return slices.ContainsFunc(c.Grants, func(g *grant) bool { return g.State == state })
}

func (c *client) isLostVM() bool { return c.Kind == VM && c.hasState(lost) }

func (c *client) mustBeKilled() bool { return c.isLostVM() && c.kill != killed }

// getUsage returns "" for a grant that the primary need not know.
func (c *client) getUsage(g *grant) token.Usage {
	switch {
	case (g.State == opening || g.State == imported) && !g.IsExclusive && c.Kind != uri:
		return token.Joining
	case g.State == opening || g.State == imported || g.isOpening:
		return token.Pending
	case c.mustBeKilled(): // A lost VM keeps its other volumes for as long as it can run.
		return token.Pending
	case g.State == detached:
		return token.Detached
	case g.State == held && c.Kind == uri && len(g.sessions) == 0:
		return token.Idle
	case g.State == held:
		return token.Active
	case g.State == loaded || g.State == saved:
		return token.Candidate
	default:
		return ""
	}
}

func setStates(grants []*grant, state grantState) {
	for _, g := range grants {
		g.setState(state)
	}
}
