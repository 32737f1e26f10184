package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHostsAreCompared(t *testing.T) {
	hooks, web := []string{"on_check", "on_promote"}, VM{Name: "web", Digest: "1", State: VMOff}
	own := Host{Hooks: hooks, VMs: []VM{web}, HasVMList: true}
	for name, test := range map[string]struct {
		peer             *Host
		problem, warning string
	}{
		"equal":           {peer: &own},
		"away":            {},
		"not checked yet": {peer: &Host{Hooks: hooks}},
		"no hooks":        {peer: &Host{}, problem: "node b lacks the hook on_check, on_promote,"},
		"no definition":   {peer: &Host{Hooks: hooks, HasVMList: true}, problem: "VM web is not defined on node b"},
		"extra":           {peer: &Host{Hooks: hooks, VMs: []VM{web, {Name: "db", Digest: "2", State: VMOff}}, HasVMList: true}, problem: "VM db is not defined on node a"},
		"down":            {peer: &Host{Hooks: hooks, VMs: []VM{{Name: "web", Digest: "1", State: VMCrashed}}, HasVMList: true, IsPromoted: true}, problem: "VM web is defined but does not run"},
		"different":       {peer: &Host{Hooks: hooks, VMs: []VM{{Name: "web", Digest: "2", State: VMOff}}, HasVMList: true}, warning: "different definitions of VM web"},
		"low space":       {peer: &Host{Hooks: hooks, Space: Space{TotalBytes: 100 << 30, FreeBytes: 9 << 30, UnallocatedBytes: 10 << 30}}, warning: "node b's data directory has only 9.0 GiB"},
		"thick volumes":   {peer: &Host{Hooks: hooks, Space: Space{TotalBytes: 100 << 30, FreeBytes: 1 << 30}}},
	} {
		t.Run(name, func(t *testing.T) {
			var status Status
			status.AddHosts(own, test.peer, nil)
			require.Equal(t, test.problem != "", status.HasVMProblem)
			requireOnly(t, test.problem, status.Problems)
			requireOnly(t, test.warning, status.Warnings)
		})
	}
}

func TestVMHasOneStateInThePair(t *testing.T) {
	for name, c := range map[string]struct {
		a, b, expected VMState
		isStopped      bool
		node, problem  string
	}{
		"on the secondary":  {a: VMDown, b: VMRunning, expected: VMRunning, node: "b"},
		"migrating":         {a: VMPaused, b: VMMigrating, expected: VMPaused, node: "a"},
		"off":               {a: VMDown, b: VMOff, expected: VMOff, node: "b"},
		"down":              {a: VMDown, b: VMDown, expected: VMDown, problem: "does not run"},
		"crashed":           {a: VMDown, b: VMCrashed, expected: VMCrashed, node: "b", problem: "does not run"},
		"waiting":           {a: VMWaiting, b: VMDown, expected: VMWaiting, node: "a", problem: "has started no disk"},
		"stopped":           {a: VMCrashed, b: VMDown, isStopped: true, expected: VMStopped},
		"stopped, but runs": {a: VMRunning, b: VMDown, isStopped: true, expected: VMRunning, node: "a", problem: "keeps it off"},
	} {
		t.Run(name, func(t *testing.T) {
			var stoppedNames []string
			if c.isStopped {
				stoppedNames = []string{"web"}
			}
			status := Status{Role: Primary}
			status.AddHosts(Host{VMs: []VM{{Name: "web", Digest: "1", State: c.a}}, HasVMList: true, IsPromoted: true},
				&Host{VMs: []VM{{Name: "web", Digest: "1", State: c.b}}, HasVMList: true}, stoppedNames)
			require.Len(t, status.VMs, 1)
			require.Equal(t, c.expected, status.VMs[0].State)
			if require.Equal(t, c.node != "", status.VMs[0].Node != nil); c.node != "" {
				require.Equal(t, c.node, status.VMs[0].Node.String())
			}
			requireOnly(t, c.problem, status.Problems)
		})
	}
}

// requireOnly requires one line that contains phrase, or none if that is empty.
func requireOnly(t *testing.T, phrase string, lines []string) {
	if phrase == "" {
		require.Empty(t, lines)
		return
	}
	require.Len(t, lines, 1)
	require.Contains(t, lines[0], phrase)
}

func TestSecondaryWithoutPeerDoesNotReportVMsAsDown(t *testing.T) {
	own := Host{VMs: []VM{{Name: "mail", State: VMDown}, {Name: "web", State: VMDown}}, PeerVMs: []string{"web"}}
	for role, expected := range map[Role]VMState{Secondary: VMUnknown, Primary: VMDown} {
		status := Status{Role: role}
		status.AddHosts(own, nil, nil)
		require.Equal(t, expected, status.FindVM("mail").State)
		require.Equal(t, VMRunning, status.FindVM("web").State)
	}
}
