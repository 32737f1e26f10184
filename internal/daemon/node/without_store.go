package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/google/renameio/v2"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/base/version"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/internal/daemon/rpc"
	"twindisk/internal/serve/holder"
)

// This file keeps the node's VMs running through a daemon that cannot open its data directory.

// storeProbeInterval separates the test writes to the data directory.
const storeProbeInterval = 5 * time.Second

// hasRecordedVMs reports that an earlier daemon of this boot has left clients that have a volume for themselves.
func (n *node) hasRecordedVMs() bool {
	runDirectory, err := n.openRunDirectory()
	return err == nil && holder.HasRecordedOwners(runDirectory)
}

// forwardWithoutStore returns cause once no VM needs the node, or no primary has answered for io_hold_timeout.
// It restarts the node if the data directory seems to have recovered.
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
	n.runState.unfinishedStartCount = 0
	n.runState.storelessStartCount++
	// A short fault may have ended already. Otherwise only a probe that has failed tells anything of a later start.
	go n.restartOnceWritable(ctx, n.runState.storelessStartCount == 1 && errors.As(cause, new(syscall.Errno)))
	for ; ctx.Err() == nil; awaitTick(ctx, time.Second) {
		if !isNeeded() {
			return cause
		}
	}
	return errStartAbandoned
}

// restartOnceWritable waits for a test write that succeeds after a failure, or at once if hasFailed.
func (n *node) restartOnceWritable(ctx context.Context, hasFailed bool) {
	directory := n.config.MetadataDirectory()
	path := filepath.Join(directory, "probe")
	for awaitTick(ctx, storeProbeInterval) {
		err := renameio.WriteFile(path, make([]byte, block.Size), 0o600, renameio.WithTempDir(directory))
		if errors.Join(err, os.Remove(path)) != nil {
			hasFailed = true
		} else if hasFailed {
			n.logger.Warn("restarting, because the data directory accepts writes again")
			n.service.stop(ErrRestart)
		}
	}
}
