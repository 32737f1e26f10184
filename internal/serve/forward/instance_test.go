package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
	"twindisk/internal/platform/transport"
	"twindisk/internal/serve/token"
)

const realInstance, spareInstance = 7, 8

func (n *virtualNode) promote() {
	n.scheduler.Post(func() { n.scheduler.Go(func(t *task.Task) { n.SetExports(t, nil) }) })
	n.RunFor(virtualPeerTimeout / 4)
}

func (n *virtualNode) startAccepting() {
	n.WrapNetwork().Accept(func(transport.ConnectionHeader, transport.Connection) {})
	n.RunFor(time.Millisecond)
}

// connectLane reports whether the node keeps the first lane of instance, which sends calls.
func (n *virtualNode) connectLane(instance uint64, calls ...string) bool {
	stream := &scriptedStream{}
	for _, call := range calls {
		stream.input = appendFrame(stream.input, header{frameType: frameCall}, []byte(call))
	}
	n.scheduler.Post(func() { n.acceptLane(transport.ConnectionHeader{ControlID: instance * laneCount}, stream) })
	n.RunFor(50 * time.Millisecond)
	return !stream.isClosed
}

func TestSpareCannotReplaceTheReportOfAPeerWithClients(t *testing.T) {
	const busyCall, idleCall = `{"op":"heartbeat","report":{"used_volume_ids":[5]}}`, `{"op":"heartbeat"}`
	n := newVirtualNode(t)
	n.promote()
	require.True(t, n.connectLane(realInstance, busyCall))
	n.RunFor(virtualTakeoverTimeout - time.Second)
	require.False(t, n.connectLane(spareInstance, idleCall))
	require.ErrorIs(t, n.CheckUnusedByPeer(5), token.ErrUsedByPeer)

	require.True(t, n.connectLane(realInstance, idleCall), "a restarted daemon was refused")
	require.False(t, n.connectLane(spareInstance, idleCall))
	n.RunFor(virtualPeerTimeout)
	require.True(t, n.connectLane(spareInstance, busyCall), "the successor of a silent instance without clients was refused")
	n.RunFor(virtualTakeoverTimeout)
	require.True(t, n.connectLane(realInstance, idleCall), "the successor of a silent instance was refused")
}

func TestPeerInstanceOutlastsARoleChangeAndARestart(t *testing.T) {
	secondary := newVirtualNode(t)
	require.True(t, secondary.connectLane(spareInstance))
	primary := &scriptedStream{input: appendFrame(nil, header{frameType: frameReady, id: realInstance}, nil)}
	secondary.scheduler.Post(func() { secondary.lanes[0].client.handleDialed(primary, nil) })
	secondary.RunFor(50 * time.Millisecond)
	require.Nil(t, secondary.lanes[0].server.connection, "the spare's lane awaits the promotion")

	restarted := newVirtualNode(t)
	*restarted.options.Instances = *secondary.options.Instances
	restarted.startAccepting()
	for _, n := range []*virtualNode{secondary, restarted} {
		n.promote()
		require.False(t, n.connectLane(spareInstance))
		require.True(t, n.connectLane(realInstance))
	}
}

func TestPeerIsNotSilentWhileItCannotCall(t *testing.T) {
	for name, endSlowStart := range map[string]func(*virtualNode){
		"BeforeAccept":    (*virtualNode).startAccepting,
		"BeforePromotion": func(n *virtualNode) { n.connectLane(realInstance) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newVirtualNode(t)
			n.RunFor(virtualTakeoverTimeout)
			endSlowStart(n)
			n.promote()
			require.ErrorIs(t, n.CheckUnusedByPeer(5), token.ErrPeerUsageUnknown)
			n.RunFor(virtualTakeoverTimeout)
			require.NoError(t, n.CheckUnusedByPeer(5))
		})
	}
}
