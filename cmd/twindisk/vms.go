package main

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/hooks"
	"twindisk/internal/serve/vmhistory"
)

func newVMsCommand() *cobra.Command {
	return newGroupCommand("vms", "Define, list, start, stop and migrate the VMs, through the hooks",
		newVMsListCommand(), newVMsStartCommand(), newVMsStopCommand(), newVMsMigrateCommand(), newVMsDefineCommand(), newVMsUndefineCommand())
}

func newVMsDefineCommand() *cobra.Command {
	var values []string
	cmd := bindLocalNode(&cobra.Command{
		Use: "define NAME TEMPLATE VOLUME...", Short: "Store a VM's definition for both nodes; it stays off until `vms start`", Args: cobra.MinimumNArgs(3),
	}, func(cmd *cobra.Command, node localNode, arguments []string) error {
		definition := admin.VMDefinition{Name: arguments[0], Template: arguments[1], Volumes: arguments[2:], Values: values}
		if err := node.DefineVM(cmd.Context(), definition); err != nil {
			return err
		}
		return printResult(cmd, definition, "VM %s is defined.", definition.Name)
	})
	cmd.Flags().StringArrayVar(&values, "set", nil, "a `KEY=VALUE` for the template's {{KEY}}; repeat it for each key")
	return cmd
}

func newVMsUndefineCommand() *cobra.Command {
	return bindLocalNode(&cobra.Command{
		Use: "undefine NAME", Short: "Forget a stopped VM and its stored definition, and keep its volumes", Args: cobra.ExactArgs(1),
	}, func(cmd *cobra.Command, node localNode, arguments []string) error {
		if err := node.UndefineVM(cmd.Context(), arguments[0]); err != nil {
			return err
		}
		return printResult(cmd, map[string]string{"name": arguments[0]}, "VM %s is not defined.", arguments[0])
	})
}

func newVMsListCommand() *cobra.Command {
	return bindStatus(&cobra.Command{
		Use: "list", Short: "Show each VM's state and node",
	}, func(cmd *cobra.Command, _ localNode, status admin.Status, _ []string) error {
		return printTable(cmd, status.VMs, "NAME\tSTATE\tNODE", status.VMs, func(vm admin.VMStatus) []any {
			return []any{vm.Name, vm.State, formatNode(vm.Node, "-")}
		})
	})
}

// formatVMCounts returns a text such as "38 running on a, 2 stopped".
func formatVMCounts(vms []admin.VMStatus) string {
	counts := map[string]int{}
	for _, vm := range vms {
		if vm.State.HasProcess() {
			counts[fmt.Sprintf("%s on %s", vm.State, vm.Node)]++
		} else {
			counts[string(vm.State)]++
		}
	}
	var parts []string
	for _, text := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[text], text))
	}
	return strings.Join(parts, ", ")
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
		Use: "stop [NAME]", Args: cobra.MaximumNArgs(1),
		Short: "Shut down one VM and keep it off until `vms start`, or all VMs of this server before its shutdown",
	}, func(cmd *cobra.Command, node localNode, arguments []string) error {
		if len(arguments) == 0 {
			return addAudit("stop-vms", stopAllVMs)(cmd, node, nil)
		}
		output, err := node.RunVMCommand(cmd.Context(), admin.VMCommand{Action: admin.StopVM, Name: arguments[0]})
		return printHookResult(cmd, "on_demote", output, err)
	})
}

// stopAllVMs runs the hook by itself, because the VMs of a node that is down must stop too.
func stopAllVMs(cmd *cobra.Command, node localNode, _ []string) error {
	defer hooks.BeginStop(node.config)()
	status, statusErr := node.readStatus(cmd.Context())
	recordStop := func() {
		if statusErr != nil || node.ExpectVMStop(cmd.Context()) != nil {
			vmhistory.Open(node.config.VolatileDirectory(), slog.New(slog.DiscardHandler)).RecordStop()
		}
	}
	recordStop()
	output, err := hooks.StopVMs(cmd.Context(), node.config, status.Term)
	recordStop()
	return printHookResult(cmd, "on_demote", output, err)
}

func printHookResult(cmd *cobra.Command, hook, output string, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", hook, err)
	}
	return printResult(cmd, map[string]string{"output": output}, "%s", strings.TrimSpace(output+"\n"+hook+" succeeded."))
}
