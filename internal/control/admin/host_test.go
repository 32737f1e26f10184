package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHostsAreCompared(t *testing.T) {
	hooks, web := []string{"on_check", "on_promote"}, VM{Name: "web", Digest: "1"}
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
		"extra":           {peer: &Host{Hooks: hooks, VMs: []VM{web, {Name: "db"}}, HasVMList: true}, problem: "VM db is not defined on node a"},
		"down":            {peer: &Host{Hooks: hooks, VMs: []VM{{Name: "web", Digest: "1", IsDown: true}}, HasVMList: true}, problem: "VM web is defined but does not run"},
		"different":       {peer: &Host{Hooks: hooks, VMs: []VM{{Name: "web", Digest: "2"}}, HasVMList: true}, warning: "different definitions of VM web"},
		"low space":       {peer: &Host{Hooks: hooks, Space: Space{TotalBytes: 100 << 30, FreeBytes: 9 << 30, UnallocatedBytes: 10 << 30}}, warning: "node b's data directory has only 9.0 GiB"},
		"thick volumes":   {peer: &Host{Hooks: hooks, Space: Space{TotalBytes: 100 << 30, FreeBytes: 1 << 30}}},
	} {
		t.Run(name, func(t *testing.T) {
			var status Status
			status.AddHosts(own, test.peer)
			require.Equal(t, test.problem != "", status.HasVMProblem)
			requireOnly(t, test.problem, status.Problems)
			requireOnly(t, test.warning, status.Warnings)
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
