package main

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"

	"github.com/spf13/cobra"

	"twindisk/internal/base/logging"
	"twindisk/internal/daemon/config"
	"twindisk/internal/daemon/hooks"
	"twindisk/internal/daemon/node"
	"twindisk/internal/platform/pki"
	"twindisk/internal/serve/fdstore"
)

func newNodeCommand() *cobra.Command {
	var check bool
	cmd := bindLocalNode(&cobra.Command{
		Use: "node", Short: "Run this server's node until SIGTERM or SIGINT",
	}, func(cmd *cobra.Command, local localNode, _ []string) error {
		if isRemote(cmd) {
			return errNeedsHost
		}
		if err := local.config.CheckMemory(); err != nil {
			return err
		}
		if !check {
			err := node.Run(cmd.Context(), local.config)
			if !errors.Is(err, node.ErrRestart) {
				return runPreviousIfUnconverted(cmd, err)
			}
			if cmd.Context().Err() != nil { // A signal has overruled the restart.
				return nil
			}
			return node.StartAgain()
		}
		if err := checkNodeFiles(local.config); err != nil {
			return err
		}
		return printResult(cmd, map[string]bool{"valid": true}, "The configuration, the certificates, the images and the hook programs are valid.")
	})
	cmd.Flags().BoolVar(&check, "check", false, "start nothing; check that this user can use the configuration, the certificates, the images and the hook programs")
	return cmd
}

// checkNodeFiles checks the files and addresses that settings names. It does not disturb a running node.
func checkNodeFiles(settings *config.Node) error {
	if _, _, err := pki.NewReplicationConfigs(settings.TLS, settings.Pair, settings.Node); err != nil {
		return err
	}
	_, err := pki.NewClientConfig(settings.Witness.TLS)
	if err != nil {
		err = fmt.Errorf("witness.tls: %w", err)
	}
	return errors.Join(err, hooks.CheckPrograms(settings), node.CheckStorage(settings), node.CheckAddresses(settings),
		node.CheckRunningVMs(settings))
}

func newFDStoreCommand() *cobra.Command {
	return &cobra.Command{
		Use: fdstore.CommandName + " SOCKET", Short: "Keep the VMs' connections while the node restarts; the node runs this", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return fdstore.RunProcess(cmd.Context(), arguments[0])
		},
	}
}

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
