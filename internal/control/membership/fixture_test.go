package membership

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

const tickInterval = 50 * time.Millisecond

// fixture is a witness, one clock, and the nodes a and b. A test may start copies of either.
type fixture struct {
	*testing.T
	a, b    *testNode
	witness Snapshot
	now     time.Duration
	// hosts holds where the next process of each node runs.
	hosts [2]Host
	// lastID makes instances and incarnations unique.
	lastID uint64
}

// testNode runs a Machine. Its disk is the state that it last stored.
type testNode struct {
	*Machine
	f *fixture
}

// newFixture returns a connected pair that is in sync, with node a as the primary.
func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, now: time.Minute}
	f.hosts = [2]Host{{HardwareID: "server-a", Address: "a"}, {HardwareID: "server-b", Address: "b"}}
	f.restoreWitness(Snapshot{})
	f.a, f.b = f.start(block.NodeA, State{Disk: "disk-a"}, VolatileState{}), f.start(block.NodeB, State{Disk: "disk-b"}, VolatileState{})
	_, err := f.connect(f.a, f.b)
	require.ErrorContains(t, err, "no record yet")
	f.run(time.Second, f.a, f.b)
	f.resync(f.a, f.b)
	f.run(3*time.Second, f.a, f.b)
	require.Equal(t, block.Permission{Serve: true}, f.a.getPermission())
	require.Empty(t, append(f.a.ListProblems(f.now), f.b.ListProblems(f.now)...))
	return f
}

// newDegradedFixture returns a pair whose node a serves alone. Node b has not learned of that.
func newDegradedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.disconnect()
	f.run(2*time.Second, f.a)
	require.Equal(t, block.Permission{Serve: true, IsStandalone: true, IsSoleAuthority: true}, f.a.getPermission())
	return f
}

func (f *fixture) start(id block.NodeID, state State, volatile VolatileState) *testNode {
	f.lastID++
	config := Config{
		Self: id, NewInstance: Instance(f.lastID), BootID: "boot",
		PeerAddress: f.hosts[id.Peer()].Address, HardwareID: f.hosts[id].HardwareID,
		PeerTimeout: time.Second / 2, TakeoverTimeout: 3 * time.Second, CatchUpTimeout: 10 * time.Second,
	}
	f.now += tickInterval
	n := &testNode{Machine: New(config, state, volatile, f.now), f: f}
	n.StartTimeouts(f.now)
	return n
}

// restoreWitness starts a new incarnation with the content of backup.
func (f *fixture) restoreWitness(backup Snapshot) {
	f.lastID++
	f.witness = backup
	f.witness.Incarnation = fmt.Sprint("incarnation-", f.lastID)
}

// applySwap is the witness's part of a SwapRecord.
func (f *fixture) applySwap(action Action) {
	if w := &f.witness; w.Matches(&action.Expected) {
		w.Record, w.Lease = action.Next, action.Lease
	}
}

// run lets nodes run for duration. If two of them have a session, it is with each other.
func (f *fixture) run(duration time.Duration, nodes ...*testNode) {
	for deadline := f.now + duration; f.now < deadline; f.now += tickInterval {
		if len(nodes) == 2 {
			f.exchangeHeartbeats(nodes[0], nodes[1])
		}
		for _, n := range nodes {
			if action := n.getNextSwap(); action.Kind == SwapRecord {
				f.applySwap(action)
				n.observe()
				n.store()
			}
		}
	}
}

func (f *fixture) exchangeHeartbeats(first, second *testNode) {
	if first.HasSession() && second.HasSession() {
		first.Adopt(second.stored.Record, f.now)
		second.Adopt(first.stored.Record, f.now)
	}
	isOpen := first.HasSession() && second.HasSession()
	for _, n := range []*testNode{first, second} {
		if !isOpen {
			n.Disconnect()
		} else if n.RecordContact(f.now); n.IsPrimary() {
			n.RenewPeerLease(f.now)
		}
	}
}

// connect repeats the hellos until they are current.
func (f *fixture) connect(first, second *testNode) (Plan, error) {
	for {
		first.Disconnect()
		second.Disconnect()
		firstHello, secondHello := first.GetHello(), second.GetHello()
		firstPlan, firstErr := first.Connect(firstHello, secondHello, f.now)
		secondPlan, secondErr := second.Connect(secondHello, firstHello, f.now)
		first.store()
		second.store()
		err := errors.Join(firstErr, secondErr)
		if err == nil {
			require.Equal(f, firstPlan, secondPlan)
		}
		if !errors.Is(err, ErrRetry) {
			return firstPlan, err
		}
	}
}

// confirm connects nodes that must await a new term, and runs them until they have it.
func (f *fixture) confirm(first, second *testNode) {
	f.now += 2 * PeerLeaseDuration
	plan, err := f.connect(first, second)
	require.NoError(f, err)
	require.True(f, plan.AwaitsNewTerm)
	for deadline := f.now + 2*WitnessLeaseDuration; first.HasSession() || second.HasSession(); f.run(tickInterval, first, second) {
		require.False(f, first.getPermission().Serve || second.getPermission().Serve || f.now > deadline)
	}
}

// resync connects the nodes and makes both up to date.
func (f *fixture) resync(first, second *testNode) {
	plan, err := f.connect(first, second)
	require.NoError(f, err)
	require.False(f, plan.AwaitsNewTerm)
	for _, n := range []*testNode{first, second} {
		n.StartMirroring(f.now)
		n.RecordLinkOpen(f.now)
		n.BeginRejoin()
		n.FinishResync()
		n.LearnPeerCheckpoint(0)
		n.store()
	}
}

func (f *fixture) disconnect() {
	f.a.Disconnect()
	f.b.Disconnect()
}

// beginRejoin resyncs the excluded node b, and returns node a's stored, unsent rejoin.
func (f *fixture) beginRejoin() Action {
	f.resync(f.a, f.b)
	swap := f.a.awaitNewRecord()
	require.Equal(f, Rejoin, f.a.stored.Pending)
	return swap
}

// requireNeverServes runs n for longer than every timeout.
func (f *fixture) requireNeverServes(n *testNode, others ...*testNode) {
	for deadline := f.now + 3*WitnessLeaseDuration; f.now < deadline; {
		for _, other := range others {
			f.run(tickInterval, other)
		}
		f.run(tickInterval, n)
		require.False(f, n.getPermission().Serve, "node %s serves with the record %+v", n.config.Self, n.state.Record)
	}
}

func (n *testNode) getPermission() block.Permission { return n.GetPermission(n.f.now) }
func (n *testNode) store()                          { n.SetStored(n.GetState()) }
func (n *testNode) observe()                        { n.ObserveWitness(n.f.witness, nil, n.f.now) }

// restart returns the next process of the same boot.
func (n *testNode) restart() *testNode {
	return n.f.start(n.config.Self, n.stored, n.GetVolatileState())
}

// clone returns a process with a copy of the disk. To the others it looks like the node after a reboot.
func (n *testNode) clone() *testNode { return n.f.start(n.config.Self, n.stored, VolatileState{}) }

// getNextSwap executes the node's other actions, and returns its swap or NoAction.
func (n *testNode) getNextSwap() Action {
	for {
		action := n.Next(n.f.now)
		switch {
		case action.Kind == ReadWitness:
			n.observe()
		case action.Kind == SyncVolumes:
			n.FinishSync()
		case action.Kind == SwapRecord || n.stored == n.state:
			return action
		}
		n.store()
	}
}

// awaitNewRecord runs the node until it sends a swap that is no renewal, and returns that. The node sees it time out.
func (n *testNode) awaitNewRecord() Action {
	f := n.f
	for deadline := f.now + time.Minute; ; f.now += tickInterval {
		require.Less(f, f.now, deadline, "node %s sends no swap", n.config.Self)
		switch action := n.getNextSwap(); {
		case action.Kind == NoAction:
		case action.IsRenewal():
			f.applySwap(action)
			n.observe()
		default:
			n.ObserveWitness(Snapshot{}, errors.New("timeout"), f.now)
			return action
		}
	}
}
