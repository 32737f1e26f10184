package main

import (
	"github.com/spf13/cobra"

	"twindisk/internal/serve/fdstore"
)

func newFDStoreCommand() *cobra.Command {
	return &cobra.Command{
		Use: fdstore.CommandName + " SOCKET", Short: "Keep the VMs' connections while the node restarts; the node runs this", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return fdstore.RunProcess(cmd.Context(), arguments[0])
		},
	}
}
