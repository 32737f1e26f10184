package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"twindisk/internal/control/admin"
)

func newVolumeSetCommand() *cobra.Command {
	var iops int64
	var bandwidth byteSize
	var burst time.Duration
	cmd := bindLocalNode(&cobra.Command{
		Use: "set NAME [--iops N] [--bandwidth SIZE] [--burst DURATION]", Short: "Limit a volume's requests, also while a guest uses it",
		Long: "Limit a volume's requests, also while a guest uses it. The limits stay through restarts\nand failovers. An omitted flag keeps its value.",
		Args: cobra.ExactArgs(1), ValidArgsFunction: completeVolumeName,
	}, func(cmd *cobra.Command, node localNode, arguments []string) error {
		change := admin.LimitChange{Name: arguments[0]}
		if cmd.Flags().Changed("iops") {
			change.IOPS = &iops
		}
		if cmd.Flags().Changed("bandwidth") {
			change.Bandwidth = (*int64)(&bandwidth)
		}
		if cmd.Flags().Changed("burst") {
			change.BurstSeconds = new(burst.Seconds())
		}
		if err := node.SetVolumeLimits(cmd.Context(), change); err != nil {
			return err
		}
		volume, err := node.findVolume(cmd.Context(), change.Name)
		if err != nil {
			return err
		}
		return printResult(cmd, volume, "Limits of volume %s: %s.", volume.Name, formatLimits(volume.Limits))
	})
	cmd.Flags().Int64Var(&iops, "iops", 0, "at most `N` requests per second; 0 removes the limit")
	cmd.Flags().Var(&bandwidth, "bandwidth", "at most this many bytes per second, such as 100M; 0 removes the limit")
	cmd.Flags().DurationVar(&burst, "burst", admin.DefaultBurst, "the `DURATION` for which the volume can save up unused capacity")
	cmd.MarkFlagsOneRequired("iops", "bandwidth", "burst")
	return cmd
}

func formatLimits(limits admin.Limits) string {
	if limits.IsUnlimited() {
		return "none"
	}
	var parts []string
	if limits.IOPS > 0 {
		parts = append(parts, fmt.Sprintf("%d IOPS", limits.IOPS))
	}
	if limits.Bandwidth > 0 {
		parts = append(parts, formatBytes(limits.Bandwidth)+"/s")
	}
	return fmt.Sprintf("%s, burst %gs", strings.Join(parts, ", "), limits.BurstSeconds)
}
