// Package peer maintains the control connection between the two nodes of a pair: dialing,
// heartbeats, timeouts and typed remote procedure calls. It decides nothing about roles or
// data, and reports every event to an Owner.
//
// All of it runs on the control loop, and reaches the network and the clock only through Options.
package peer

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/membership"
	"twindisk/internal/platform/transport"
)

// A Connection ends with an error that wraps one of these if the peer has reported the cause.
var (
	ErrStopping = errors.New("the peer is stopping")
	// ErrDiskFailed means that the peer may have lost acknowledged writes, and ErrDiskFull that it has lost none.
	ErrDiskFailed  = errors.New("the peer's disk has failed")
	ErrDiskFull    = errors.New("the peer's disk is full")
	ErrDiskStalled = errors.New("the peer's disk has stalled")
	// ErrDiskSlow and ErrLinkSlow mean that the peer's copy takes much longer than this node's for the same writes.
	ErrDiskSlow = errors.New("the peer's disk is much slower than this node's")
	ErrLinkSlow = errors.New("the link is much slower than the disks")
)

// ErrLinkStalled ends a connection whose heartbeats arrive, but whose requests get no reply.
var ErrLinkStalled = errors.New("a volume's link has stalled")

// DisconnectReason tells the peer why this node ends the connection.
type DisconnectReason string

// The values of DisconnectReason.
const (
	Stopping    DisconnectReason = "stopping"
	DiskFailed  DisconnectReason = "disk-failed"
	DiskFull    DisconnectReason = "disk-full"
	DiskStalled DisconnectReason = "disk-stalled"
	DiskSlow    DisconnectReason = "disk-slow"
)

var disconnectErrors = map[DisconnectReason]error{
	Stopping: ErrStopping, DiskFailed: ErrDiskFailed, DiskFull: ErrDiskFull,
	DiskStalled: ErrDiskStalled, DiskSlow: ErrDiskSlow,
}

// Hello is the first message in each direction.
type Hello struct {
	Membership membership.Hello `json:"membership"`
	// IsServing means that the sender serves guests.
	IsServing bool `json:"is_serving,omitzero"`
	// NeedsComparison means that the sender is diverged, and has yet to compare its images with the receiver's.
	NeedsComparison bool `json:"needs_comparison,omitzero"`
	// SyncedPositions holds, by volume ID, the position that the sender knows the receiver to hold durably.
	SyncedPositions map[uint64]uint64 `json:"synced_positions,omitzero"`
	// Settings holds the configuration values that should be equal on both nodes.
	Settings map[string]string `json:"settings,omitzero"`
	// MinTakeoverTimeout is how long the receiver must wait for the sender before it takes over.
	MinTakeoverTimeout time.Duration `json:"min_takeover_timeout,omitzero"`
}

// Health accompanies every message.
type Health struct {
	// DiskStall is how long the sender's disk has made no progress. IsDiskBusy means that it is slow enough to explain late replies.
	DiskStall  time.Duration `json:"disk_stall,omitzero"`
	IsDiskBusy bool          `json:"is_disk_busy,omitzero"`
	// DiskDelay is the age of that disk's oldest operation.
	DiskDelay time.Duration `json:"disk_delay,omitzero"`
	// DiskQueueLength counts the primary's writes that wait for that disk.
	DiskQueueLength int `json:"disk_queue_length,omitzero"`
	// RequestsHandicap asks the receiver to activate its lag.Handicap, and IsHandicapped describes the sender's.
	RequestsHandicap bool `json:"requests_handicap,omitzero"`
	IsHandicapped    bool `json:"is_handicapped,omitzero"`
	// RoleReturn is not zero if either node waits to get the role back.
	RoleReturn RoleReturn `json:"role_return,omitzero"`
	// DiskFault repeats the reason of an earlier Disconnect until the sender is in sync again, because the end of a link may have overtaken that.
	DiskFault DisconnectReason `json:"disk_fault,omitzero"`
	// LacksWitness means that the sender's latest call to the witness failed.
	LacksWitness bool `json:"lacks_witness,omitzero"`
	// DeferredVolumeCount counts the sender's volumes with blocks that await a comparison in the background.
	DeferredVolumeCount int `json:"deferred_volume_count,omitzero"`
	// UnlinkedImage is the path of an open image of the sender that was removed or replaced.
	UnlinkedImage string `json:"unlinked_image,omitzero"`
	// CertificateExpiry is when the sender's certificate expires, in Unix seconds, or 0 if that is unknown.
	CertificateExpiry int64 `json:"certificate_expiry,omitzero"`
}

// RoleReturn is what decides when the role returns to a node that a fault of its disk has made the secondary.
type RoleReturn struct {
	// IsAwaited means that the sender is that node.
	IsAwaited bool `json:"is_awaited,omitzero"`
	// Delay is the pair's back-off, as the sender knows it.
	Delay       time.Duration `json:"delay,omitzero"`
	VMCount     int           `json:"vm_count,omitzero"`
	HasSnapshot bool          `json:"has_snapshot,omitzero"`
}

// Heartbeat is the part of a received message that concerns membership.
type Heartbeat struct {
	// Echo is the time at which this node sent the latest message that the peer has
	// accepted, or 0. The secondary's echo grants a lease that starts at that time.
	Echo time.Duration
	// Record, unless it is nil, is a record that the peer has stored.
	Record *membership.Record
}

// Owner is the node that uses a Connector.
type Owner interface {
	IsPrimary() bool
	GetHealth() Health
	// HandleOpen returns the Hello to send on a new connection.
	HandleOpen(c *Connection) Hello
	// HandleHello accepts the connection, or ends it by returning an error. After
	// membership.ErrRetry the next dial follows without backoff.
	HandleHello(c *Connection, sent, received Hello) error
	// HandleAccept follows a successful HandleHello. From now on, c carries calls.
	HandleAccept(c *Connection)
	// HandleHeartbeat precedes the echo and the handler of each message. An error prevents both, and ends the connection.
	HandleHeartbeat(c *Connection, heartbeat Heartbeat) error
	// HandleLinkActivity tells a secondary that the primary is alive although its heartbeats are late.
	HandleLinkActivity()
	// HandleLink receives a volume's connection that the peer has dialed for the ready connection c.
	HandleLink(c *Connection, linkID uint64, link transport.Connection)
	// HandleClose is called once per HandleOpen. c.Err() is the reason.
	HandleClose(c *Connection)
	// HandleDialResult reports how a dial has ended while no connection was open. err is that of the transport.Network.
	HandleDialResult(err error)
	// HandleOwnProgress follows each progress notice that this node sends, except its first.
	HandleOwnProgress()
	// HandlePeerProgress reports that the peer's process with the random processID is starting or stopping, and is not hung.
	HandlePeerProgress(processID uint64)
	// HandleBatchEnd follows each batch of the other calls, and each procedure's handler.
	HandleBatchEnd()
}

// Options configures a Connector.
type Options struct {
	Self      block.NodeID
	Owner     Owner
	Registry  *Registry
	Scheduler *task.Scheduler
	Network   transport.Network
	Random    *rand.Rand
	Logger    *slog.Logger
	// HoldSentinel is transport.SentinelHolder.Hold. If it is nil, the node uses no sentinels.
	HoldSentinel func(index int, sentinel transport.Connection)

	// TickInterval is the interval at which the owner calls Tick.
	TickInterval time.Duration
	// PeerTimeout bounds the secondary's silence, and TakeoverTimeout the primary's.
	PeerTimeout, TakeoverTimeout, DiskTimeout time.Duration
}
