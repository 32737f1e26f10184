package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"twindisk/internal/base/version"
	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/internal/daemon/rpc"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "twindisk",
		Short:         "A two-node replicated block device for virtual machine disks",
		Version:       version.Get(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.PersistentFlags().Bool("json", false, "print the result as JSON")
	addRemoteFlags(root)
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, cmd.CommandPath())
	})
	fleetCommand := newFleetCommand()
	fleetCommand.AddCommand(newFleetRestartCommand())
	root.AddCommand(
		newStatusCommand(),
		newTopCommand(),
		newVolumeCommand(),
		newBackupCommand(),
		newVerifyCommand(),
		newResyncCommand(),
		newRepairCommand(),
		newAcknowledgeCommand(),
		newSwitchoverCommand(),
		newVMsCommand(),
		newPromoteCommand(),
		newRejoinCommand(),
		newConfirmPairCommand(),
		newNodeCommand(),
		newConvertCommand(),
		newFDStoreCommand(),
		newHookServiceCommand(),
		newDemoCommand(),
		newGuestCommand(),
		newInitCommand(),
		newWitnessCommand(),
		newClusterCommand(),
		fleetCommand,
		newVersionCommand(),
	)
	return root
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print the version", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return printResult(cmd, map[string]string{"version": version.Get()}, "twindisk %s", version.Get())
		},
	}
}

// newGroupCommand returns a command that only holds subcommands, and fails on an unknown one.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}

// localNode is the node that a command's --config or --pair names. In the latter case, config only has the sockets' paths.
type localNode struct {
	admin.Service
	config *config.Node
}

// bindLocalNode gives cmd the --config flag, and makes it call run with that node.
func bindLocalNode(cmd *cobra.Command, run func(cmd *cobra.Command, node localNode, arguments []string) error) *cobra.Command {
	cmd.Flags().String("config", config.DefaultNodePath, "the node's configuration `FILE`")
	cmd.Annotations = map[string]string{nodeCommandAnnotation: "true"}
	if cmd.Args == nil {
		cmd.Args = cobra.NoArgs
	}
	cmd.RunE = func(cmd *cobra.Command, arguments []string) error {
		node, err := loadLocalNode(cmd)
		if err != nil {
			return err
		}
		return run(cmd, node, arguments)
	}
	return cmd
}

func loadLocalNode(cmd *cobra.Command) (localNode, error) {
	client, cfg, err := connectNode(cmd)
	if err != nil {
		return localNode{}, err
	}
	client.OnCancel = func() {
		fmt.Fprintln(cmd.ErrOrStderr(), "Cancelling, and waiting for the node's outcome, which its audit log will also have.")
	}
	client.OnLateCancel = func() {
		fmt.Fprintln(cmd.ErrOrStderr(), "The node's step was past cancelling, and has taken effect.")
		cmd.SetContext(context.WithoutCancel(cmd.Context())) // The command still reads and prints its result.
	}
	return localNode{client.Service, cfg}, nil
}

func connectNode(cmd *cobra.Command) (*rpc.Client, *config.Node, error) {
	if isRemote(cmd) {
		return connectRemoteNode(cmd)
	}
	cfg, err := config.LoadNode(cmd.Flag("config").Value.String())
	if err != nil {
		return nil, nil, err
	}
	return rpc.NewClient(cfg.ControlSocketPath()), cfg, nil
}

func requireFlag(cmd *cobra.Command, name string) {
	cobra.CheckErr(cmd.MarkFlagRequired(name))
}

func completeFlag(cmd *cobra.Command, name string, values ...string) {
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(values, cobra.ShellCompDirectiveNoFileComp)))
}
