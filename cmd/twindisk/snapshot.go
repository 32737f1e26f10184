package main

import (
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
)

// listedSnapshot is a snapshot as commands print it.
type listedSnapshot struct {
	admin.Snapshot
	URI string `json:"uri"`
}

func newSnapshotCommand() *cobra.Command {
	return newGroupCommand("snapshot", "Manage temporary point-in-time views of volumes, for backups",
		newSnapshotCreateCommand(), newSnapshotListCommand(), newSnapshotDeleteCommand())
}

func newSnapshotCreateCommand() *cobra.Command {
	var spec admin.SnapshotSpec
	cmd := bindLocalNode(&cobra.Command{
		Use: "create NAME... SNAPSHOT", Short: "Fix volumes at one instant, and export each read-only over NBD as NAME@SNAPSHOT",
		Long: "Fix volumes at one instant, and export each read-only over NBD as NAME@SNAPSHOT.\n" +
			"A snapshot is no backup: it ends when this node restarts or stops being the primary. Copy it, and then delete it.",
		Args: cobra.MinimumNArgs(2), ValidArgsFunction: completeVolumeName,
	}, func(cmd *cobra.Command, node localNode, arguments []string) error {
		spec.Volumes, spec.Name = splitSnapshotArguments(arguments)
		created, err := node.CreateSnapshots(cmd.Context(), spec)
		if err != nil {
			return err
		}
		return printSnapshots(cmd, node, created)
	})
	addSnapshotFlags(cmd, &spec)
	cmd.Flags().BoolVar(&spec.Track, "track", false, "also record all later changes, in a bitmap called SNAPSHOT")
	return cmd
}

func addSnapshotFlags(cmd *cobra.Command, spec *admin.SnapshotSpec) {
	cmd.Flags().Var((*config.Size)(&spec.SpaceBytes), "space", "the scratch space for each volume's overwritten data (default: a tenth of the volume, at least 1G, and what discards need)")
	cmd.Flags().DurationVar(&spec.MaxDelay, "max-delay", 0,
		"the snapshot fails rather than delay a guest's request for longer (default: 20s, or 2s for a slow scratch disk)")
}

func newSnapshotListCommand() *cobra.Command {
	return bindStatus(&cobra.Command{
		Use: "list [NAME...]", Short: "List the snapshots of all volumes, or of some", Args: cobra.ArbitraryArgs, ValidArgsFunction: completeVolumeName,
	}, func(cmd *cobra.Command, node localNode, status admin.Status, names []string) error {
		for _, name := range names {
			if !slices.ContainsFunc(status.Volumes, func(volume admin.Volume) bool { return volume.Name == name }) {
				return fmt.Errorf("volume %q does not exist", name)
			}
		}
		return printSnapshots(cmd, node, slices.DeleteFunc(status.Snapshots, func(listed admin.Snapshot) bool {
			return len(names) > 0 && !slices.Contains(names, listed.Volume)
		}))
	})
}

func newSnapshotDeleteCommand() *cobra.Command {
	return bindLocalNode(&cobra.Command{
		Use: "delete NAME... SNAPSHOT", Short: "Delete the snapshots of volumes, and disconnect their clients",
		Args: cobra.MinimumNArgs(2), ValidArgsFunction: completeVolumeName,
	}, func(cmd *cobra.Command, node localNode, arguments []string) error {
		var spec admin.SnapshotSpec
		spec.Volumes, spec.Name = splitSnapshotArguments(arguments)
		deleted, err := node.DeleteSnapshots(cmd.Context(), spec)
		if err != nil {
			return err
		}
		var lines []string
		for _, name := range spec.Volumes {
			format := "Snapshot %s does not exist on this node."
			if slices.ContainsFunc(deleted, func(listed admin.Snapshot) bool { return listed.Volume == name }) {
				format = "Deleted snapshot %s."
			}
			lines = append(lines, fmt.Sprintf(format, name+admin.SnapshotSeparator+spec.Name))
		}
		return printResult(cmd, map[string]any{"deleted": replaceNil(deleted)}, "%s", strings.Join(lines, "\n"))
	})
}

func splitSnapshotArguments(arguments []string) (volumes []string, name string) {
	return arguments[:len(arguments)-1], arguments[len(arguments)-1]
}

func printSnapshots(cmd *cobra.Command, node localNode, snapshots []admin.Snapshot) error {
	listed := []listedSnapshot{}
	for _, next := range snapshots {
		listed = append(listed, listedSnapshot{next, formatNBDURI(node.config, next.GetExportName())})
	}
	const header = "SNAPSHOT\tSTATE\tCREATED\tSIZE\tSPACE USED\tURI"
	return printTable(cmd, map[string]any{"snapshots": listed}, header, listed, func(row listedSnapshot) []any {
		if row.State == admin.SnapshotFailed {
			row.URI = "none: " + row.Failure
		}
		space := formatBytes(row.UsedBytes) + " of " + formatBytes(row.SpaceBytes)
		return []any{row.GetExportName(), row.State, row.CreationTime.Format(time.RFC3339), formatBytes(row.Size), space, row.URI}
	})
}

// writeSnapshotRow adds a row to the status, if there is a snapshot.
func writeSnapshotRow(table io.Writer, snapshots []admin.Snapshot) {
	var usedBytes int64
	for _, listed := range snapshots {
		usedBytes += listed.UsedBytes
	}
	if len(snapshots) > 0 {
		fmt.Fprintf(table, "Snapshots:\t%d, which use %s of scratch space\n", len(snapshots), formatBytes(usedBytes))
	}
}

func formatNBDURI(settings *config.Node, exportName string) string {
	socket := strings.ReplaceAll((&url.URL{Path: settings.NBDSocketPath()}).EscapedPath(), "&", "%26")
	return "nbd+unix:///" + exportName + "?socket=" + socket
}
