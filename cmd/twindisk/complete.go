package main

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"twindisk/internal/control/convert"
	"twindisk/internal/daemon/node"
)

func newVolumeCompleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "complete", Short: "Write a crashed node's last logged writes to its images", Args: cobra.NoArgs,
		Long: "A pair acknowledges small writes once both logs hold them. After a crash, run this before another\n" +
			"program reads the images. The node must not be running. A start does the same only once the node\n" +
			"serves or joins its peer. After a reboot only the peer could expose a restored log, so the command then\n" +
			"needs --force, unless the witness lists this node alone. It never replays a log that it knows to be old.\n" +
			"After the replay, it fails if the node is not in sync, or if the witness cannot confirm that it is.",
	}
	isForced := command.Flags().Bool("force", false, "state that the node's metadata was not restored, and that the peer has not served alone")
	return bindLocalNode(command, addAudit("complete-images", func(cmd *cobra.Command, local localNode, _ []string) error {
		directory := local.config.MetadataDirectory()
		files, err := os.ReadDir(directory)
		if err != nil {
			return fmt.Errorf("data_directory holds no node: %w", err)
		}
		isGroupLog := func(file os.DirEntry) bool { return strings.HasPrefix(file.Name(), convert.GroupLogName) }
		if slices.ContainsFunc(files, isGroupLog) {
			const step = "run this command of the previous release"
			err = fmt.Errorf("%s has an earlier format, and %w: %s", directory, convert.ErrNotConverted, step)
			return runPreviousIfUnconverted(cmd, err)
		}
		count, err := node.CompleteImages(cmd.Context(), local.config, *isForced)
		if err != nil {
			return err
		}
		return printResult(cmd, map[string]int64{"write_count": count}, "The images are complete. Replayed blocks: %d.", count)
	}))
}
