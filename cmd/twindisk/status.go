package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"twindisk/internal/base/delay"
	"twindisk/internal/base/version"
	"twindisk/internal/control/admin"
)

const (
	statusTimeout = 10 * time.Second
	watchInterval = time.Second
	clearScreen   = "\x1b[H\x1b[2J"
)

func newStatusCommand() *cobra.Command {
	var watch, check bool
	cmd := bindLocalNode(&cobra.Command{
		Use:   "status",
		Short: "Show whether the pair can fail over now, and if not, why",
	}, func(cmd *cobra.Command, node localNode, _ []string) error {
		if watch {
			return watchStatus(cmd, node)
		}
		status, err := node.readStatus(cmd.Context())
		if err != nil {
			return err
		}
		if err = printStatus(cmd, status); err == nil && check && !isHealthy(status) {
			return exitCodeError(exitFinding)
		}
		return err
	})
	cmd.Flags().BoolVar(&watch, "watch", false, "refresh every second; with --json, print one object a line")
	cmd.Flags().BoolVar(&check, "check", false, "exit with 1 if the pair cannot fail over, or has a problem, an unchecked image, a deferred comparison or an unrepaired divergence")
	cmd.MarkFlagsMutuallyExclusive("watch", "check")
	return cmd
}

func isHealthy(status admin.Status) bool {
	return status.CanFailOver && len(status.Problems) == 0 && !status.IsChecking() && status.UnrepairedDivergences == 0
}

func newAcknowledgeCommand() *cobra.Command {
	return bindLocalNode(&cobra.Command{
		Use: "acknowledge", Short: "End the warnings about repaired or accepted ranges and rebuilt disks, on both nodes",
	}, func(cmd *cobra.Command, node localNode, _ []string) error {
		if err := node.Acknowledge(cmd.Context()); err != nil {
			return err
		}
		return printResult(cmd, map[string]bool{"acknowledged": true}, "Acknowledged. Unrepaired divergences stay a problem.")
	})
}

// bindStatus is bindLocalNode for a command that starts from the node's status.
func bindStatus(cmd *cobra.Command, run func(*cobra.Command, localNode, admin.Status, []string) error) *cobra.Command {
	return bindLocalNode(cmd, func(cmd *cobra.Command, node localNode, arguments []string) error {
		status, err := node.readStatus(cmd.Context())
		if err != nil {
			return err
		}
		return run(cmd, node, status, arguments)
	})
}

// readStatus is GetStatus with a timeout, and without nil lists.
func (n localNode) readStatus(ctx context.Context) (admin.Status, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, statusTimeout, errors.New("the node produced no status within "+statusTimeout.String()))
	defer cancel()
	status, err := n.GetStatus(ctx)
	status.Problems, status.Warnings, status.Volumes = replaceNil(status.Problems), replaceNil(status.Warnings), replaceNil(status.Volumes)
	status.Certificates, status.Snapshots = replaceNil(status.Certificates), replaceNil(status.Snapshots)
	status.Unchecked, status.VMs = replaceNil(status.Unchecked), replaceNil(status.VMs)
	return status, err
}

// watchStatus continues through restarts of the node, until it is interrupted.
func watchStatus(cmd *cobra.Command, node localNode) error {
	ctx, output := cmd.Context(), cmd.OutOrStdout()
	for {
		status, err := node.readStatus(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if isTerminal(output) && !isJSON(cmd) {
			fmt.Fprint(output, clearScreen)
		}
		switch {
		case err != nil && isJSON(cmd):
			err = printJSONError(output, err)
		case err != nil:
			_, err = fmt.Fprintln(output, err)
		case isJSON(cmd):
			err = json.NewEncoder(output).Encode(status)
		default:
			err = printStatus(cmd, status)
			fmt.Fprintln(output)
		}
		if err != nil {
			return err
		}
		delay.Sleep(ctx, watchInterval)
	}
}

func printStatus(cmd *cobra.Command, status admin.Status) error {
	if isJSON(cmd) {
		return printJSON(cmd, status)
	}
	table := newTableWriter(cmd)
	fmt.Fprintf(table, "Node:\t%s of pair %s: %s, %s, term %d\n", status.Node, status.Pair, status.Role, status.State, status.Term)
	fmt.Fprintf(table, "Can fail over:\t%s\n", formatFlag(status.CanFailOver))
	for _, problem := range status.Problems {
		fmt.Fprintf(table, "Problem:\t%s\n", problem)
	}
	for _, warning := range status.Warnings {
		fmt.Fprintf(table, "Warning:\t%s\n", warning)
	}
	fmt.Fprintf(table, "Serving guests:\t%s\n", formatFlag(status.Serving))
	fmt.Fprintf(table, "Peer connected:\t%s\n", formatFlag(status.PeerConnected))
	fmt.Fprintf(table, "Witness reachable:\t%s\n", formatFlag(status.WitnessReachable))
	if status.DirtyBytes > 0 {
		fmt.Fprintf(table, "Awaiting resync:\t%s\n", formatBytes(status.DirtyBytes))
	}
	if status.Rejoin != nil {
		fmt.Fprintf(table, "Comparison:\t%s\n", describeComparison(*status.Rejoin))
	}
	if resync := status.Resync; resync.Rate > 0 {
		fmt.Fprintf(table, "Resync:\t%s copied; %s left at %s/s\n",
			formatBytes(resync.CopiedBytes), formatSeconds(resync.ETASeconds), formatBytes(int64(resync.Rate)))
	} else if resync.Running {
		fmt.Fprintf(table, "Resync:\t%s copied; no estimate yet\n", formatBytes(resync.CopiedBytes))
	}
	if status.Resync.MinRate > 0 {
		fmt.Fprintf(table, "Minimum resync rate:\t%s\n", formatMinRate(status.Resync.MinRate))
	}
	for _, images := range status.Unchecked {
		fmt.Fprintf(table, "Unchecked:\t%d images on node %s; %s of %s checked, including holes; keep both nodes running\n",
			images.VolumeCount, images.Node, formatBytes(images.DoneBytes), formatBytes(images.TotalBytes))
	}
	if status.DeferredVolumeCount > 0 {
		fmt.Fprintf(table, "Deferred:\t%d volumes have blocks that await a comparison; keep both nodes running\n", status.DeferredVolumeCount)
	}
	var totalSize int64
	var attachedCount int
	for _, volume := range status.Volumes {
		totalSize += volume.Size
		if volume.Attached {
			attachedCount++
		}
	}
	fmt.Fprintf(table, "Volumes:\t%d with %s, %d attached\n", len(status.Volumes), formatBytes(totalSize), attachedCount)
	if len(status.VMs) > 0 {
		fmt.Fprintf(table, "VMs:\t%s\n", formatVMCounts(status.VMs))
	}
	writeSnapshotRow(table, status.Snapshots)
	if space := status.Space; space.TotalBytes > 0 {
		fmt.Fprintf(table, "Data directory:\t%s of %s free; images occupy %s, and can grow by %s\n",
			formatBytes(space.FreeBytes), formatBytes(space.TotalBytes), formatBytes(space.AllocatedBytes), formatBytes(space.UnallocatedBytes))
	}
	fmt.Fprintf(table, "Buffer pool:\t%s of %s in use\n", formatBytes(status.PoolUsedBytes), formatBytes(status.PoolSizeBytes))
	writeVerifyRows(table, status)
	counters := status.Counters
	fmt.Fprintf(table, "Since start:\t%d digest failures, %d disk errors, %d reconnects\n", counters.DigestFailures, counters.DiskErrors, counters.Reconnects)
	fmt.Fprintf(table, "Version:\t%s\n", formatDaemonVersion(status.Version))
	return table.Flush()
}

// formatDaemonVersion points out a daemon that was not restarted after an installation.
func formatDaemonVersion(running string) string {
	if installed := version.Get(); running != installed {
		return fmt.Sprintf("%s is running, and %s is installed", running, installed)
	}
	return running
}
