package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"twindisk/internal/daemon/hooks"
	"twindisk/internal/serve/attachment"
)

func newVMsCommand() *cobra.Command {
	return newGroupCommand("vms", "Run the hooks that start and stop the VMs", newVMsStartCommand(), newVMsStopCommand())
}

func newVMsStartCommand() *cobra.Command {
	return bindLocalNode(&cobra.Command{
		Use: "start NAME", Short: "Start one VM through on_promote", Args: cobra.ExactArgs(1),
	}, func(cmd *cobra.Command, node localNode, arguments []string) error {
		output, err := node.StartVM(cmd.Context(), arguments[0])
		return printHookResult(cmd, "on_promote", output, err)
	})
}

func newVMsStopCommand() *cobra.Command {
	return bindLocalNode(&cobra.Command{
		Use: "stop", Short: "Shut down all VMs through on_demote, as before a switchover",
	}, addAudit("stop-vms", func(cmd *cobra.Command, node localNode, _ []string) error {
		status, err := node.readStatus(cmd.Context())
		if err == nil { // The VMs of a node that is down must stop too.
			_ = node.ExpectVMStop(cmd.Context())
		}
		stop, beginErr := attachment.BeginStop(node.config.VolatileDirectory())
		output, err := hooks.StopVMs(cmd.Context(), node.config, status.Term)
		if recordErr := errors.Join(beginErr, stop.Finish()); recordErr != nil {
			cmd.PrintErrf("warning: a VM that was forced off may be reported as crashed: %v\n", recordErr)
		}
		return printHookResult(cmd, "on_demote", output, err)
	}))
}

func printHookResult(cmd *cobra.Command, hook, output string, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", hook, err)
	}
	return printResult(cmd, map[string]string{"output": output}, "%s", strings.TrimSpace(output+"\n"+hook+" succeeded."))
}
