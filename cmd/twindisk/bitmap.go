package main

import (
	"time"

	"github.com/spf13/cobra"

	"twindisk/internal/control/admin"
)

func newBitmapCommand() *cobra.Command {
	list := bindLocalNode(&cobra.Command{
		Use: "list", Short: "List the bitmaps of all volumes", Args: cobra.NoArgs,
	}, func(cmd *cobra.Command, node localNode, _ []string) error {
		bitmaps, err := node.ListBitmaps(cmd.Context())
		if err != nil {
			return err
		}
		const header = "VOLUME\tBITMAP\tCREATED\tCHANGED"
		result := map[string]any{"bitmaps": replaceNil(bitmaps)}
		return printTable(cmd, result, header, bitmaps, func(row admin.Bitmap) []any {
			return []any{row.Volume, row.Name, row.CreationTime.Format(time.RFC3339), formatBytes(row.ChangedBytes)}
		})
	})
	remove := bindLocalNode(&cobra.Command{
		Use: "delete NAME... BITMAP", Short: "Stop recording the changes of volumes since a snapshot",
		Args: cobra.MinimumNArgs(2), ValidArgsFunction: completeVolumeName,
	}, func(cmd *cobra.Command, node localNode, arguments []string) error {
		var spec admin.SnapshotSpec
		spec.Volumes, spec.Name = splitSnapshotArguments(arguments)
		deleted, err := node.DeleteBitmaps(cmd.Context(), spec)
		if err != nil {
			return err
		}
		return printResult(cmd, map[string]any{"deleted": replaceNil(deleted)},
			"Deleted bitmap %s of %d of %d volumes.", spec.Name, len(deleted), len(spec.Volumes))
	})
	return newGroupCommand("bitmap", "Manage the records of changed extents, for incremental backups", list, remove)
}
