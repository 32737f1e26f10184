package main

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"twindisk/internal/storage/convert"
)

// newVolumeCompleteCommand has work only before a conversion: in the current format, the images hold every write.
func newVolumeCompleteCommand() *cobra.Command {
	return bindLocalNode(&cobra.Command{
		Use: "complete", Short: "Make sure that a crashed node's images hold its last writes", Args: cobra.NoArgs,
		Long: "Releases 0.3.0 and 0.4.0 may have left writes in their log. Until the data directory is converted,\n" +
			"this runs the command of the previous release. The node must not be running.",
	}, addAudit("complete-images", func(cmd *cobra.Command, local localNode, _ []string) error {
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
		return printResult(cmd, map[string]int{"write_count": 0}, "The images are complete.")
	}))
}
