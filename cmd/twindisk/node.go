package main

import (
	"github.com/spf13/cobra"

	"twindisk/internal/node"
)

func newNodeCommand() *cobra.Command {
	return bindLocalNode(&cobra.Command{
		Use: "node", Short: "Run this server's node until SIGTERM or SIGINT",
	}, func(cmd *cobra.Command, local localNode, _ []string) error {
		return node.Run(cmd.Context(), local.config)
	})
}
