package main

import (
	"errors"
	"log/slog"
	"net"
	"os"

	"github.com/spf13/cobra"

	"twindisk/internal/base/logging"
	"twindisk/internal/daemon/config"
	"twindisk/internal/daemon/hooks"
)

func newHookServiceCommand() *cobra.Command {
	var configPath string
	cmd := &cobra.Command{
		Use: "hook-service", Short: "Run the node's hooks with other privileges than the node's", Args: cobra.NoArgs,
		Hidden: true,
		RunE: func(cmd *cobra.Command, _ []string) error {
			listener, err := net.FileListener(os.Stdin)
			unixListener, isUnix := listener.(*net.UnixListener)
			if err != nil || !isUnix {
				return errors.New("standard input must be a listening Unix socket, as from twindisk-hooks.socket")
			}
			logger := logging.New(os.Stderr, logging.Text, slog.LevelInfo)
			defer logging.Flush(logger)
			return hooks.Serve(cmd.Context(), unixListener, configPath, logger)
		},
	}
	cmd.Flags().StringVar(&configPath, "config", config.DefaultNodePath, "the node's configuration `FILE`")
	return cmd
}
