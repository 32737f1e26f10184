package main

import (
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"twindisk/internal/tools/demo"
	"twindisk/internal/tools/guest"
)

func newDemoCommand() *cobra.Command {
	var options demo.Options
	cmd := &cobra.Command{
		Use: "demo", Short: "Run a temporary pair under load, damage a block, and kill the primary", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			// These signals stay caught until the clean-up has finished.
			ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGPIPE)
			defer stop()
			if options.Executable, err = os.Executable(); err != nil {
				return err
			}
			if options.Output = cmd.OutOrStdout(); isJSON(cmd) {
				options.Output = cmd.ErrOrStderr()
			}
			summary, err := demo.Run(ctx, options)
			if err != nil || !isJSON(cmd) {
				return err
			}
			return printJSON(cmd, summary)
		},
	}
	cmd.Flags().StringVar(&options.ParentDirectory, "dir", "", "create the temporary directory in `DIR` (default: /dev/shm if it has 2 GiB free, or else $TMPDIR or /tmp)")
	cmd.Flags().DurationVar(&options.Duration, "duration", 6*time.Second, "the length of each load")
	cmd.Flags().IntVar(&options.WriteRate, "rate", demo.GetDefaultWriteRate(), "writes per second over all guests; the default is below 20000 with fewer than 8 CPUs")
	return cmd
}

// newGuestCommand lets the demo run where only this program is installed.
func newGuestCommand() *cobra.Command {
	cmd := guest.NewCommand()
	cmd.Hidden = true
	return cmd
}
