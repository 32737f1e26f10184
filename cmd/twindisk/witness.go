package main

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"twindisk/internal/base/logging"
	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/pki"
	"twindisk/internal/witness/server"
)

func newWitnessCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "witness",
		Short: "Run one member of the witness",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			settings, err := config.LoadWitness(configPath)
			if err != nil {
				return err
			}
			if err := pki.CheckHosts(settings.TLS, settings.ListOwnHosts()); err != nil {
				return fmt.Errorf("%w; after a change of address, run `twindisk init renew` with this witness.toml in the fleet directory", err)
			}
			logger := logging.New(cmd.ErrOrStderr(), logging.JSON, settings.LogLevel)
			slog.SetDefault(logger)
			defer logging.Flush(logger)
			return server.Run(cmd.Context(), settings)
		},
	}
	command.Flags().StringVar(&configPath, "config", config.DefaultWitnessPath, "the member's configuration file")
	return command
}
