package main

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/cluster"
	"twindisk/internal/tools/provision"
)

func newClusterCommand() *cobra.Command {
	return newGroupCommand("cluster", "Run a witness and pairs on this machine", newClusterUpCommand(), newClusterDownCommand())
}

func newClusterUpCommand() *cobra.Command {
	options := cluster.Options{VolumeSize: 100 << 30, HasControlAPI: true}
	command := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Start or restart a cluster, and wait until every pair is in sync",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if options.Pairs < 1 {
				return fmt.Errorf("--pairs must be at least 1, got %d", options.Pairs)
			}
			// A restart adds volumes only on request.
			images, _ := os.ReadDir(filepath.Join(cluster.NodeDirectory(options.Directory, 0, block.NodeA), "volumes"))
			if len(images) > 0 && !cmd.Flags().Changed("volumes") {
				options.Volumes = 0
			}
			if err := cluster.Up(cmd.Context(), options); err != nil {
				return err
			}
			pairs := provision.Fleet(options.Directory).ListPairs()
			return printResult(cmd, map[string]any{"directory": options.Directory, "pairs": pairs},
				"Pairs in sync: %d. The first primary's configuration is %s.",
				len(pairs), cluster.NodeConfigPath(options.Directory, 0, block.NodeA))
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "directory of the cluster's files")
	flags.IntVar(&options.Pairs, "pairs", 1, "number of pairs")
	flags.IntVar(&options.Volumes, "volumes", 40, "number of sparse volumes per pair")
	flags.Var((*config.Size)(&options.VolumeSize), "volume-size", "size of each volume")
	flags.BoolVar(&options.Plaintext, "plaintext", false, "do not encrypt the replication link")
	flags.Var((*config.Size)(&options.VerifyRate), "verify-rate",
		"verify continuously at this many bytes per second; 0 paces one cycle per day")
	flags.IntVar(&options.WitnessMembers, "witness-members", 1, "number of witness members: 1 or 3")
	requireFlag(command, "dir")
	return command
}

func newClusterDownCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "down --dir DIR",
		Short: "Stop a cluster's processes, and keep its files",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cluster.Down(cmd.Context(), directory) },
	}
	command.Flags().StringVar(&directory, "dir", "", "directory of the cluster's files")
	requireFlag(command, "dir")
	return command
}
