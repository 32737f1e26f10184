package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"twindisk/internal/daemon/config"
	"twindisk/internal/daemon/hooks"
	"twindisk/internal/daemon/node"
	"twindisk/internal/platform/pki"
)

func newNodeCommand() *cobra.Command {
	var check bool
	cmd := bindLocalNode(&cobra.Command{
		Use: "node", Short: "Run this server's node until SIGTERM or SIGINT",
	}, func(cmd *cobra.Command, local localNode, _ []string) error {
		if err := local.config.CheckMemory(); err != nil {
			return err
		}
		if !check {
			return runPreviousIfUnconverted(cmd, node.Run(cmd.Context(), local.config))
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
