package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/internal/daemon/rpc"
	"twindisk/internal/platform/pki"
	"twindisk/internal/witness"
	"twindisk/internal/witness/fleet"
)

// This file runs a node's commands from another machine.

// nodeCommandAnnotation marks the commands that accept --pair.
const nodeCommandAnnotation = "node-command"

var errNeedsHost = errors.New("this command does not use the control API: run it on its own host, without --fleet, --pair and --node")

func addRemoteFlags(root *cobra.Command) {
	flags := root.PersistentFlags()
	fleetPath := flags.String("fleet", config.DefaultFleetPath, "the configuration `FILE` with your credentials, for --pair")
	flags.String("pair", "", "run the command on the primary of the pair with this `NAME`")
	flags.String("node", "", "with --pair, use this `NODE` instead: a, b, or its HOST:PORT, which needs no witness")
	// An ignored flag would change another pair than the operator has named.
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		hasPair, hasNode := flags.Changed("pair"), flags.Changed("node")
		switch {
		case !flags.Changed("fleet") && !hasPair && !hasNode:
			return nil
		case cmd.Flags().Changed("config"):
			return errors.New("--config excludes --fleet, --pair and --node")
		case cmd.HasParent() && cmd.Parent().Name() == "fleet":
			if hasPair || hasNode {
				return errors.New("a fleet command takes no --pair and no --node")
			}
			return cmd.Flags().Set("config", *fleetPath)
		case cmd.Annotations[nodeCommandAnnotation] == "":
			return errNeedsHost
		case !hasPair:
			return errors.New("--fleet and --node require --pair")
		}
		return nil
	}
}

// isRemote also holds for an empty --pair.
func isRemote(cmd *cobra.Command) bool { return cmd.Flags().Changed("pair") }

// requireNodeChoice precedes a command that discards one node's data.
func requireNodeChoice(cmd *cobra.Command) error {
	if isRemote(cmd) && cmd.Flag("node").Value.String() == "" {
		return fmt.Errorf("%s requires --node with --pair", cmd.Name())
	}
	return nil
}

// connectRemoteNode returns the node that --fleet, --pair and --node select, and those of its settings that name sockets.
func connectRemoteNode(cmd *cobra.Command) (*rpc.Client, *config.Node, error) {
	pair, selection := cmd.Flag("pair").Value.String(), cmd.Flag("node").Value.String()
	settings, err := config.LoadFleet(cmd.Flag("fleet").Value.String())
	if err = errors.Join(pki.ValidatePairName(pair), err); err != nil {
		return nil, nil, err
	}
	address, node := selection, (*block.NodeID)(nil)
	if slices.Contains([]string{"", "a", "b"}, selection) {
		if address, node, err = findControlAddress(cmd.Context(), settings, pair, selection); err != nil {
			return nil, nil, fmt.Errorf("%w; --node HOST:PORT needs no witness", err)
		}
	}
	client, err := newRemoteClient(settings, pair, node, address)
	if err != nil {
		return nil, nil, err
	}
	status, err := localNode{Service: client.Service}.readStatus(cmd.Context())
	return client, &config.Node{Pair: pair, Node: status.Node, RunDirectory: status.RunDirectory}, err
}

// listPairs returns all pairs, and fails unless each of requiredNames is among them.
func listPairs(ctx context.Context, settings *config.Fleet, requiredNames ...string) ([]witness.PairEntry, error) {
	operator, err := witness.DialOperator(settings.Witness)
	if err != nil {
		return nil, err
	}
	defer operator.Close()
	ctx, cancel := context.WithTimeout(ctx, fleetRequestTimeout)
	defer cancel()
	entries, err := operator.ListPairs(ctx)
	for _, name := range requiredNames {
		if err == nil && findPair(entries, name) < 0 {
			err = fmt.Errorf("the witness knows no pair %q", name)
		}
	}
	return entries, err
}

func findPair(entries []witness.PairEntry, name string) (index int) {
	return slices.IndexFunc(entries, func(entry witness.PairEntry) bool { return entry.Pair == name })
}

// findControlAddress asks the witness for the node called selection, or if that is empty for the primary.
func findControlAddress(ctx context.Context, settings *config.Fleet, pair, selection string) (string, *block.NodeID, error) {
	entries, err := listPairs(ctx, settings, pair)
	if err != nil {
		return "", nil, err
	}
	entry := entries[findPair(entries, pair)]
	node := entry.Record.Primary
	if selection != "" {
		_ = node.UnmarshalText([]byte(selection)) // The caller has checked it.
	} else if entry.Record.Term == 0 {
		return "", nil, fmt.Errorf("the witness names no primary of pair %q", pair)
	}
	address, err := fleet.FindControlAddress(entry, node)
	return address, &node, err
}

func newRemoteClient(settings *config.Fleet, pair string, node *block.NodeID, address string) (*rpc.Client, error) {
	tlsConfig, err := pki.NewControlClientConfig(settings.Witness.TLS, pair, node)
	if err != nil {
		return nil, err
	}
	return rpc.NewTLSClient(address, tlsConfig), nil
}
