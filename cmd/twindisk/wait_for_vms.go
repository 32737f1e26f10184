package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

const (
	// vmStartTimeout bounds the wait for on_promote, whose attempts can take minutes if one VM cannot start.
	vmStartTimeout      = 45 * time.Second
	vmStartPollInterval = 100 * time.Millisecond
)

// waitForVMs follows a completed switchover. It waits until the new primary has finished on_promote, and warns about VMs that may not run.
func waitForVMs(cmd *cobra.Command, node localNode) {
	for deadline := time.Now().Add(vmStartTimeout); ; time.Sleep(vmStartPollInterval) {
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
