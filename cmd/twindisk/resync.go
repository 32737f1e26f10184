package main

import (
	"github.com/spf13/cobra"

	"twindisk/internal/daemon/config"
)

func newResyncCommand() *cobra.Command {
	var rate config.Size
	set := bindLocalNode(&cobra.Command{
		Use: "set --min-rate SIZE", Short: "Set the minimum rate of resyncs and image checks, also of a running one",
		Long: "Set the minimum rate of resyncs and image checks, also of a running one. They yield to\n" +
			"guests only above it. It applies to both nodes, until the primary reboots.",
	}, func(cmd *cobra.Command, node localNode, _ []string) error {
		if err := node.SetResyncMinRate(cmd.Context(), int64(rate)); err != nil {
			return err
		}
		result := map[string]int64{"min_rate": int64(rate)}
		return printResult(cmd, result, "Minimum rate of resyncs and image checks: %s.", formatMinRate(int64(rate)))
	})
	set.Flags().Var(&rate, "min-rate", "bytes per second, such as 500M; 0 selects a share of what the disks can do")
	_ = set.MarkFlagRequired("min-rate") // The flag exists.
	return newGroupCommand("resync", "Control resyncs and image checks", set)
}

func formatMinRate(rate int64) string {
	if rate == 0 {
		return "automatic"
	}
	return formatBytes(rate) + "/s"
}
