package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"twindisk/internal/config"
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
			slog.SetDefault(slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: settings.LogLevel})))
			return server.Run(cmd.Context(), settings)
		},
	}
	command.Flags().StringVar(&configPath, "config", config.DefaultWitnessPath, "the member's configuration file")
	return command
}
