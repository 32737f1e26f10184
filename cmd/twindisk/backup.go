package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/backup"
)

// defaultBackupRate keeps a backup from taking the guests' disks.
const defaultBackupRate = 200 << 20

func newBackupCommand() *cobra.Command {
	return newGroupCommand("backup", "Back volumes up into a directory, and restore them", newBackupCreateCommand(),
		newBackupListCommand(), newBackupVerifyCommand(), newBackupPruneCommand(), newBackupRestoreCommand())
}

// backupRun is a run of a command whose first argument is a directory of backups.
type backupRun struct {
	*backup.Directory
	cmd *cobra.Command
	// arguments follow the directory.
	arguments []string
	bar       *progressBar
}

func bindBackupDirectory(cmd *cobra.Command, run func(*backupRun) error) *cobra.Command {
	cmd.Flags().String("config", config.DefaultNodePath, "the node's configuration `FILE`, for create and restore")
	cmd.RunE = func(cmd *cobra.Command, arguments []string) error {
		directory, err := backup.Open(arguments[0])
		if err != nil {
			return err
		}
		defer directory.Close()
		return run(&backupRun{directory, cmd, arguments[1:], &progressBar{}})
	}
	return cmd
}

func (r *backupRun) loadNode() (backup.Node, error) {
	node, err := loadLocalNode(r.cmd)
	if err != nil {
		return backup.Node{}, err
	}
	return backup.Node{Service: node.Service, NBDSocketPath: node.config.NBDSocketPath()}, nil
}

func addRateFlag(cmd *cobra.Command, rate int64) {
	cmd.Flags().Var(new(config.Size(rate)), "rate", "the most bytes to read per second; 0 means no limit")
}

func (r *backupRun) getPace() backup.Pace {
	startStep := func(description string) func(admin.Progress) {
		r.bar.clear()
		r.bar = newLoggedProgressBar(r.cmd, description)
		return r.bar.update
	}
	return backup.Pace{Rate: int64(*r.cmd.Flag("rate").Value.(*config.Size)), StartStep: startStep}
}

// getTime returns the optional argument TIME, or an empty string.
func (r *backupRun) getTime() string { return strings.Join(r.arguments, "") }

func newBackupCreateCommand() *cobra.Command {
	var options backup.CreateOptions
	cmd := bindBackupDirectory(&cobra.Command{
		Use: "create DIRECTORY VOLUME...", Short: "Back volumes up at one instant, as DIRECTORY/VOLUME/TIME.qcow2",
		Args: cobra.MinimumNArgs(2),
		PreRunE: func(_ *cobra.Command, arguments []string) error {
			if err := os.Mkdir(arguments[0], 0o700); !errors.Is(err, fs.ErrExist) {
				return err
			}
			return nil
		},
	}, func(r *backupRun) error {
		node, err := r.loadNode()
		if err != nil {
			return err
		}
		options.Snapshot.Volumes, options.Pace = r.arguments, r.getPace()
		options.Warn = func(err error) { fmt.Fprintln(r.cmd.ErrOrStderr(), "Warning:", err) }
		manifest, err := r.Create(r.cmd.Context(), node, options)
		if r.bar.clear(); err != nil {
			return err
		}
		return printBackups(r.cmd, []backup.Backup{{Manifest: manifest}})
	})
	cmd.Flags().StringVar(&options.FrozenDomain, "freeze", "", "freeze the file systems of this libvirt `VM`")
	cmd.Flags().BoolVar(&options.IsFull, "full", false, "start a new chain, instead of copying only the changes")
	addSnapshotFlags(cmd, &options.Snapshot)
	addRateFlag(cmd, defaultBackupRate)
	return cmd
}

func newBackupListCommand() *cobra.Command {
	return bindBackupDirectory(&cobra.Command{
		Use: "list DIRECTORY", Short: "List the backups, oldest first", Args: cobra.ExactArgs(1),
	}, func(r *backupRun) error {
		backups, err := r.List()
		if err != nil {
			return err
		}
		return printBackups(r.cmd, backups)
	})
}

func newBackupVerifyCommand() *cobra.Command {
	cmd := bindBackupDirectory(&cobra.Command{
		Use: "verify DIRECTORY [TIME]", Short: "Read the files of all backups, or of one, and check their digests",
		Args: cobra.RangeArgs(1, 2),
	}, func(r *backupRun) error {
		backups, err := r.List()
		backups = slices.DeleteFunc(backups, func(listed backup.Backup) bool {
			return r.getTime() != "" && listed.Time != r.getTime()
		})
		if err != nil || len(backups) == 0 {
			return cmp.Or(err, backup.ErrNotFound)
		}
		err = r.Verify(r.cmd.Context(), backups, r.getPace())
		if r.bar.clear(); err != nil {
			return err
		}
		return printBackups(r.cmd, backups)
	})
	addRateFlag(cmd, 0)
	return cmd
}

func newBackupPruneCommand() *cobra.Command {
	var keepCount int
	cmd := bindBackupDirectory(&cobra.Command{
		Use: "prune DIRECTORY --keep N", Short: "Delete the chains that the newest backups do not need",
		Args: cobra.ExactArgs(1),
	}, func(r *backupRun) error {
		times, err := r.Prune(r.cmd.Context(), keepCount, r.getPace())
		if r.bar.clear(); err != nil {
			return err
		}
		return printResult(r.cmd, map[string]any{"deleted": replaceNil(times)}, "Deleted %d backups.", len(times))
	})
	cmd.Flags().IntVar(&keepCount, "keep", 0, "keep at least the newest `N` backups of each volume")
	requireFlag(cmd, "keep")
	addRateFlag(cmd, 0)
	return cmd
}

func newBackupRestoreCommand() *cobra.Command {
	var options backup.RestoreOptions
	var names []string
	cmd := bindBackupDirectory(&cobra.Command{
		Use:   "restore DIRECTORY [TIME] {--suffix SUFFIX | --in-place}",
		Short: "Restore the newest backup, or that of TIME", Args: cobra.RangeArgs(1, 2),
	}, func(r *backupRun) error {
		node, nodeErr := r.loadNode()
		selected, err := r.Select(r.getTime(), slices.Compact(slices.Sorted(slices.Values(names))))
		if err := cmp.Or(nodeErr, err); err != nil {
			return err
		}
		options.Pace = r.getPace()
		restored, err := r.Restore(r.cmd.Context(), node, selected, options)
		if r.bar.clear(); err != nil {
			return err
		}
		var lines []string
		for _, volume := range restored {
			lines = append(lines, fmt.Sprintf("Volume %s has the content of %s, after writes of %s.",
				volume.Name, selected.Time, formatBytes(volume.WrittenBytes)))
		}
		result := map[string]any{"time": selected.Time, "volumes": restored}
		return printResult(r.cmd, result, "%s", strings.Join(lines, "\n"))
	})
	cmd.Flags().StringVar(&options.Suffix, "suffix", "", "create new volumes, with `SUFFIX` appended to the names")
	cmd.Flags().BoolVar(&options.IsInPlace, "in-place", false, "overwrite the volumes, which must not be in use")
	cmd.Flags().StringSliceVar(&names, "volume", nil, "restore only the volumes with these `NAMES`")
	cmd.MarkFlagsOneRequired("suffix", "in-place")
	cmd.MarkFlagsMutuallyExclusive("suffix", "in-place")
	addRateFlag(cmd, 0)
	return cmd
}

// printBackups ends the program with exitFinding if a backup has a problem.
func printBackups(cmd *cobra.Command, backups []backup.Backup) (err error) {
	if slices.ContainsFunc(backups, func(listed backup.Backup) bool { return listed.Problem != "" }) {
		err = exitCodeError(exitFinding)
	}
	if isJSON(cmd) {
		return cmp.Or(printJSON(cmd, map[string]any{"backups": replaceNil(backups)}), err)
	}
	table := newTableWriter(cmd)
	fmt.Fprintln(table, "TIME\tVOLUME\tSIZE\tSTORED\tFROZEN\tKIND")
	for _, listed := range backups {
		if listed.Problem != "" {
			fmt.Fprintf(table, "%s\t-\t-\t-\t-\tunusable: %s\n", listed.Time, listed.Problem)
			continue
		}
		for _, volume := range listed.Volumes {
			file, kind := volume.GetLatest(), fmt.Sprint("increment ", len(volume.Chain)-1)
			if len(volume.Chain) == 1 {
				kind = fmt.Sprintf("full: %q", volume.FullReason)
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", listed.Time, volume.Name, formatBytes(file.DiskSize),
				formatBytes(file.FileSize), formatFlag(listed.IsFrozen), kind)
		}
	}
	return cmp.Or(table.Flush(), err)
}
