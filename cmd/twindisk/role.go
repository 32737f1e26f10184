package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"twindisk/internal/control/admin"
)

const (
	promoteWarning = `Forced promotion makes node %s the only primary, with its volumes as they are, and restarts its VMs.
If this node is not in sync, writes that its peer acknowledged are lost.
Power off the peer, or stop its daemon and its VMs, first.
`
	rejoinWarning = `Node %s will be overwritten with its peer's data, and every write that only this node holds is lost.
Copy any image that you need first. That of a volume which the peer lacks is kept.
`
)

func newSwitchoverCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "switchover", Short: "Exchange the roles of an in-sync pair, and migrate the primary's VMs if the hooks can"}
	isRoleOnly := cmd.Flags().Bool("role-only", false, "move no VM: the former primary forwards its clients' requests")
	restartsVMs := cmd.Flags().Bool("restart-vms", false, "shut the primary's VMs down, and start them on the other node")
	cmd.MarkFlagsMutuallyExclusive("role-only", "restart-vms")
	return bindStatus(cmd, func(cmd *cobra.Command, node localNode, status admin.Status, _ []string) (err error) {
		mode := admin.KeepVMsIfPossible
		if *isRoleOnly {
			mode = admin.RoleOnly
		} else if *restartsVMs {
			mode = admin.RestartVMs
		}
		warnAboutUncheckedImages(cmd, status)
		isEvacuation := status.HasPerVMHooks && mode != admin.RoleOnly
		var migrations []migrationResult
		if isEvacuation {
			if migrations, err = evacuatePrimary(cmd, node, status, mode); err != nil {
				return err
			}
		}
		stayedErr := reportStayedVMs(cmd, migrations)
		return cmp.Or(changeRole(cmd, node, func(ctx context.Context) error {
			err := node.Switchover(ctx, mode)
			if err == nil && isEvacuation && mode == admin.RestartVMs {
				// The new primary may still list the stopped VMs as running on its peer.
				_, _ = node.readCurrentVMs(ctx) // changeRole reports a failure to read the status.
			}
			if err == nil && (mode == admin.RestartVMs || mode != admin.RoleOnly && !status.HasPerVMHooks) {
				waitForVMs(cmd, node)
			}
			if err == nil && isEvacuation {
				return finishEvacuation(cmd, node)
			}
			return err
		}), stayedErr)
	})
}

// warnAboutUncheckedImages precedes a switchover, after which an operator often stops one node.
func warnAboutUncheckedImages(cmd *cobra.Command, status admin.Status) {
	if len(status.Unchecked) == 0 {
		return
	}
	node := status.Unchecked[0].Node
	finding := fmt.Sprintf("node %s has unchecked images, so node %s holds the only proven copy of them", node, node.Peer())
	if len(status.Unchecked) > 1 {
		finding = "both nodes have unchecked images, so either may hold the only good copy of a block"
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "Warning: %s. Keep both nodes running until `twindisk status --check` succeeds.\n", finding)
}

func newPromoteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "promote --force", Short: "Make this node the only primary, even if that loses writes"}
	isForced := cmd.Flags().Bool("force", false, "accept that writes can be lost (required)")
	isConfirmed := cmd.Flags().BoolP("yes", "y", false, "do not ask for confirmation")
	return bindLocalNode(cmd, func(cmd *cobra.Command, node localNode, _ []string) error {
		if !*isForced {
			return errors.New("promote can lose writes, so it requires --force; for a planned role change, use switchover")
		}
		if err := confirmLoss(cmd, node, promoteWarning, *isConfirmed); err != nil {
			return err
		}
		return changeRole(cmd, node, node.ForcePromote)
	})
}

func newConfirmPairCommand() *cobra.Command {
	return bindLocalNode(&cobra.Command{
		Use:   "confirm-pair",
		Short: "State that this primary is no copy and no backup, when its status asks for that",
		Long: "State that this primary holds the pair's latest writes, and that no other copy of the pair runs.\n" +
			"If that is wrong, the pair serves old data, or two pairs accept writes.",
	}, func(cmd *cobra.Command, node localNode, _ []string) error {
		if err := node.ConfirmPair(cmd.Context()); err != nil {
			return err
		}
		return printResult(cmd, map[string]bool{"is_confirmed": true}, "The pair is confirmed, and serves within about 10 s.")
	})
}

// confirmLoss prints the node's problems and warning, and asks the operator unless isConfirmed.
func confirmLoss(cmd *cobra.Command, node localNode, warning string, isConfirmed bool) error {
	status, err := node.readStatus(cmd.Context())
	if err = cmp.Or(requireNodeChoice(cmd), err); err != nil {
		return err
	}
	prompt := cmd.ErrOrStderr()
	fmt.Fprintf(prompt, "Node %s of pair %s is %s, %s, in term %d.\n", status.Node, status.Pair, status.Role, status.State, status.Term)
	for _, problem := range status.Problems {
		fmt.Fprintln(prompt, "Problem:", problem)
	}
	fmt.Fprintf(prompt, warning, status.Node)
	if !isConfirmed && !askConfirmation(cmd) {
		return errors.New("not confirmed, so nothing changed; a script passes --yes")
	}
	return nil
}

func askConfirmation(cmd *cobra.Command) bool {
	fmt.Fprint(cmd.ErrOrStderr(), "Type yes to continue: ")
	answer := make(chan string, 1)
	go func() {
		scanner := bufio.NewScanner(cmd.InOrStdin())
		scanner.Scan()
		answer <- scanner.Text()
	}()
	select {
	case text := <-answer:
		return strings.EqualFold(strings.TrimSpace(text), "yes")
	case <-cmd.Context().Done():
		return false
	}
}

func changeRole(cmd *cobra.Command, node localNode, action func(context.Context) error) error {
	if err := action(cmd.Context()); err != nil {
		return err
	}
	status, err := node.readStatus(cmd.Context())
	if err != nil {
		return fmt.Errorf("%s succeeded, but reading the status failed: %w", cmd.Name(), err)
	}
	return printResult(cmd, status, "Node %s is %s, %s, in term %d.", status.Node, status.Role, status.State, status.Term)
}

const (
	// vmStartTimeout bounds the wait for on_promote, whose attempts can take minutes if one VM cannot start.
	vmStartTimeout     = 45 * time.Second
	statusPollInterval = 100 * time.Millisecond
)

// waitForVMs follows a completed switchover. It waits until the new primary has finished on_promote, and warns about VMs that may not run.
func waitForVMs(cmd *cobra.Command, node localNode) {
	for deadline := time.Now().Add(vmStartTimeout); ; time.Sleep(statusPollInterval) {
		status, err := node.readStatus(cmd.Context())
		switch {
		case err != nil: // The caller's next read of the status reports it.
		case status.IsStartingVMs && time.Now().Before(deadline):
			continue
		case status.IsStartingVMs:
			fmt.Fprintf(cmd.ErrOrStderr(), "Warning: the roles have changed, but on_promote has not finished after %v, so some VMs may not run. See `twindisk status`.\n", vmStartTimeout)
		case status.HasVMProblem:
			fmt.Fprintln(cmd.ErrOrStderr(), "Warning: the roles have changed, but some VMs may not run.")
			for _, problem := range status.Problems {
				fmt.Fprintln(cmd.ErrOrStderr(), "Problem:", problem)
			}
		}
		return
	}
}
