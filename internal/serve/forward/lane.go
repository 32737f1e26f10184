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
	// A lane is busy from busyRate requests a second.
	busyRate = 1000
)

// lane is a loop with both ends of a connection. The node's role decides which of them is enabled.
type lane struct {
	eventloop.Executor
	client *client
	server *server
	// requestCount is that of both ends at the latest tick, and isBusy the latest argument of Options.OnLoadChange.
	requestCount uint64
	isBusy       bool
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

// getLaneIndex includes the upper half of volumeID, since the catalog's IDs are all odd.
func getLaneIndex(volumeID uint64) uint64 { return (volumeID ^ volumeID>>32) % laneCount }

func (e *Endpoint) getLane(volumeID uint64) *lane { return e.lanes[getLaneIndex(volumeID)] }

func (l *lane) tick() {
	l.client.tick()
	l.server.announceReady()
	l.reportLoad()
	l.After(l.client.options.getTickInterval(), l.tick)
}

func (l *lane) reportLoad() {
	options, count := l.client.options, l.client.lastID+l.server.requestCount
	isBusy := float64(count-l.requestCount) >= busyRate*options.getTickInterval().Seconds()
	if isBusy != l.isBusy && options.OnLoadChange != nil {
		options.OnLoadChange(isBusy)
	}
	l.isBusy, l.requestCount = isBusy, count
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
