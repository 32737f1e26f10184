package forward

import (
	"cmp"
	"math"
	"sync/atomic"

	"twindisk/internal/base/eventloop"
	"twindisk/internal/platform/transport"
)

const (
	// laneCount is the number of cores that can encrypt at once. It is part of the protocol.
	laneCount = 4
	// linkID marks a lane's connection, whose ControlID is Instances.Self * laneCount plus the lane's index.
	// It lies between the IDs of the replication link and those of the sentinels.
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
	// failure is nil if the enabled end was connected at the latest tick.
	failure atomic.Pointer[error]
}

func (e *Endpoint) startLane(index uint64) *lane {
	executor := e.options.NewExecutor()
	l := &lane{Executor: executor, client: newClient(&e.options, executor), server: newServer(&e.options, executor)}
	l.client.header = transport.ConnectionHeader{ControlID: e.options.Instances.Self*laneCount + index, LinkID: linkID}
	l.client.onContact = func(instance uint64) { e.options.Scheduler.Post(func() { e.recordPrimary(instance) }) }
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
	l.publishFailure()
	l.After(l.client.options.getTickInterval(), l.tick)
}

func (l *lane) publishFailure() {
	switch {
	case l.client.isReady, l.server.isEnabled && l.server.connection != nil:
		l.failure.Store(nil)
	case l.server.isEnabled:
		l.failure.Store(&errNotDialed)
	default:
		l.failure.Store(new(cmp.Or(l.client.failure, errPrimarySilent)))
	}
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
func (e *Endpoint) WrapNetwork() transport.Network { return sharedNetwork{e.options.Network, e} }

type sharedNetwork struct {
	transport.Network
	endpoint *Endpoint
}

func (n sharedNetwork) Accept(receive func(transport.ConnectionHeader, transport.Connection)) {
	scheduler := n.endpoint.options.Scheduler
	scheduler.Post(n.endpoint.beginAccepting)
	n.Network.Accept(func(header transport.ConnectionHeader, connection transport.Connection) {
		if header.LinkID == linkID {
			scheduler.Post(func() { n.endpoint.acceptLane(header, connection) })
		} else {
			receive(header, connection)
		}
	})
}
