package main

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/test/support/rpctest"
)

func TestFailedMigrationSaysWhereTheVMRuns(t *testing.T) {
	for _, test := range []struct {
		after    admin.VMStatus
		expected string
	}{
		{admin.VMStatus{State: admin.VMRunning, Node: new(block.NodeA)}, "(?s)VM web has not moved: interrupted.*Migrated 0 of 1"},
		{admin.VMStatus{State: admin.VMMigrating, Node: new(block.NodeB)}, "(?s)VM web has not moved: interrupted.*Migrated 0 of 1"},
		{admin.VMStatus{State: admin.VMRunning, Node: new(block.NodeB)}, "(?s)VM web runs on the other node.*: interrupted.*Migrated 1 of 1"},
	} {
		service := &rpctest.Service{}
		service.Status = admin.Status{HasPerVMHooks: true, VMs: []admin.VMStatus{{Name: "web", State: admin.VMRunning, Node: new(block.NodeA)}}}
		service.Intercept = func(_ context.Context, call string, _ func(admin.Progress)) error {
			if !strings.Contains(call, string(admin.MigrateVM)) {
				return nil
			}
			test.after.Name = "web"
			service.Status.VMs = []admin.VMStatus{test.after}
			return errors.New("interrupted")
		}
		var output bytes.Buffer
		root := newRootCommand()
		root.SetOut(&output)
		root.SetErr(&output)
		require.Equal(t, 1, executeCommand(t.Context(), root, []string{"vms", "migrate", "web", "--config", startFakeNode(t, service)}), "%s", &output)
		require.Regexp(t, test.expected, output.String())
	}
}

func TestMigrationOfAllVMsKeepsThoseOfThisNodeOff(t *testing.T) {
	service := &rpctest.Service{}
	service.Status = admin.Status{Node: block.NodeB, HasPerVMHooks: true, VMs: []admin.VMStatus{
		{Name: "mail", State: admin.VMSaved, Node: new(block.NodeB)}, {Name: "remote", State: admin.VMOff, Node: new(block.NodeA)},
		{Name: "web", State: admin.VMOff, Node: new(block.NodeB)},
	}}
	root := newRootCommand()
	root.SetOut(t.Output())
	root.SetErr(t.Output())
	require.Zero(t, executeCommand(t.Context(), root, []string{"vms", "migrate", "--all", "--config", startFakeNode(t, service)}))
	calls := strings.Join(service.ListCalls(), "\n")
	require.Regexp(t, `(?s)stop mail.*stop web`, calls)
	require.NotContains(t, calls, "remote")
}
