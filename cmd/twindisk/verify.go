package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/internal/mirror/divergence"
)

func newVerifyCommand() *cobra.Command {
	return newGroupCommand("verify", "Compare the two copies", newVerifyRunCommand(), newVerifyStatusCommand(), newVerifyReportCommand())
}

func newVerifyRunCommand() *cobra.Command {
	var scope admin.Scope
	cmd := bindLocalNode(&cobra.Command{
		Use:   "run [VOLUME]",
		Short: "Compare the copies at full speed, and wait",
		Long:  "Compare the copies at full speed, and wait. Exits with 0 if they matched,\n1 if they differed (even if that was repaired), and 2 on an error,\nwhich includes a range that cannot be compared.",
	}, func(cmd *cobra.Command, node localNode, _ []string) error {
		bar := newProgressBar(cmd, "verifying")
		result, err := node.RunVerify(cmd.Context(), scope, bar.update)
		bar.clear()
		if err != nil {
			return err
		}
		if err = printScanResult(cmd, result, "the copies match"); err != nil || len(result.Divergences) == 0 {
			return err
		}
		if countReports(result.Divergences).unverifiable < len(result.Divergences) {
			return exitCodeError(exitFinding)
		}
		return errors.New("some ranges cannot be compared: see the node's log, and check both nodes' disks")
	})
	bindScope(cmd, &scope)
	return cmd
}

func newVerifyStatusCommand() *cobra.Command {
	return bindStatus(&cobra.Command{
		Use: "status", Short: "Show the progress of continuous verify",
	}, func(cmd *cobra.Command, _ localNode, status admin.Status, _ []string) error {
		if isJSON(cmd) {
			return printJSON(cmd, struct {
				admin.VerifyStatus
				Divergences           int `json:"divergence_count"`
				UnrepairedDivergences int `json:"unrepaired_divergence_count"`
			}{status.Verify, status.Divergences, status.UnrepairedDivergences})
		}
		table := newTableWriter(cmd)
		writeVerifyRows(table, status)
		return table.Flush()
	})
}

func newVerifyReportCommand() *cobra.Command {
	return bindLocalNode(&cobra.Command{Use: "report", Short: "List the stored divergence reports"}, func(cmd *cobra.Command, node localNode, _ []string) error {
		reports, err := node.ListDivergences(cmd.Context())
		if err != nil {
			return err
		}
		if isJSON(cmd) || len(reports) == 0 {
			return printResult(cmd, map[string]any{"divergences": replaceNil(reports)}, "No divergence has been reported.")
		}
		return printReports(cmd, reports)
	})
}

func newRepairCommand() *cobra.Command {
	var spec admin.RepairSpec
	var source string
	cmd := bindLocalNode(&cobra.Command{
		Use:   "repair --source NODE [VOLUME]",
		Short: "Copy the blocks that checksums cannot decide from one node to the other",
		Long:  "Copy the blocks that checksums cannot decide from one node to the other.\nExits with 1 if a divergence remains, as it does after --dry-run.",
	}, func(cmd *cobra.Command, node localNode, _ []string) error {
		if err := spec.Source.UnmarshalText([]byte(source)); err != nil {
			return fmt.Errorf("--source: %w", err)
		}
		if spec.AcceptsLoss && spec.Length == 0 {
			return errors.New("--accept-loss requires a VOLUME and --length: take the range from `twindisk verify report`")
		}
		if spec.OverwritesUnreadable && !spec.AcceptsLoss {
			return errors.New("--overwrite-unreadable requires --accept-loss")
		}
		bar := newProgressBar(cmd, "repairing")
		result, err := node.Repair(cmd.Context(), spec, bar.update)
		bar.clear()
		if err != nil {
			return err
		}
		err = printScanResult(cmd, result, "nothing to repair")
		explainLostBlocks(cmd, spec, result.Divergences)
		if err == nil && countReports(result.Divergences).unrepaired > 0 {
			return exitCodeError(exitFinding)
		}
		return err
	})
	bindScope(cmd, &spec.Scope)
	cmd.Flags().StringVar(&source, "source", "", "the `NODE` whose copy is right: a or b")
	cmd.Flags().BoolVar(&spec.DryRun, "dry-run", false, "list the ranges, and overwrite nothing")
	cmd.Flags().BoolVar(&spec.AcceptsLoss, "accept-loss", false, "also serve NODE's old or damaged content for the no-good-copy blocks in the range")
	cmd.Flags().BoolVar(&spec.OverwritesUnreadable, "overwrite-unreadable", false, "let --accept-loss overwrite a copy that cannot be read, although it may be intact")
	requireFlag(cmd, "source")
	completeFlag(cmd, "source", "a", "b")
	return cmd
}

// explainLostBlocks says what a repair did with the blocks that have no good copy.
func explainLostBlocks(cmd *cobra.Command, spec admin.RepairSpec, reports []divergence.Report) {
	for _, report := range reports {
		if report.Cause != divergence.NoGoodCopy && report.Cause != divergence.AcceptedLoss {
			continue
		}
		outcome := "Reads of them fail until the guest overwrites them, or a repair with --accept-loss makes old or damaged content readable."
		if report.Cause == divergence.AcceptedLoss {
			outcome = fmt.Sprintf("They now read as node %s's old or damaged content: check the guest's data.", spec.Source)
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Warning: neither node holds the latest write of %d bytes at offset %d of %s. %s\n", report.Length, report.Offset, report.Volume, outcome)
	}
}

// bindScope fills scope from cmd's optional VOLUME argument, --offset and --length.
func bindScope(cmd *cobra.Command, scope *admin.Scope) {
	flags := cmd.Flags()
	flags.Var((*config.Size)(&scope.Offset), "offset", "the start of the range in VOLUME")
	flags.Var((*config.Size)(&scope.Length), "length", "the length of the range (default: the rest of VOLUME)")
	cmd.Args, cmd.ValidArgsFunction = cobra.MaximumNArgs(1), completeVolumeName
	cmd.PreRunE = func(_ *cobra.Command, arguments []string) error {
		// In a Scope these empty values would widen the range.
		switch {
		case len(arguments) == 0 && (flags.Changed("offset") || flags.Changed("length")):
			return errors.New("--offset and --length require a VOLUME")
		case len(arguments) == 0:
			return nil
		case arguments[0] == "":
			return errors.New("VOLUME must not be empty")
		case flags.Changed("length") && scope.Length == 0:
			return errors.New("--length must not be 0")
		}
		scope.Volume = arguments[0]
		return nil
	}
}

func writeVerifyRows(table io.Writer, status admin.Status) {
	verify := status.Verify
	fmt.Fprintf(table, "Verify cycle:\t%s of %s, due every %s\n", formatBytes(verify.CycleDoneBytes), formatBytes(verify.CycleTotalBytes), formatSeconds(verify.PeriodSeconds))
	if !verify.OldestUncompared.IsZero() {
		fmt.Fprintf(table, "Oldest uncompared:\t%s ago\n", formatSeconds(time.Since(verify.OldestUncompared).Seconds()))
	}
	fmt.Fprintf(table, "Divergences:\t%d reported, %d not repaired\n", status.Divergences, status.UnrepairedDivergences)
	if verify.UnverifiableBytes > 0 {
		fmt.Fprintf(table, "Unverifiable:\t%s\n", formatBytes(verify.UnverifiableBytes))
	}
	if usage := verify.Quarantine; usage.UsedBytes > 0 || usage.RefusedBytes > 0 {
		fmt.Fprintf(table, "Quarantine:\t%s of %s used, %s not kept\n", formatBytes(usage.UsedBytes), formatBytes(usage.LimitBytes), formatBytes(usage.RefusedBytes))
	}
}

func printScanResult(cmd *cobra.Command, result admin.ScanResult, outcome string) error {
	result.Divergences = replaceNil(result.Divergences)
	if count := len(result.Divergences); count > 0 && !isJSON(cmd) {
		if err := printReports(cmd, result.Divergences); err != nil {
			return err
		}
		counts := countReports(result.Divergences)
		outcome = fmt.Sprintf("%d divergent ranges, %d not repaired",
			count-counts.unverifiable, counts.unrepaired-counts.unverifiable)
		if counts.accepted > 0 {
			outcome += fmt.Sprintf(", %d accepted without a matching checksum", counts.accepted)
		}
		if counts.unverifiable > 0 {
			outcome += fmt.Sprintf(", and %d unverifiable ranges", counts.unverifiable)
		}
	}
	return printResult(cmd, result, "Compared %s (%s read from each disk) in %.1f s: %s.", formatBytes(result.CoveredBytes), formatBytes(result.ReadBytes), result.Seconds, outcome)
}

// reportCounts describes the ranges of a scan. The unrepaired ones include the unverifiable ones.
type reportCounts struct{ unrepaired, accepted, unverifiable int }

func countReports(reports []divergence.Report) (counts reportCounts) {
	for _, report := range reports {
		if !report.IsSettled() {
			counts.unrepaired++
		}
		if report.Cause.IsAcceptance() {
			counts.accepted++
		} else if report.Cause == divergence.Unverifiable {
			counts.unverifiable++
		}
	}
	return counts
}

func printReports(cmd *cobra.Command, reports []divergence.Report) error {
	const header = "TIME\tVOLUME\tOFFSET\tLENGTH\tBLOCKS\tCAUSE\tDAMAGED NODE\tREPAIRED"
	return printTable(cmd, nil, header, reports, func(report divergence.Report) []any {
		blocks := fmt.Sprintf("%d-%d", report.FirstBlock, report.FirstBlock+report.BlockCount-1)
		outcome := formatFlag(report.Repaired)
		if report.Cause.IsAcceptance() {
			outcome = "no, accepted"
		}
		if report.Coarse {
			blocks += " (coarse)"
		}
		at, damagedNode := report.Time.UTC().Format(time.RFC3339), formatNode(report.DamagedNode, "unknown")
		return []any{at, report.Volume, report.Offset, report.Length, blocks, report.Cause, damagedNode, outcome}
	})
}
