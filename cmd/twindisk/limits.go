package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
)

func addLimitFlags(cmd *cobra.Command) {
	cmd.Flags().Int64("iops", 0, "at most `N` requests per second; 0 means no limit")
	cmd.Flags().Var(new(config.Size), "bandwidth", "at most this many bytes per second, such as 100M; 0 means no limit")
	cmd.Flags().Duration("burst", admin.DefaultBurst, "the `DURATION` for which the volume can save up unused capacity")
}

// getLimitChange returns the flags of addLimitFlags that are set.
func getLimitChange(cmd *cobra.Command, name string) admin.LimitChange {
	change, flags := admin.LimitChange{Name: name}, cmd.Flags()
	if iops, _ := flags.GetInt64("iops"); flags.Changed("iops") {
		change.IOPS = &iops
	}
	if flags.Changed("bandwidth") {
		change.Bandwidth = (*int64)(flags.Lookup("bandwidth").Value.(*config.Size))
	}
	if burst, _ := flags.GetDuration("burst"); flags.Changed("burst") {
		change.BurstSeconds = new(burst.Seconds())
	}
	return change
}

func newVolumeSetCommand() *cobra.Command {
	cmd := bindLocalNode(&cobra.Command{
		Use: "set NAME [--iops N] [--bandwidth SIZE] [--burst DURATION]", Short: "Limit a volume's requests, also while a guest uses it",
		Long: "Limit a volume's requests, also while a guest uses it. The limits stay through restarts\nand failovers. An omitted flag keeps its value.",
		Args: cobra.ExactArgs(1), ValidArgsFunction: completeVolumeName,
	}, func(cmd *cobra.Command, node localNode, arguments []string) error {
		if err := node.SetVolumeLimits(cmd.Context(), getLimitChange(cmd, arguments[0])); err != nil {
			return err
		}
		volume, err := node.findVolume(cmd.Context(), arguments[0])
		if err != nil {
			return err
		}
		return printResult(cmd, volume, "Limits of volume %s: %s.", volume.Name, formatLimits(volume.Limits))
	})
	addLimitFlags(cmd)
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
