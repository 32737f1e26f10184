package membership

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requireDoubt connects the nodes, and requires that they change nothing at the witness until an operator confirms the pair.
func (f *fixture) requireDoubt(primary, secondary *testNode, doubt string) {
	f.now += 2 * PeerLeaseDuration
	_, err := f.connect(primary, secondary)
	require.NoError(f, err)
	before := f.witness
	for deadline := f.now + 3*WitnessLeaseDuration; f.now < deadline; f.run(tickInterval, primary, secondary) {
		require.False(f, primary.getPermission().Serve || secondary.getPermission().Serve)
	}
	require.Equal(f, before, f.witness)
	require.Contains(f, strings.Join(primary.ListProblems(f.now), "\n"), doubt)
	require.ErrorIs(f, secondary.ConfirmPair(f.now), ErrNoDoubt)
}

// confirmPair runs the command on a node that must be waiting for it.
func (n *testNode) confirmPair() {
	n.f.run(2*tickInterval, n)
	require.NoError(n.f, n.ConfirmPair(n.f.now))
}

func (f *fixture) requireService(primary, secondary *testNode) {
	f.resync(primary, secondary)
	f.run(3*time.Second, primary, secondary)
	require.True(f, primary.getPermission().Serve)
	require.Equal(f, f.hosts, f.witness.Record.Hosts)
}

func TestCopiesOfBothNodesWaitForAnOperator(t *testing.T) {
	for name, hosts := range map[string][2]Host{
		"other addresses":            {{"server-a", "copy-a"}, {"server-b", "copy-b"}},
		"a cloned network":           {{"copy-a", "a"}, {"copy-b", "b"}},
		"one change of each kind":    {{"copy-a", "a"}, {"server-b", "copy-b"}},
		"servers without a firmware": {{"", "copy-a"}, {"", "copy-b"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.hosts = hosts
			first, second := f.a.clone(), f.b.clone()
			for range 2 { // A clean stop erases no evidence.
				f.requireDoubt(first, second, copiesDoubt)
				for _, n := range []*testNode{first, second} {
					n.Stop()
					n.store()
				}
				first, second = first.clone(), second.clone()
			}

			f.requireDoubt(first, second, copiesDoubt)
			first.confirmPair()
			f.confirm(first, second)
			f.requireService(first, second)
		})
	}
}

func TestRebootedPairNeedsNoOperatorUnlessBothNodesHaveChanged(t *testing.T) {
	for name, move := range map[string]func(f *fixture){
		"one server is replaced":       func(f *fixture) { f.hosts[1] = Host{"new-b", "new-b"} },
		"the hardware IDs are unknown": func(f *fixture) { f.hosts[0].HardwareID, f.hosts[1].HardwareID = "", "" },
		"both have moved before, without a reboot": func(f *fixture) {
			f.hosts[0].Address, f.hosts[1].Address = "new-a", "new-b"
			f.a, f.b = f.a.restart(), f.b.restart()
			f.requireService(f.a, f.b)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			move(f)
			f.a, f.b = f.a.clone(), f.b.clone()
			f.confirm(f.a, f.b)
			f.requireService(f.a, f.b)
		})
	}
}

func TestLostDegradedRecordWaitsForAnOperatorOnceTheLeaseHasExpired(t *testing.T) {
	for name, writesRecordBack := range map[string]bool{"missing": false, "written back": true} {
		t.Run(name, func(t *testing.T) {
			f := newDegradedFixture(t)
			backup := f.a.stored
			f.run(5*time.Second, f.a)
			f.now += WitnessLeaseDuration
			if f.restoreWitness(Snapshot{}); writesRecordBack {
				f.requireNeverServes(f.a)
				require.Equal(t, backup.Record, f.witness.Record)
			}
			restored := f.start(f.a.config.Self, backup, VolatileState{})
			f.requireDoubt(restored, f.b, lostRecordDoubt)

			restored.confirmPair()
			f.confirm(restored, f.b)
			f.requireService(restored, f.b)
		})
	}
}
