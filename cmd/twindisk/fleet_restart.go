package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"twindisk/internal/base/block"
	"twindisk/internal/base/delay"
	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/internal/witness"
	"twindisk/internal/witness/fleet"
)

const restartPollInterval = 250 * time.Millisecond

// fleetRestart is one run of `fleet restart`.
type fleetRestart struct {
	parallelCount int
	timeout       time.Duration
	excludedPairs []string
	// since is the start of the first run, on this machine's clock. A daemon that has started later needs no restart.
	since    time.Time
	settings *config.Fleet
}

// restartedPair is the outcome for one pair.
type restartedPair struct {
	Pair string `json:"pair"`
	// RestartCount is the number of daemons that this run has restarted.
	RestartCount int       `json:"restart_count"`
	Versions     [2]string `json:"versions"`
	Error        string    `json:"error,omitzero"`
}

func newFleetRestartCommand() *cobra.Command {
	var r fleetRestart
	cmd := &cobra.Command{
		Use: "restart [PAIR...]", Short: "Restart both daemons of each pair, as after a package upgrade",
		Long: "Restart both daemons of each pair, or of the named ones: the secondary, and then the primary. VMs keep running.\n" +
			"It starts no further pair once one is not healthy in time or fails over, and then exits with 1.",
		RunE: r.run,
	}
	cmd.Flags().IntVar(&r.parallelCount, "parallel", 4, "the number of pairs that restart at once")
	cmd.Flags().DurationVar(&r.timeout, "timeout", 5*time.Minute, "the time for a pair to be healthy, before and after each restart")
	cmd.Flags().StringSliceVar(&r.excludedPairs, "except", nil, "leave out these `PAIRS`, separated by commas")
	cmd.Flags().TimeVar(&r.since, "resume", time.Time{}, []string{time.RFC3339}, "leave out the daemons that have started since the `TIME` that an earlier run has printed")
	return cmd
}

func (r *fleetRestart) run(cmd *cobra.Command, names []string) (err error) {
	if r.parallelCount < 1 || r.timeout <= 0 || r.since.After(time.Now()) {
		return errors.New("--parallel and --timeout must be positive, and --resume must be in the past")
	}
	if r.since.IsZero() {
		r.since = time.Now().UTC().Truncate(time.Millisecond)
	}
	if r.settings, err = config.LoadFleet(cmd.Flag("config").Value.String()); err != nil {
		return err
	}
	entries, err := listPairs(cmd.Context(), r.settings, slices.Concat(names, r.excludedPairs)...)
	if err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, func(entry witness.PairEntry) bool {
		return len(names) > 0 && !slices.Contains(names, entry.Pair) || slices.Contains(r.excludedPairs, entry.Pair)
	})
	resumeTime := r.since.Format(time.RFC3339Nano)
	cmd.PrintErrf("Restarting %d pairs. To continue after an interruption, add --resume %s\n", len(entries), resumeTime)
	results, doneCount := r.restartPairs(cmd, entries)
	if err := printResult(cmd, map[string]any{"pairs": results, "resume": resumeTime, "remaining_count": len(entries) - doneCount},
		"%d of %d pairs are restarted and healthy.", doneCount, len(entries)); err != nil || doneCount == len(entries) {
		return err
	}
	cmd.PrintErrf("Stopped. Repair that pair or name it in --except, and repeat the command with --resume %s\n", resumeTime)
	return exitCodeError(exitFinding)
}

// restartPairs starts no pair after the first failure, but finishes those that it has started.
func (r *fleetRestart) restartPairs(cmd *cobra.Command, entries []witness.PairEntry) (results []restartedPair, doneCount int) {
	var mutex sync.Mutex
	results = []restartedPair{}
	group, noFailure := errgroup.WithContext(cmd.Context())
	group.SetLimit(r.parallelCount)
	for _, entry := range entries {
		group.Go(func() error {
			if noFailure.Err() != nil {
				return nil
			}
			result, err := r.restartPair(cmd.Context(), entry)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				result.Error = err.Error()
				cmd.PrintErrf("%s: %v\n", entry.Pair, err)
			} else {
				doneCount++
				cmd.PrintErrf("[%d/%d] %s: healthy after %d restarts, with versions %q\n", doneCount, len(entries), entry.Pair, result.RestartCount, result.Versions)
			}
			results = append(results, result)
			return err
		})
	}
	_ = group.Wait() // results has the errors.
	return results, doneCount
}

func (r *fleetRestart) restartPair(ctx context.Context, entry witness.PairEntry) (result restartedPair, err error) {
	result.Pair = entry.Pair
	var nodes [2]localNode
	for _, node := range []block.NodeID{block.NodeA, block.NodeB} {
		address, err := fleet.FindControlAddress(entry, node)
		if err != nil {
			return result, err
		}
		client, err := newRemoteClient(r.settings, entry.Pair, &node, address)
		if err != nil {
			return result, err
		}
		nodes[node].Service = client.Service
	}
	statuses, err := r.waitUntilHealthy(ctx, nodes, time.Time{}, block.NodeA)
	if err != nil {
		return result, err
	}
	primary := block.NodeA
	if statuses[primary].Role != admin.Primary {
		primary = block.NodeB
	}
	for _, node := range []block.NodeID{primary.Peer(), primary} {
		before := statuses[node]
		if before.isNew {
			continue
		}
		if err = nodes[node].Restart(ctx, before.StartedAt); err == nil {
			result.RestartCount++
			statuses, err = r.waitUntilHealthy(ctx, nodes, before.StartedAt, node)
		}
		if err == nil && statuses[primary].Role != admin.Primary {
			err = fmt.Errorf("node %s has taken over as the primary", primary.Peer())
		}
		if err != nil {
			return result, fmt.Errorf("restart node %s: %w", node, err)
		}
	}
	result.Versions = [2]string{statuses[0].Version, statuses[1].Version}
	return result, nil
}

type daemonStatus struct {
	admin.Status
	// isNew means that the daemon has started after fleetRestart.since.
	isNew bool
}

// waitUntilHealthy also waits until restarted has another daemon than the one from previousStart.
func (r *fleetRestart) waitUntilHealthy(
	ctx context.Context, nodes [2]localNode, previousStart time.Time, restarted block.NodeID,
) (statuses [2]daemonStatus, err error) {
	err = delay.Poll(ctx, restartPollInterval, r.timeout, func(context.Context) error { // The timeout must not replace the last reason.
		// The peer is asked second, so it has noticed the restart.
		for _, node := range []block.NodeID{restarted, restarted.Peer()} {
			elapsed := time.Since(r.since)
			status, err := nodes[node].readStatus(ctx)
			switch {
			case err != nil:
				return fmt.Errorf("node %s: %w", node, err)
			case node == restarted && status.StartedAt.Equal(previousStart):
				return fmt.Errorf("node %s has not stopped", node)
			case !isHealthy(status):
				return fmt.Errorf("node %s is not healthy: it is %s, with the problems %q", node, status.State, status.Problems)
			}
			statuses[node] = daemonStatus{status, status.UptimeSeconds < elapsed.Seconds()}
		}
		return nil
	})
	return statuses, err
}
