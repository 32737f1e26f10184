package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"twindisk/internal/config"
	"twindisk/internal/fleet"
	"twindisk/internal/witness"
)

// fleetRequestTimeout bounds each operation of a fleet command.
const fleetRequestTimeout = 10 * time.Second

func newFleetCommand() *cobra.Command {
	command := newGroupCommand("fleet", "Inspect and administer all pairs through the witness")
	configPath := command.PersistentFlags().String("config", config.DefaultFleetPath, "the operator's configuration file")
	withOperator := func(run func(*cobra.Command, *witness.Operator, []string) error) func(*cobra.Command, []string) error {
		return func(cmd *cobra.Command, arguments []string) error {
			settings, err := config.LoadFleet(*configPath)
			if err != nil {
				return err
			}
			operator, err := witness.DialOperator(settings.Witness)
			if err != nil {
				return err
			}
			defer operator.Close()
			return run(cmd, operator, arguments)
		}
	}
	command.AddCommand(&cobra.Command{
		Use:   "status",
		Short: "List every pair, worst first",
		Long:  "List every pair, worst first. The exit code is 0 if all are healthy, 1 if not, and 2 on error.",
		Args:  cobra.NoArgs,
		RunE:  withOperator(printFleetStatus),
	}, &cobra.Command{
		Use:   "register PAIR...",
		Short: "Create the etcd users of pairs ahead of their first start",
		Args:  cobra.MinimumNArgs(1),
		RunE:  withOperator(registerPairs),
	}, &cobra.Command{
		Use:   "replace-member PEER_ADDRESS",
		Short: "Let a witness member that lost its disk join again",
		Args:  cobra.ExactArgs(1),
		RunE:  withOperator(replaceWitnessMember),
	})
	return command
}

func printFleetStatus(cmd *cobra.Command, operator *witness.Operator, _ []string) error {
	ctx, cancel := context.WithTimeout(cmd.Context(), fleetRequestTimeout)
	defer cancel()
	entries, err := operator.ListPairs(ctx)
	if err != nil {
		return err
	}
	report := fleet.BuildReport(entries, time.Now())
	if isJSON(cmd) {
		err = printJSON(cmd, report)
	} else {
		err = report.WriteTable(cmd.OutOrStdout())
	}
	if err == nil && report.UnhealthyCount > 0 {
		return exitCodeError(1)
	}
	return err
}

func registerPairs(cmd *cobra.Command, operator *witness.Operator, pairs []string) error {
	for _, pair := range pairs {
		ctx, cancel := context.WithTimeout(cmd.Context(), fleetRequestTimeout)
		err := operator.RegisterPair(ctx, pair)
		cancel()
		if err != nil {
			return err
		}
	}
	if isJSON(cmd) {
		return printJSON(cmd, map[string][]string{"pairs": pairs})
	}
	_, err := fmt.Fprintf(cmd.OutOrStdout(), "Pairs registered: %d.\n", len(pairs))
	return err
}

func replaceWitnessMember(cmd *cobra.Command, operator *witness.Operator, arguments []string) error {
	ctx, cancel := context.WithTimeout(cmd.Context(), fleetRequestTimeout)
	defer cancel()
	if err := operator.ReplaceMember(ctx, arguments[0]); err != nil {
		return err
	}
	if isJSON(cmd) {
		return printJSON(cmd, map[string]string{"peer_address": arguments[0]})
	}
	_, err := fmt.Fprintf(cmd.OutOrStdout(), "Now start the witness at %s with an empty data directory.\n", arguments[0])
	return err
}
