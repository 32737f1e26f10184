package main

import (
	"github.com/spf13/cobra"

	"twindisk/internal/daemon/node"
)

func newVolumeCompleteCommand() *cobra.Command {
	return bindLocalNode(&cobra.Command{
		Use: "complete", Short: "Write a crashed node's last logged writes to its images", Args: cobra.NoArgs,
		Long: "A node that serves alone acknowledges small writes once its log holds them. After a crash,\n" +
			"run this before another program reads the images. The node must not be running. It does\nthe same by itself when it starts.",
	}, addAudit("complete-images", func(cmd *cobra.Command, local localNode, _ []string) error {
		writeCount, err := node.CompleteImages(cmd.Context(), local.config)
		if err != nil {
			return err
		}
		return printResult(cmd, map[string]int{"write_count": writeCount}, "The images are complete. Replayed writes: %d.", writeCount)
	}))
}
