package forward

import (
	"errors"
	"time"

	"twindisk/internal/platform/transport"
	"twindisk/internal/serve/token"
)

// This file admits the lanes of one instance of the peer. A spare server may have the peer's key, and its report
// would end the tokens of the real peer's clients.

var errInstanceChanged = errors.New("another instance of the peer has connected")

// Instances identifies the run directories of both nodes. It must outlive the process, but not the boot.
type Instances struct {
	// Self is random, and below InstanceLimit. Peer is 0 until the Endpoint has heard of one.
	Self, Peer uint64
}

// InstanceLimit leaves room for a lane's index in the ControlID of its connection.
const InstanceLimit = 1 << 62

// beginAccepting starts the peer's timeouts, which must not run while this node's start keeps its lanes out.
func (e *Endpoint) beginAccepting() {
	e.arbiter.RecordPeerContact()
	if e.options.Instances.Peer != 0 {
		e.reserveLanes(e.options.PeerTimeout)
	}
}

// reserveLanes refuses all instances but Instances.Peer for duration.
func (e *Endpoint) reserveLanes(duration time.Duration) {
	e.reservedUntil = e.options.Scheduler.Now() + duration
}

// recordPrimary follows each frameReady. That comes from the peer's address, so it overrides a reservation.
func (e *Endpoint) recordPrimary(instance uint64) {
	e.arbiter.RecordPeerContact()
	e.setPeerInstance(instance)
	e.reserveLanes(e.options.PeerTimeout)
}

// recordPeerReport keeps the lanes for an instance with clients until the arbiter would end their tokens in any case.
func (e *Endpoint) recordPeerReport(report token.Report) {
	if len(report.UsedVolumeIDs) > 0 {
		e.reserveLanes(e.options.TakeoverTimeout)
	} else {
		e.reserveLanes(e.options.PeerTimeout)
	}
}

func (e *Endpoint) setPeerInstance(instance uint64) {
	if e.options.Instances.Peer == instance {
		return
	}
	e.options.Instances.Peer = instance
	for _, l := range e.lanes {
		l.Post(func() { l.server.closeConnection(errInstanceChanged) })
	}
}

func (e *Endpoint) acceptLane(header transport.ConnectionHeader, connection transport.Connection) {
	instance, now := header.ControlID/laneCount, e.options.Scheduler.Now()
	if instance != e.options.Instances.Peer && now < e.reservedUntil {
		if instance != e.refusedInstance {
			e.options.Logger.Warn("refusing to forward for a second server with the peer's key, unless the first stays silent")
		}
		e.refusedInstance = instance
		connection.Close()
		return
	}
	e.setPeerInstance(instance)
	e.reservedUntil = max(e.reservedUntil, now+e.options.PeerTimeout)
	if !e.isPrimary { // The peer dials again after each PeerTimeout, and cannot send a call yet.
		e.arbiter.RecordPeerContact()
	}
	l := e.lanes[header.ControlID%laneCount]
	l.Post(func() { l.server.acceptConnection(connection) })
}
