package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/pki"
	"twindisk/internal/witness"
	"twindisk/internal/witness/fleet"
)

// fleetRequestTimeout bounds each operation of a fleet command.
const fleetRequestTimeout = 10 * time.Second

// longOperationTimeout allows for a write for each pair, or for each member to rewrite a full database.
const longOperationTimeout = 10 * time.Minute

// removalSilencePeriod is how long `fleet remove` watches for reports. It allows for one failed publication.
const removalSilencePeriod = 2*witness.StatusInterval + 2*witness.CallTimeout

func newFleetCommand() *cobra.Command {
	command := newGroupCommand("fleet", "Inspect and administer all pairs through the witness")
	configPath := command.PersistentFlags().String("config", config.DefaultFleetPath, "the operator's configuration file")
	add := func(
		timeout time.Duration, run func(context.Context, *cobra.Command, *witness.Operator, []string) error,
		cmd *cobra.Command,
	) {
		command.AddCommand(cmd)
		cmd.RunE = func(cmd *cobra.Command, arguments []string) error {
			settings, err := config.LoadFleet(*configPath)
			if err != nil {
				return err
			}
			if expiry, err := pki.ReadExpiry(settings.Witness.TLS); err == nil { // DialOperator reports an unreadable file.
				if warning := (admin.Certificate{Name: "the operator", ExpiresAt: expiry}).DescribeExpiry(time.Now()); warning != "" {
					fmt.Fprintln(cmd.ErrOrStderr(), "Warning:", warning)
				}
			}
			operator, err := witness.DialOperator(settings.Witness)
			if err != nil {
				return err
			}
			defer operator.Close()
			ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
			defer cancel()
			return run(ctx, cmd, operator, arguments)
		}
	}
	removeCommand := &cobra.Command{
		Use:   "remove PAIR",
		Short: "Remove a retired pair from `fleet status`, and refuse its certificates at the witness",
		Long: fmt.Sprintf("Remove a retired pair from `fleet status`, and refuse its certificates at the witness until `fleet register PAIR`.\n"+
			"The command first waits %v, and fails if a node of the pair reports meanwhile. It changes no node's disk.", removalSilencePeriod),
		Args: cobra.ExactArgs(1),
	}
	removeCommand.Flags().Bool("force", false,
		"remove the pair even if its nodes run; they can then no longer fail over")
	add(removalSilencePeriod+fleetRequestTimeout, removePair, removeCommand)
	var selection fleet.Selection
	statusCommand := &cobra.Command{
		Use:   "status",
		Short: "List every pair's health, version, space and load",
		Long: "List every pair's health, version, space and load. The exit code is 0 if all pairs and the witness are healthy,\n" +
			"1 if not, and 2 on error. With --fits, it is 1 only if no pair fits.",
		Args: cobra.NoArgs,
	}
	orders := slices.Sorted(maps.Keys(fleet.Orders))
	statusCommand.Flags().StringVar(&selection.Order, "sort", "health", "put the worst or largest `KEY` first: "+strings.Join(orders, ", "))
	statusCommand.Flags().Var((*config.Size)(&selection.FitBytes), "fits", "list only the healthy pairs with unpromised space for volumes of this size")
	statusCommand.Flags().BoolVar(&selection.IsUnhealthy, "unhealthy", false, "list only the pairs with a problem or a warning")
	completeFlag(statusCommand, "sort", orders...)
	add(fleetRequestTimeout, func(ctx context.Context, cmd *cobra.Command, operator *witness.Operator, _ []string) error {
		return printFleetStatus(ctx, cmd, operator, selection)
	}, statusCommand)
	add(fleetRequestTimeout, printFleetVolumes, &cobra.Command{
		Use:   "volumes [PATTERN...]",
		Short: "Find the pair and the primary of volumes",
		Long:  "List the volumes whose names match a pattern such as 'web*', or all volumes. The exit code is 1 if patterns are given and none matches.",
	})
	add(longOperationTimeout, registerPairs, &cobra.Command{
		Use:   "register PAIR...",
		Short: "Undo `fleet remove`, or register pairs ahead of their first start",
		Args:  cobra.MinimumNArgs(1),
	})
	add(longOperationTimeout, confirmWitness, &cobra.Command{
		Use:   "confirm-witness",
		Short: "State that the restarted witness was not restored from a backup",
		Long: "State that no member of the witness has been restored from a backup. Each pair that waits since the\n" +
			"witness has restarted then continues. After a restore this can lose data: empty the witness instead.",
		Args: cobra.NoArgs,
	})
	add(longOperationTimeout, reclaimWitnessSpace, &cobra.Command{
		Use:   "reclaim-space",
		Short: "Shrink the witness's database, and let a full witness accept writes again",
		Args:  cobra.NoArgs,
	})
	add(fleetRequestTimeout, replaceWitnessMember, &cobra.Command{
		Use:   "replace-member PEER_ADDRESS",
		Short: "Let a witness member that lost its disk join again",
		Args:  cobra.ExactArgs(1),
	})
	addAuditToGroup(command, "status", "volumes")
	return command
}

func printFleetStatus(ctx context.Context, cmd *cobra.Command, operator *witness.Operator, selection fleet.Selection) error {
	entries, err := operator.ListPairs(ctx)
	if err != nil {
		return err
	}
	report := fleet.BuildReport(entries, time.Now())
	if err := report.Select(selection); err != nil {
		return err
	}
	if report.IsWitnessFull, err = operator.IsFull(ctx); err != nil {
		fmt.Fprintln(cmd.ErrOrStderr(), "Warning: cannot read the witness's alarms:", err)
	} else if report.IsWitnessFull {
		fmt.Fprintln(cmd.ErrOrStderr(), "Problem:", witness.FullWitnessProblem)
	}
	if err := operator.CheckMembers(cmd.Context()); err != nil {
		report.WitnessProblem = err.Error()
		fmt.Fprintln(cmd.ErrOrStderr(), "Problem:", report.WitnessProblem)
	}
	hasFinding := report.UnhealthyCount > 0 || report.IsWitnessFull || report.WitnessProblem != ""
	if selection.FitBytes > 0 {
		hasFinding = len(report.Pairs) == 0
	}
	if err = printFleetReport(cmd, report); err == nil && hasFinding {
		return exitCodeError(exitFinding)
	}
	return err
}

func printFleetVolumes(ctx context.Context, cmd *cobra.Command, operator *witness.Operator, patterns []string) error {
	entries, err := operator.ListPairs(ctx)
	if err != nil {
		return err
	}
	report, err := fleet.FindVolumes(entries, patterns, time.Now())
	if err != nil {
		return err
	}
	if len(report.UnlistedPairs) > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "Warning: these pairs have not published their volumes: %s.\n", strings.Join(report.UnlistedPairs, ", "))
	}
	err = printFleetReport(cmd, report)
	if err == nil && len(patterns) > 0 && len(report.Volumes) == 0 {
		return exitCodeError(exitFinding)
	}
	return err
}

func printFleetReport(cmd *cobra.Command, report interface{ WriteTable(io.Writer) error }) error {
	if isJSON(cmd) {
		return printJSON(cmd, report)
	}
	return report.WriteTable(cmd.OutOrStdout())
}

func registerPairs(ctx context.Context, cmd *cobra.Command, operator *witness.Operator, pairs []string) error {
	for _, pair := range pairs {
		ctx, cancel := context.WithTimeout(ctx, fleetRequestTimeout)
		err := warnIfIncomplete(cmd, operator.RegisterPair(ctx, pair))
		cancel()
		if err != nil {
			return err
		}
	}
	return printResult(cmd, map[string][]string{"pairs": pairs}, "Pairs registered: %d.", len(pairs))
}

func removePair(ctx context.Context, cmd *cobra.Command, operator *witness.Operator, arguments []string) error {
	pair := arguments[0]
	if isForced, _ := cmd.Flags().GetBool("force"); !isForced {
		fmt.Fprintf(cmd.ErrOrStderr(), "Checking for %v that no node of pair %q reports.\n", removalSilencePeriod, pair)
		if err := operator.CheckSilence(ctx, pair, removalSilencePeriod); err != nil {
			return err
		}
	}
	wasKnown, err := operator.RemovePair(ctx, pair)
	if err := warnIfIncomplete(cmd, err); err != nil {
		return err
	}
	if !wasKnown {
		fmt.Fprintf(cmd.ErrOrStderr(), "Warning: the witness did not know pair %q. If the name is wrong, another pair keeps its access.\n", pair)
	}
	return printResult(cmd, map[string]any{"pair": pair, "was_known": wasKnown},
		"Pair %s is removed, and the witness refuses its certificates.", pair)
}

// warnIfIncomplete returns err unless it is a witness.IncompleteError.
func warnIfIncomplete(cmd *cobra.Command, err error) error {
	if _, isIncomplete := errors.AsType[witness.IncompleteError](err); !isIncomplete {
		return err
	}
	fmt.Fprintln(cmd.ErrOrStderr(), "Warning:", err)
	return nil
}

func confirmWitness(ctx context.Context, cmd *cobra.Command, operator *witness.Operator, _ []string) error {
	result, err := operator.ConfirmRecords(ctx)
	if err != nil {
		return err
	}
	if len(result.LostPairs) > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "Warning: the witness has lost the records of these pairs, so see `twindisk status` there: %s.\n",
			strings.Join(result.LostPairs, ", "))
	}
	return printResult(cmd, result, "Records confirmed: %d.", len(result.ConfirmedPairs))
}

func reclaimWitnessSpace(ctx context.Context, cmd *cobra.Command, operator *witness.Operator, _ []string) error {
	if err := operator.ReclaimSpace(ctx); err != nil {
		return err
	}
	return printResult(cmd, map[string]bool{"is_reclaimed": true}, "The witness has shrunk its database, and accepts writes.")
}

func replaceWitnessMember(
	ctx context.Context, cmd *cobra.Command, operator *witness.Operator, arguments []string,
) error {
	err := operator.ReplaceMember(ctx, arguments[0])
	result := map[string]any{"peer_address": arguments[0], "is_running": errors.Is(err, witness.ErrMemberRunning)}
	if errors.Is(err, witness.ErrMemberRunning) {
		return printResult(cmd, result, "The member at %s is running with the witness's data, so nothing was changed. To replace it, stop it first.", arguments[0])
	} else if err != nil {
		return err
	}
	return printResult(cmd, result, "Now start the witness at %s with an empty data directory.", arguments[0])
}
