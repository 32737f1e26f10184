package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/pki"
	"twindisk/internal/tools/provision"
)

func newInitCommand() *cobra.Command {
	command := newGroupCommand("init", "Write configuration and certificates for real hosts")
	command.Long = "Write configuration and certificates into a fleet directory, one subdirectory per host.\n" +
		"Copy a host's files to /etc/twindisk on that host. Configuration files are never replaced, and keys only by `init rekey` and `init replace-ca`."
	directory := new(provision.Fleet)
	command.PersistentFlags().StringVar((*string)(directory), "dir", "twindisk-fleet", "fleet directory, which holds the CA")
	command.AddCommand(newInitWitnessCommand(directory), newInitPairCommand(directory), newInitClientCommand(directory), newInitRenewCommand(directory),
		newInitRekeyCommand(directory), newInitReplaceCACommand(directory))
	addAuditToGroup(command, "witness", "pair") // Those two replace nothing, and grant no access to what exists.
	return command
}

func newInitWitnessCommand(directory *provision.Fleet) *cobra.Command {
	var options provision.WitnessOptions
	command := &cobra.Command{
		Use:   "witness HOST[:PORT] [HOST[:PORT] HOST[:PORT]]",
		Short: "Create the fleet's CA and a witness of one or three members",
		Long: fmt.Sprintf("Create the fleet's CA and a witness of one or three members.\n"+
			"Nodes connect to PORT (default %d), and members to each other on PORT+1.", provision.DefaultWitnessPort),
		Args: cobra.RangeArgs(1, 3),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			options.Addresses = arguments
			if err := directory.CreateWitness(options); err != nil {
				return err
			}
			var paths []string
			for _, member := range directory.ListMembers() {
				paths = append(paths, filepath.Dir(directory.WitnessConfigPath(member)))
			}
			return printHostDirectories(cmd, paths, arguments)
		},
	}
	command.Flags().StringVar(&options.DataDirectory, "data-directory", config.DefaultWitnessDataDirectory, "data directory on each member")
	command.Flags().StringVar(&options.RunDirectory, "run-directory", config.DefaultWitnessRunDirectory, "directory of witness.pid")
	return command
}

func newInitPairCommand(directory *provision.Fleet) *cobra.Command {
	options := provision.PairOptions{ControlPortOffset: provision.ControlPortOffset}
	command := &cobra.Command{
		Use:   "pair NAME HOST_A[:PORT] HOST_B[:PORT]",
		Short: "Create the two nodes of a pair",
		Long: fmt.Sprintf("Create the two nodes of a pair. PORT defaults to %d, and the control API has PORT+%d.\n"+
			"The witness need not be running: it registers the pair at its first request.", provision.DefaultReplicationPort, provision.ControlPortOffset),
		Args: cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			options.Name, options.Addresses = arguments[0], [2]string(arguments[1:])
			if err := directory.CreatePair(options); err != nil {
				return err
			}
			return printHostDirectories(cmd, []string{
				filepath.Dir(directory.NodeConfigPath(options.Name, block.NodeA)),
				filepath.Dir(directory.NodeConfigPath(options.Name, block.NodeB)),
			}, arguments[1:])
		},
	}
	command.Flags().StringVar(&options.DataDirectory, "data-directory", config.DefaultDataDirectory, "directory of the images and metadata on each node")
	command.Flags().StringVar(&options.RunDirectory, "run-directory", config.DefaultRunDirectory, "directory of the sockets on each node")
	return command
}

func newInitClientCommand(directory *provision.Fleet) *cobra.Command {
	command := &cobra.Command{
		Use: "client NAME --role ROLE", Short: "Issue a certificate for the control API, which the audit log calls NAME", Args: cobra.ExactArgs(1),
	}
	role := command.Flags().String("role", "", "the client's `ROLE`: read-only, provisioning or operator")
	requireFlag(command, "role")
	command.RunE = func(cmd *cobra.Command, arguments []string) error {
		path, err := directory.CreateClient(arguments[0], pki.Role(*role))
		if err != nil {
			return err
		}
		return printResult(cmd, map[string]string{"directory": path}, "Give the files in %s to that client.", path)
	}
	return command
}

func newInitRenewCommand(directory *provision.Fleet) *cobra.Command {
	var validity time.Duration
	command := &cobra.Command{
		Use:   "renew",
		Short: "Reissue every certificate, with the same keys and the witness's current addresses",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			paths, err := directory.Renew(validity)
			if err != nil {
				return err
			}
			return printResult(cmd, map[string][]string{"certificates": paths},
				"Renewed %d certificates in %s until %s.\nCopy each .crt file to its host; no restart is needed.",
				len(paths), *directory, time.Now().Add(validity).Format(time.DateOnly))
		},
	}
	command.Flags().DurationVar(&validity, "validity", pki.DefaultValidity, "lifetime of the new certificates")
	return command
}

func newInitRekeyCommand(directory *provision.Fleet) *cobra.Command {
	return &cobra.Command{
		Use:   "rekey PAIR a|b | MEMBER | CLIENT | operator | metrics",
		Short: "Revoke a key, and issue a new key and certificate",
		Long:  "Revoke the key of a node, a witness member such as witness1, a client, the operator or Prometheus, and issue a new one.",
		Args:  cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			paths, err := replaceKey(*directory, arguments)
			if err != nil {
				return err
			}
			lastStep := "No restart is needed."
			if len(arguments) == 1 && len(directory.ListMembers()) > 1 && slices.Contains(directory.ListMembers(), arguments[0]) {
				lastStep = "First copy each member's new witness.crt to it, and finally restart the members, one at a time."
			}
			return printResult(cmd, map[string][]string{"directories": paths},
				"Copy the new key and certificate from %s to its host, unless that is stolen. Then copy %s to the host of each of these directories:\n%s\n"+
					"A host refuses the old key once it has that file. %s", paths[0], pki.RevocationFileName, strings.Join(paths, "\n"), lastStep)
		},
	}
}

func newInitReplaceCACommand(directory *provision.Fleet) *cobra.Command {
	const restart = "and restart its twindisk service: one member at a time, and one node of a pair at a time."
	group := newGroupCommand("replace-ca", "Replace the fleet's CA and every key, in three steps that stop no VM")
	addStep := func(name string, step pki.ReplacementStep, description, instructions string) {
		group.AddCommand(&cobra.Command{
			Use:   name,
			Short: description,
			Args:  cobra.NoArgs,
			RunE: func(cmd *cobra.Command, _ []string) error {
				paths, err := directory.ReplaceAuthority(step)
				if err != nil {
					return err
				}
				return printResult(cmd, map[string][]string{"directories": paths}, "%s\n%s", strings.Join(paths, "\n"), instructions)
			},
		})
	}
	addStep("add", pki.AddNewAuthority, "Step 1: create a new CA, and add it to each ca.crt",
		"Copy ca.crt from each of these directories to its host, "+restart+"\nThen run `twindisk init replace-ca issue`.")
	addStep("issue", pki.IssueNewKeys, "Step 2: give each host a new key and a certificate of the new CA",
		"Copy the .key and .crt files from each of these directories to its host. No restart is needed.\n"+
			"Then run `twindisk init replace-ca retire`.")
	addStep("retire", pki.RetireOldAuthority, "Step 3: remove the old CA from each ca.crt",
		"Copy ca.crt from each of these directories to its host, "+restart+"\nA host accepts the old CA until it has restarted.")
	return group
}

func replaceKey(directory provision.Fleet, arguments []string) (paths []string, err error) {
	if len(arguments) == 1 {
		return directory.Rekey(arguments[0])
	}
	var node block.NodeID
	if err := node.UnmarshalText([]byte(arguments[1])); err != nil {
		return nil, err
	}
	return directory.RekeyNode(arguments[0], node)
}

func printHostDirectories(cmd *cobra.Command, directories, hosts []string) error {
	if isJSON(cmd) {
		return printJSON(cmd, map[string][]string{"directories": directories, "hosts": hosts})
	}
	for index, directory := range directories {
		fmt.Fprintf(cmd.OutOrStdout(), "Copy the files in %s to /etc/twindisk on %s.\n", directory, hosts[index])
	}
	return nil
}
