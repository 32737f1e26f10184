package world

import (
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/platform/transport"
)

// Network is the link between the two hosts. It does not carry witness traffic.
type Network struct {
	// BitFlipRate is the probability that one bit is inverted in the bytes that
	// arrive together on a volume connection. It may be changed at any time.
	BitFlipRate float64
	// FailedAt is the time of the latest bit flip or injected reset, either of which loses the frames in flight.
	FailedAt time.Duration
	// BitFlipCount is the number of bits inverted so far.
	BitFlipCount int

	world *World
	// isCut, isControlCut and isLinkCut are indexed by the sending node.
	isCut, isControlCut, isLinkCut [2]bool
	// stalled holds the endpoints whose output waits for a cut to heal or a host to boot.
	stalled []*endpoint
	// resetLanes holds one end of each lane that was reset since EndLinksOfUnusedResetLanes.
	resetLanes []*endpoint
}

// Cut stops traffic in both directions. Connections stay open, and their data
// arrives in order after Heal.
func (n *Network) Cut() {
	n.CutFrom(block.NodeA)
	n.CutFrom(block.NodeB)
}

// CutFrom stops the traffic that sender sends. Neither node can connect meanwhile.
func (n *Network) CutFrom(sender block.NodeID) {
	n.world.Tracef("network: cut from %s", sender)
	n.isCut[sender] = true
}

// IsCutFrom reports whether CutFrom is in effect for sender.
func (n *Network) IsCutFrom(sender block.NodeID) bool { return n.isCut[sender] }

// CutControlFrom stops what sender sends on established control connections only, as TCP's
// retransmission backoff does on a saturated link.
func (n *Network) CutControlFrom(sender block.NodeID) {
	n.world.Tracef("network: control connection cut from %s", sender)
	n.isControlCut[sender] = true
}

// CutLinkFrom stops what sender sends on the volumes' established connections only, as a switch that drops large frames does.
func (n *Network) CutLinkFrom(sender block.NodeID) {
	n.world.Tracef("network: link cut from %s", sender)
	n.isLinkCut[sender] = true
}

// Heal ends all cuts.
func (n *Network) Heal() {
	n.world.Tracef("network: healed")
	n.isCut, n.isControlCut, n.isLinkCut = [2]bool{}, [2]bool{}, [2]bool{}
	n.retransmit()
}

// ResetRandomConnection fails one open connection at one end, and at the other end
// when the reset arrives there. It returns false if no connection is open.
func (n *Network) ResetRandomConnection() bool {
	candidates := n.listOpenEndpoints()
	if len(candidates) == 0 {
		return false
	}
	n.resetConnection(candidates[n.world.noise.IntN(len(candidates))])
	return true
}

func (n *Network) listOpenEndpoints() (endpoints []*endpoint) {
	for _, host := range n.world.Hosts {
		if host.process != nil {
			endpoints = append(endpoints, host.process.endpoints...)
		}
	}
	return slices.DeleteFunc(endpoints, func(end *endpoint) bool { return end.isShutDown || end.inputError != nil })
}

func (n *Network) resetConnection(end *endpoint) {
	n.world.Tracef("%s: connection %+v is reset", end.process.Host.Node, end.header)
	if end.header.LinkID > mainLinkID {
		n.resetLanes = append(n.resetLanes, end)
	}
	end.input, n.FailedAt = nil, n.world.Now()
	end.fail(unix.ECONNRESET)
	end.abort()
}

func (n *Network) retransmit() {
	for _, end := range n.stalled {
		n.world.After(n.world.DrawDelay(n.world.config.RetransmitDelay), end.boundArrive)
	}
	n.stalled = nil
}

// networkClient implements transport.Network.
type networkClient struct{ process *Process }

func (c networkClient) Accept(receive func(transport.ConnectionHeader, transport.Connection)) {
	c.process.receive = receive
}

// Dial fails with transport.ErrRefused if the peer's host is reachable and has no
// process that has called Accept. It times out if that process is paused, as a TLS
// handshake does.
func (c networkClient) Dial(header transport.ConnectionHeader, done func(transport.Connection, error)) {
	w, dialer := c.process.world, c.process
	peerHost := dialer.Host.getPeer()
	deadline := w.now + w.config.DialTimeout
	finish := func(connection transport.Connection, err error) {
		if w.IsTracing() {
			w.Tracef("%s: dial %+v: error %v", dialer.Host.Node, header, err)
		}
		w.schedule(w.DrawDelay(w.config.NetworkDelay), event{process: dialer, callback: func() { done(connection, err) }})
	}
	var attempt func()
	attempt = func() {
		listener := peerHost.process
		switch {
		case dialer.isDead:
		case w.now >= deadline:
			finish(nil, os.ErrDeadlineExceeded)
		case w.Network.isCut != [2]bool{} || dialer.Host.isClone || !peerHost.isOn || listener != nil && listener.isPaused:
			w.After(min(w.DrawDelay(w.config.RetransmitDelay), deadline-w.now), attempt)
		case listener == nil || listener.receive == nil:
			finish(nil, transport.ErrRefused)
		default:
			local, remote := newEndpoint(dialer, header), newEndpoint(listener, header)
			local.peer, remote.peer = remote, local
			w.schedule(w.DrawDelay(w.config.NetworkDelay), event{process: listener, callback: func() { listener.receive(header, remote) }})
			finish(local, nil)
		}
	}
	w.After(w.DrawDelay(w.config.NetworkDelay), attempt)
}
