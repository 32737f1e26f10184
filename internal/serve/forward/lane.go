package forward

import (
	"math"

	"twindisk/internal/base/eventloop"
	"twindisk/internal/platform/transport"
)

const (
	// laneCount is the number of cores that can encrypt at once. It is part of the protocol.
	laneCount = 4
	// linkID marks a lane's connection, whose ControlID is the lane's index. It lies between the IDs of the
	// replication link and those of the sentinels.
	linkID = math.MaxInt64
)

// lane is a loop with both ends of a connection. The node's role decides which of them is enabled.
type lane struct {
	eventloop.Executor
	client *client
	server *server
}

func (e *Endpoint) startLane(index uint64) *lane {
	executor := e.options.NewExecutor()
	l := &lane{Executor: executor, client: newClient(&e.options, executor), server: newServer(&e.options, executor)}
	l.client.header = transport.ConnectionHeader{ControlID: index, LinkID: linkID}
	l.client.onContact = func() { e.options.Scheduler.Post(e.arbiter.RecordPeerContact) }
	l.server.executeCall = e.executePeerCall
	l.Post(l.client.enable)
	l.Post(l.tick)
	return l
}

func (e *Endpoint) getLane(volumeID uint64) *lane { return e.lanes[volumeID%laneCount] }

func (l *lane) tick() {
	l.client.tick()
	l.server.announceReady()
	l.After(l.client.options.getTickInterval(), l.tick)
}

// WrapNetwork returns Options.Network for its other user, whose Accept then also accepts the lanes' connections.
func (e *Endpoint) WrapNetwork() transport.Network { return sharedNetwork{e.options.Network, e.lanes} }

type sharedNetwork struct {
	transport.Network
	lanes []*lane
}

func (n sharedNetwork) Accept(receive func(transport.ConnectionHeader, transport.Connection)) {
	n.Network.Accept(func(header transport.ConnectionHeader, connection transport.Connection) {
		switch {
		case header.LinkID != linkID:
			receive(header, connection)
		case header.ControlID >= laneCount:
			connection.Close()
		default:
			l := n.lanes[header.ControlID]
			l.Post(func() { l.server.acceptConnection(connection) })
		}
	})
}
