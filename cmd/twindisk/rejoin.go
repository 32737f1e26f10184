package main

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"twindisk/internal/control/admin"
	"twindisk/internal/mirror/divergence"
)

const (
	// primaryTimeout is how long rejoin waits for a diverged node to reach the primary.
	primaryTimeout         = 3 * time.Second
	comparisonPollInterval = 100 * time.Millisecond
)

func newRejoinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rejoin --discard-local-writes",
		Short: "List what only this node holds after its peer's forced promotion, and resync it from that peer",
	}
	discards := cmd.Flags().Bool("discard-local-writes", false, "accept that writes are lost; without it, only list them")
	isConfirmed := cmd.Flags().BoolP("yes", "y", false, "do not ask for confirmation")
	return bindLocalNode(cmd, func(cmd *cobra.Command, node localNode, _ []string) error {
		if err := listDiscardedRanges(cmd, node); err != nil {
			return err
		}
		if !*discards {
			return errors.New("nothing changed: rejoin can lose writes, so it requires --discard-local-writes")
		}
		if err := confirmLoss(cmd, node, rejoinWarning, *isConfirmed); err != nil {
			return err
		}
		return changeRole(cmd, node, node.DiscardLocalWrites)
	})
}

// listDiscardedRanges prints the result of a diverged node's comparison to standard error.
func listDiscardedRanges(cmd *cobra.Command, node localNode) error {
	comparison, err := awaitComparison(cmd, node)
	if err != nil || comparison == nil {
		return err
	}
	fmt.Fprintln(cmd.ErrOrStderr(), "Comparison:", describeComparison(*comparison))
	reports, err := node.ListDivergences(cmd.Context())
	reports = slices.DeleteFunc(reports, func(report divergence.Report) bool {
		return report.Cause != divergence.ForcedPromotion || report.Repaired
	})
	for _, report := range reports {
		fmt.Fprintf(cmd.ErrOrStderr(), "Differs: volume %s, offset %d, length %d\n", report.Volume, report.Offset, report.Length)
	}
	return err
}

// awaitComparison returns nil for a node that is not diverged.
func awaitComparison(cmd *cobra.Command, node localNode) (*admin.RejoinStatus, error) {
	bar := newProgressBar(cmd, "comparing")
	defer bar.clear()
	for deadline := time.Now().Add(primaryTimeout); ; time.Sleep(comparisonPollInterval) {
		status, err := node.readStatus(cmd.Context())
		switch comparison := status.Rejoin; {
		case err != nil || comparison == nil || comparison.State == admin.Compared:
			return comparison, err
		case comparison.State == admin.Comparing:
			bar.update(admin.Progress{Done: comparison.DoneBytes, Total: comparison.TotalBytes})
			deadline = time.Now().Add(primaryTimeout)
		case time.Now().After(deadline):
			return comparison, nil
		}
	}
}

func describeComparison(comparison admin.RejoinStatus) string {
	switch comparison.State {
	case admin.Compared:
		return fmt.Sprintf("%s of this node's images differ from the primary's", formatBytes(comparison.DifferingBytes))
	case admin.Comparing:
		return fmt.Sprintf("%s of %s compared with the primary", formatBytes(comparison.DoneBytes), formatBytes(comparison.TotalBytes))
	}
	return "none yet, because this node has not reached a primary that serves alone: any block may differ"
}
