package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"twindisk/internal/base/delay"
	"twindisk/internal/daemon/metrics"
)

const minTopInterval = 100 * time.Millisecond

func newTopCommand() *cobra.Command {
	var interval time.Duration
	var count uint
	cmd := bindLocalNode(&cobra.Command{
		Use: "top", Short: "Show each volume's request rates, latency and queue depth, busiest first",
		Long: "Show each volume's request rates, latency and queue depth, busiest first. On a terminal it\nrefreshes until it is interrupted. Otherwise, and with --json, it prints one sample.",
	}, func(cmd *cobra.Command, node localNode, _ []string) error {
		if interval < minTopInterval {
			return fmt.Errorf("--interval must be at least %v, got %v", minTopInterval, interval)
		}
		if !cmd.Flags().Changed("count") && (isJSON(cmd) || !isTerminal(cmd.OutOrStdout())) {
			count = 1
		}
		if err := runTop(cmd, node, interval, count); cmd.Context().Err() == nil {
			return err
		}
		return nil
	})
	cmd.Flags().DurationVar(&interval, "interval", time.Second, "the `DURATION` of each sample")
	cmd.Flags().UintVar(&count, "count", 0, "print `N` samples, with --json one object a line; 0 means until interrupted")
	return cmd
}

func runTop(cmd *cobra.Command, node localNode, interval time.Duration, count uint) error {
	ctx := cmd.Context()
	previous, err := node.GetStatistics(ctx)
	if err != nil {
		return err
	}
	for index := uint(0); count == 0 || index < count; index++ {
		delay.Sleep(ctx, interval)
		current, err := node.GetStatistics(ctx)
		if err != nil {
			return err
		}
		if err := printRates(cmd, metrics.ComputeRates(previous, current), count != 1); err != nil {
			return err
		}
		previous = current
	}
	return nil
}

func printRates(cmd *cobra.Command, volumes []metrics.VolumeRates, isRepeated bool) error {
	slices.SortStableFunc(volumes, func(a, b metrics.VolumeRates) int {
		return cmp.Or(cmp.Compare(b.Total.RequestsPerSecond, a.Total.RequestsPerSecond), cmp.Compare(b.InFlightCount, a.InFlightCount))
	})
	output := cmd.OutOrStdout()
	if isJSON(cmd) {
		return json.NewEncoder(output).Encode(map[string]any{"volumes": volumes})
	}
	if isRepeated && isTerminal(output) {
		fmt.Fprint(output, clearScreen)
		if _, height, err := term.GetSize(int(output.(*os.File).Fd())); err == nil && height > 2 {
			volumes = volumes[:min(len(volumes), height-2)] // The busiest must not scroll away.
		}
	}
	if len(volumes) == 0 {
		_, err := fmt.Fprintln(output, "This node serves no volume. Each node has the statistics of its own clients.")
		return err
	}
	table := newTableWriter(cmd)
	fmt.Fprintln(table, "VOLUME\tREADS/S\tWRITES/S\tFLUSHES/S\tZEROES/S\tREAD\tWRITTEN\tMEAN\tP99\tDEPTH\tIN FLIGHT\tTHROTTLED\tLIMITS")
	for _, v := range volumes {
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.0f\t%.0f\t%s/s\t%s/s\t%.2f ms\t%.2f ms\t%.1f\t%d\t%.0f%%\t%s\n",
			v.Name, v.Read.RequestsPerSecond, v.Write.RequestsPerSecond, v.Flush.RequestsPerSecond, v.Zero.RequestsPerSecond,
			formatBytes(int64(v.Read.BytesPerSecond)), formatBytes(int64(v.Write.BytesPerSecond)), v.Total.MeanLatencySeconds*1e3, v.Total.P99LatencySeconds*1e3,
			v.QueueDepth, v.InFlightCount, v.ThrottledFraction*100, formatLimits(v.Limits))
	}
	return table.Flush()
}
