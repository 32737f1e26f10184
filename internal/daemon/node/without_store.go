package node

import (
	"context"
	"fmt"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"

	"twindisk/internal/base/task"
	"twindisk/internal/base/version"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/internal/daemon/rpc"
	"twindisk/internal/serve/holder"
)

// This file keeps the node's VMs running through a daemon that cannot open its data directory.

// hasRecordedVMs reports that an earlier daemon of this boot has left clients that have a volume for themselves.
func (n *node) hasRecordedVMs() bool {
	runDirectory, err := n.openRunDirectory()
	return err == nil && holder.HasRecordedOwners(runDirectory)
}

// forwardWithoutStore returns cause once no VM needs the node, or no primary has answered for io_hold_timeout.
func (n *node) forwardWithoutStore(ctx context.Context, cause error) error {
	f, startedAt := n.frontend, n.service.pair.Now()
	isNeeded := func() (result bool) {
		f.tokens.call(func(*task.Task) {
			deadline := max(startedAt, f.tokens.registry.GetLeaseExpiry()) + n.config.IOHoldTimeout
			f.tokens.registry.RemoveExitedClients()
			result = !f.vms.doVMsFollowRole() && f.tokens.registry.CountOwners() > 0 && n.service.pair.Now() < deadline
		})
		return result
	}
	if !isNeeded() {
		return cause
	}
	problem := fmt.Errorf("this node cannot open its data directory, and only forwards its VMs' requests: "+
		"repair or replace the disk, and restart the node (%w)", cause)
	n.logger.Error(problem.Error())
	err := n.addControlServer(rpc.ListenForStatus(n.config.ControlSocketPath(), problem, admin.Status{
		Pair: n.config.Pair, Node: n.config.Node, Role: admin.Secondary, State: admin.Degraded, Replica: membership.Failed,
		Version: version.Get(), Problems: []string{problem.Error()},
	}))
	if err != nil {
		return err
	}
	_, _ = daemon.SdNotify(false, daemon.SdNotifyReady)
	for ; ctx.Err() == nil; awaitTick(ctx, time.Second) {
		if !isNeeded() {
			return cause
		}
	}
	return errStartAbandoned
}
