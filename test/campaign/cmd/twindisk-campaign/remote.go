package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"twindisk/test/campaign"
)

func newRelayCommand() *cobra.Command {
	var address, socketPath string
	command := &cobra.Command{
		Use: "relay", Short: "Forward a TCP port to a node's NBD socket", Args: cobra.NoArgs,
		Long: "Forward a TCP port to a node's NBD socket. Whoever reaches the port can read and write every volume.",
		RunE: func(command *cobra.Command, _ []string) error {
			proxy, err := campaign.StartProxy(campaign.Address{Network: "tcp", Address: address}, campaign.Address{Network: "unix", Address: socketPath})
			if err != nil {
				return err
			}
			defer proxy.Close()
			<-command.Context().Done()
			return nil
		},
	}
	command.Flags().StringVar(&address, "listen", "", "HOST:PORT on a private test network")
	command.Flags().StringVar(&socketPath, "socket", "", "path of the node's nbd.sock")
	return requireFlags(command, "listen", "socket")
}

func newDriveCommand() *cobra.Command {
	var options campaign.DriveOptions
	command := &cobra.Command{
		Use: "drive", Short: "Load a pair through two relays, and record and check the results", Args: cobra.NoArgs,
		Long: "Load a pair through two relays, and record and check the results. The volumes must be new. SIGTERM ends the load early.",
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := campaign.Drive(command.Context(), options)
			if err != nil {
				return err
			}
			fmt.Printf("%+v\n%d violations so far; run judge for the verdict\n",
				result.Counts, len(result.Violations))
			if len(result.Violations) > 0 || result.Error != "" {
				return errViolation
			}
			return nil
		},
	}
	addLoadFlags(command, &options.LoadOptions, 20_000)
	flags := command.Flags()
	flags.StringVar(&options.Addresses[0], "node-a", "", "HOST:PORT of node a's relay")
	flags.StringVar(&options.Addresses[1], "node-b", "", "HOST:PORT of node b's relay")
	flags.StringVar(&options.Directory, "dir", "", "new directory for the record")
	flags.DurationVar(&options.Duration, "duration", time.Minute, "duration of the load")
	flags.DurationVar(&options.BurstInterval, "burst-interval", 5*time.Second, "interval between bursts")
	flags.DurationVar(&options.MinimumStall, "min-stall", 100*time.Millisecond, "shortest stall that events.jsonl records, at least 20ms")
	return requireFlags(command, "node-a", "node-b", "dir")
}

func newDumpCommand() *cobra.Command {
	var configPath, outputPath string
	var volumeCount int
	command := &cobra.Command{
		Use: "dump", Short: "Decode the written blocks of a stopped or idle node's images", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return campaign.WriteDump(configPath, volumeCount, outputPath) },
	}
	command.Flags().StringVar(&configPath, "config", "", "path of the node's node.toml")
	command.Flags().IntVar(&volumeCount, "volumes", 2, "number of volumes (vm00, vm01, ...)")
	command.Flags().StringVar(&outputPath, "output", "", "path of the dump")
	return requireFlags(command, "config", "output")
}

func newJudgeCommand() *cobra.Command {
	var options campaign.JudgeOptions
	var crashDumps []string
	command := &cobra.Command{
		Use: "judge", Short: "Give the verdict on the record of drive and on dumps", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			for _, argument := range crashDumps {
				text, path, hasPath := strings.Cut(argument, "=")
				seconds, err := strconv.ParseFloat(text, 64)
				if err != nil || !hasPath {
					return fmt.Errorf("--crash-dump must be UNIX_SECONDS=FILE, got %q", argument)
				}
				options.CrashDumps = append(options.CrashDumps, campaign.CrashDump{Path: path, Time: convertUnixSeconds(seconds)})
			}
			violations, err := campaign.Judge(options)
			if err != nil {
				return err
			}
			for _, violation := range violations {
				fmt.Println(violation)
			}
			if fmt.Printf("%d violations\n", len(violations)); len(violations) > 0 {
				return errViolation
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "directory of drive's record")
	flags.DurationVar(&options.Tolerance, "tolerance", 2*time.Second, "largest error of the given times")
	flags.StringArrayVar(&options.FinalDumps, "final-dump", nil, "dump taken in sync after drive; give one for each node")
	flags.StringArrayVar(&crashDumps, "crash-dump", nil, "UNIX_SECONDS=FILE: dump of an in-sync node that lost power then, taken before its restart")
	return requireFlags(command, "dir")
}

func convertUnixSeconds(seconds float64) time.Time { return time.UnixMicro(int64(seconds * 1e6)) }
