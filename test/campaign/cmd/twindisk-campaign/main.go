// Command twindisk-campaign checks twindisk's promises under load and faults. It exits with
// 1 after a violation, and with 2 after any other error. See test/campaign/README.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/docker/go-units"
	"github.com/spf13/cobra"

	"twindisk/test/campaign"
	"twindisk/test/history"
)

var errViolation = errors.New("a promise was violated")

func main() {
	root := &cobra.Command{Use: "twindisk-campaign", Short: "Check twindisk's promises under load and faults", SilenceUsage: true}
	root.AddCommand(newRunCommand(), newHistoryCommand(), newRelayCommand(), newDriveCommand(), newDumpCommand(), newJudgeCommand())
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if errors.Is(err, errViolation) {
		os.Exit(1)
	} else if err != nil {
		os.Exit(2)
	}
}

func requireFlags(command *cobra.Command, names ...string) *cobra.Command {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

func addLoadFlags(command *cobra.Command, options *campaign.LoadOptions, writeRate float64) {
	flags := command.Flags()
	flags.IntVar(&options.VolumeCount, "volumes", 2, "number of volumes (vm00, vm01, ...) of a pair")
	volumeSize := flags.String("volume-size", "256MiB", "size of each volume")
	flags.Int64Var(&options.Layout.ExtentCount, "extents", 64, "number of 256 KiB extents that the guests use in each volume")
	flags.Float64Var(&options.WriteRate, "rate", writeRate, "writes per second on a pair, besides bursts")
	flags.IntVar(&options.BurstLength, "burst", 10_000, "writes that a burst submits at once on a pair")
	flags.IntVar(&options.LargePercent, "large-percent", 0, "additional percentage of requests with a length of up to 256 KiB")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of all random choices")
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		options.Layout.VolumeSize, err = units.RAMInBytes(*volumeSize)
		return err
	}
}

func newRunCommand() *cobra.Command {
	options := campaign.Options{OnFailure: func(failure campaign.Failure) { fmt.Println(failure) }}
	command := &cobra.Command{
		Use: "run", Short: "Run a fault campaign on this machine", Args: cobra.NoArgs,
		Long: "Run a fault campaign on this machine. The kinds of fault are:\n  " + strings.Join(campaign.ListFaultKinds(true), "\n  "),
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := campaign.Run(command.Context(), options)
			if result.Stalls != nil {
				result.Print(os.Stdout)
			}
			if len(result.Failures) > 0 {
				return errViolation
			}
			return err
		},
	}
	addLoadFlags(command, &options.LoadOptions, 1000)
	flags := command.Flags()
	flags.StringVar(&options.Executable, "twindisk", "bin/twindisk", "path of the program under test")
	flags.BoolVar(&options.PowerLoss, "power-loss", false, "make most kills lose unsynced data, and add the disk faults; needs a program built with -tags powerloss")
	flags.IntVar(&options.SavedVMPercent, "saved-vm-percent", 0, "percentage of faults across which a VM is saved; needs QEMU")
	flags.StringVar(&options.Directory, "dir", "", "directory for the pairs; a failed pair's files remain there")
	flags.IntVar(&options.PairCount, "pairs", 4, "number of pairs that run at once")
	flags.IntVar(&options.FaultCount, "faults", 100, "number of faults over all pairs")
	flags.StringSliceVar(&options.Kinds, "kinds", nil, "kinds of fault (default all)")
	flags.IntVar(&options.MaxFailures, "max-failures", 10, "number of failed pairs that ends the campaign")
	return requireFlags(command, "dir")
}

func newHistoryCommand() *cobra.Command {
	var offset int64
	command := &cobra.Command{
		Use: "history FILE", Short: "Print the events of a volume's history that concern one sector", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			return history.PrintSectorHistory(os.Stdout, arguments[0], offset)
		},
	}
	command.Flags().Int64Var(&offset, "offset", 0, "byte offset that a violation names")
	return requireFlags(command, "offset")
}
