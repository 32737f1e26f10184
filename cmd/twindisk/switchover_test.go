package main

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/test/support/rpctest"
)

func newPrimaryStatus(vms ...admin.VMStatus) admin.Status {
	return admin.Status{Role: admin.Primary, State: admin.InSync, WitnessReachable: true, HasPerVMHooks: true, VMs: vms}
}

func runSwitchover(t *testing.T, service *rpctest.Service, arguments ...string) (exitCode int, output string) {
	var buffer bytes.Buffer
	root := newRootCommand()
	root.SetOut(&buffer)
	root.SetErr(&buffer)
	exitCode = executeCommand(t.Context(), root, append([]string{"switchover", "--config", startFakeNode(t, service)}, arguments...))
	return exitCode, buffer.String()
}

func TestSwitchoverStopsAVMThatEndsBeforeTheRoleChange(t *testing.T) {
	var hasSwitched atomic.Bool
	service := &rpctest.Service{
		Status: newPrimaryStatus(admin.VMStatus{Name: "ending", State: admin.VMWaiting, Node: new(block.NodeA)}),
		Intercept: func(_ context.Context, call string, _ func(admin.Progress)) error {
			hasSwitched.CompareAndSwap(false, call == "Switchover restart-vms")
			return nil
		},
		EditStatus: func(status *admin.Status) {
			if hasSwitched.Load() {
				status.Role, status.VMs = admin.Secondary, []admin.VMStatus{
					{Name: "ending", State: admin.VMOff, Node: new(block.NodeA)}, {Name: "other", State: admin.VMOff, Node: new(block.NodeB)},
				}
			}
		},
	}
	exitCode, output := runSwitchover(t, service, "--restart-vms")
	require.Zero(t, exitCode, output)
	require.Contains(t, service.ListCalls(), "RunVMCommand {stop ending <nil>}")
	require.NotContains(t, service.ListCalls(), "RunVMCommand {stop other <nil>}")
}

func TestSwitchoverMigratesVMsAfterOneFailedWitnessCall(t *testing.T) {
	var statusCount atomic.Int32
	service := &rpctest.Service{
		Status:     newPrimaryStatus(admin.VMStatus{Name: "web", State: admin.VMRunning, Node: new(block.NodeA)}),
		EditStatus: func(status *admin.Status) { status.WitnessReachable = statusCount.Add(1) > 1 },
	}
	exitCode, output := runSwitchover(t, service)
	require.Zero(t, exitCode, output)
	require.Contains(t, service.ListCalls(), "RunVMCommand {migrate web <nil>}")
}

// The pair could be in sync by the time of the call, and would then leave the VMs on the former primary.
func TestSwitchoverThatSkipsTheMigrationsDoesNotReachTheNode(t *testing.T) {
	service := &rpctest.Service{Status: newPrimaryStatus(admin.VMStatus{Name: "web", State: admin.VMRunning, Node: new(block.NodeA)})}
	service.Status.State = admin.Degraded
	exitCode, output := runSwitchover(t, service)
	require.Equal(t, 2, exitCode, output)
	require.Contains(t, output, "needs an in-sync pair")
	require.Empty(t, service.ListCalls())
}

// Until a check, the new primary still lists the VM as running on the node that has shut it down.
func TestSwitchoverWaitsForAVMThatAStaleStatusCallsRunning(t *testing.T) {
	var hasSwitched, hasChecked atomic.Bool
	var remainingStatusCount atomic.Int32
	remainingStatusCount.Store(5)
	service := &rpctest.Service{
		Status: newPrimaryStatus(admin.VMStatus{Name: "web", State: admin.VMRunning, Node: new(block.NodeB)}),
		Intercept: func(_ context.Context, call string, _ func(admin.Progress)) error {
			hasSwitched.CompareAndSwap(false, call == "Switchover restart-vms")
			hasChecked.CompareAndSwap(false, hasSwitched.Load() && call == "RunVMCommand {check-all  <nil>}")
			return nil
		},
		EditStatus: func(status *admin.Status) {
			status.IsStartingVMs = hasChecked.Load() && remainingStatusCount.Add(-1) > 0
		},
	}
	exitCode, output := runSwitchover(t, service, "--restart-vms")
	require.Zero(t, exitCode, output)
	require.LessOrEqual(t, remainingStatusCount.Load(), int32(0), "the command has ended while the VM was starting")
}
