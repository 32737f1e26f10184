package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
)

// parallelMigrationCount overlaps the starts of the destinations, and leaves each VM a good share of the link.
const parallelMigrationCount = 4

// migrationResult has an Error if the migration has failed. The VM has then stayed, unless HasLeft.
type migrationResult struct {
	Name  string `json:"name"`
	Error string `json:"error,omitzero"`
	// HasLeft means that the VM runs on the other node all the same. QEMU may have completed the migration after the
	// end of its hook, or that node may have restarted the VM.
	HasLeft bool `json:"has_left,omitzero"`
}

func newVMsMigrateCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "migrate NAME...|--all", Short: "Move running VMs to the other node", Args: cobra.ArbitraryArgs}
	selectsAll := cmd.Flags().Bool("all", false, "move every VM that runs on this node")
	return bindLocalNode(cmd, func(cmd *cobra.Command, node localNode, names []string) error {
		if *selectsAll == (len(names) > 0) {
			return errors.New("give either the VMs' names or --all")
		}
		status, err := node.readCurrentVMs(cmd.Context())
		if err != nil {
			return err
		}
		if !status.HasPerVMHooks {
			return admin.ErrRoleHooks
		}
		if *selectsAll {
			names = listVMsWithProcess(status, status.Node)
		}
		results := migrateVMs(cmd, node, status, slices.Compact(slices.Sorted(slices.Values(names))))
		stayedErr := reportStayedVMs(cmd, results)
		if *selectsAll { // This server may be shut down next.
			if status, err = node.readStatus(cmd.Context()); err == nil {
				err = keepVMsOff(cmd, node, status, status.Node)
			}
			stayedErr = cmp.Or(stayedErr, err)
		}
		if err = printResult(cmd, replaceNil(results), "Migrated %d of %d VMs.", len(results)-len(listStayedVMs(results)), len(results)); err != nil {
			return err
		}
		return stayedErr
	})
}

// readCurrentVMs is readStatus after both nodes have run on_check.
func (n localNode) readCurrentVMs(ctx context.Context) (admin.Status, error) {
	_, _ = n.RunVMCommand(ctx, admin.VMCommand{Action: admin.CheckVMs}) // A node of an earlier release lacks the method.
	return n.readStatus(ctx)
}

func listVMsWithProcess(status admin.Status, node block.NodeID) (names []string) {
	for _, vm := range status.VMs {
		if vm.State.HasProcess() && *vm.Node == node {
			names = append(names, vm.Name)
		}
	}
	return names
}

// migrateVMs prints a line of progress at the start and the end of each migration.
func migrateVMs(cmd *cobra.Command, node localNode, before admin.Status, names []string) []migrationResult {
	var group errgroup.Group
	group.SetLimit(parallelMigrationCount)
	var mutex sync.Mutex
	results, doneCount := make([]migrationResult, len(names)), 0
	printProgress := func(addedCount int, name, text string) {
		mutex.Lock()
		defer mutex.Unlock()
		doneCount += addedCount
		cmd.PrintErrf("[%d/%d] %s: %s\n", doneCount, len(names), name, text)
	}
	for index, name := range names {
		group.Go(func() error {
			startTime, err := time.Now(), cmd.Context().Err()
			if err == nil {
				printProgress(0, name, "migrating")
				_, err = node.RunVMCommand(cmd.Context(), admin.VMCommand{Action: admin.MigrateVM, Name: name})
			}
			if results[index].Name = name; err != nil {
				results[index].Error = err.Error()
				printProgress(1, name, "failed")
			} else {
				printProgress(1, name, fmt.Sprintf("moved in %.1f s", time.Since(startTime).Seconds()))
			}
			return nil
		})
	}
	_ = group.Wait()                               // results has the errors.
	after, _ := node.readCurrentVMs(cmd.Context()) // The next command then sees where each VM is.
	for index, result := range results {
		source := before.FindVM(result.Name).Node
		results[index].HasLeft = result.Error != "" && source != nil && isRunningOn(after, result.Name, source.Peer())
	}
	return results
}

// isRunningOn is false for a destination that still awaits its state.
func isRunningOn(status admin.Status, name string, node block.NodeID) bool {
	vm := status.FindVM(name)
	return (vm.State == admin.VMRunning || vm.State == admin.VMPaused) && *vm.Node == node
}

func listStayedVMs(results []migrationResult) []migrationResult {
	return slices.DeleteFunc(slices.Clone(results), func(result migrationResult) bool { return result.Error == "" || result.HasLeft })
}

// reportStayedVMs returns the command's exit code as an error.
func reportStayedVMs(cmd *cobra.Command, results []migrationResult) (err error) {
	for _, result := range results {
		switch {
		case result.HasLeft:
			cmd.PrintErrf("VM %s runs on the other node, but may have been restarted there: %s\n", result.Name, result.Error)
		case result.Error != "":
			cmd.PrintErrf("VM %s has not moved: %s\n", result.Name, result.Error)
		default:
			continue
		}
		err = exitCodeError(exitFinding)
	}
	return err
}

// evacuatePrimary precedes a switchover of a pair with per-VM hooks, after which the primary's server may be shut down.
func evacuatePrimary(cmd *cobra.Command, node localNode, status admin.Status, mode admin.SwitchoverMode) (_ []migrationResult, err error) {
	deadline := time.Now().Add(admin.SwitchoverWitnessTimeout)
	for status.State == admin.InSync && !status.WitnessReachable && time.Now().Before(deadline) {
		time.Sleep(statusPollInterval)
		if status, err = node.readStatus(cmd.Context()); err != nil {
			return nil, err
		}
	}
	if status.State != admin.InSync || !status.WitnessReachable {
		return nil, admin.ErrSwitchoverUnavailable
	}
	if status, err = node.readCurrentVMs(cmd.Context()); err != nil {
		return nil, err
	}
	if err := keepVMsOff(cmd, node, status, getPrimary(status)); err != nil || mode == admin.RestartVMs {
		return nil, err
	}
	return migrateVMs(cmd, node, status, listVMsWithProcess(status, getPrimary(status))), nil
}

// finishEvacuation follows the switchover, for the VMs that have ended on the former primary since evacuatePrimary.
func finishEvacuation(cmd *cobra.Command, node localNode) error {
	status, err := node.readCurrentVMs(cmd.Context())
	if err == nil {
		err = keepVMsOff(cmd, node, status, getPrimary(status).Peer())
	}
	if err != nil {
		return fmt.Errorf("the roles have changed, but VMs that are off may start when the former primary stops: %w", err)
	}
	return nil
}

func getPrimary(status admin.Status) block.NodeID {
	if status.Role == admin.Primary {
		return status.Node
	}
	return status.Node.Peer()
}

// keepVMsOff stores the VMs that were powered off or saved on node. The pair would forget that at its shutdown.
func keepVMsOff(cmd *cobra.Command, local localNode, status admin.Status, node block.NodeID) error {
	for _, vm := range status.VMs {
		if vm.State != admin.VMOff && vm.State != admin.VMSaved || *vm.Node != node {
			continue
		}
		if _, err := local.RunVMCommand(cmd.Context(), admin.VMCommand{Action: admin.StopVM, Name: vm.Name}); err != nil {
			return fmt.Errorf("keep VM %s off: %w", vm.Name, err)
		}
		cmd.PrintErrf("VM %s is %s, and stays off until `twindisk vms start`.\n", vm.Name, vm.State)
	}
	return nil
}
