package pair

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/peer"
	"twindisk/internal/mirror/replication"
	"twindisk/internal/mirror/scan"
)

// This file brings back the replicas that are outdated because their image has failed, while the pair is in sync.

// The delay after an attempt doubles from minOutdatedDelay to maxOutdatedDelay. It starts anew once twice that has passed.
const minOutdatedDelay, maxOutdatedDelay = time.Second, 16 * time.Second

// outdatedState is the control loop's bookkeeping for a volume with an outdated replica.
type outdatedState struct {
	wasOutdated, isResyncing bool
	retryDelay, retryAt      time.Duration
	// missedCount counts the blocks that the outdated replica may lack.
	missedCount int64
}

// hasOutdatedReplica concerns this node and a connected peer.
func (v *volume) hasOutdatedReplica() bool {
	return v.IsOutdated() || v.Replica.IsPeerOutdated() && v.pair.machine.HasSession()
}

// ListOutdatedVolumes returns the names of the volumes whose replica on this node is outdated.
func (p *Pair) ListOutdatedVolumes() (names []string) {
	for _, v := range p.volumes {
		if v.IsOutdated() {
			names = append(names, v.entry.Name)
		}
	}
	return names
}

func (p *Pair) runOutdatedResyncs(t *task.Task) {
	for p.sleep(t, checkpointInterval) {
		needsCount := false
		for _, v := range p.volumes {
			if v.outdated.wasOutdated && !v.IsOutdated() {
				p.faults.clearImageFaults(p.Now())
			}
			v.outdated.wasOutdated = v.IsOutdated()
			needsCount = needsCount || v.hasOutdatedReplica() || v.outdated.missedCount > 0
			isDue := v.hasOutdatedReplica() && !v.outdated.isResyncing && p.Now() >= v.outdated.retryAt
			if s := p.session; isDue && p.machine.IsInSync() && p.policy.Serve {
				v.outdated.isResyncing = true
				p.Go(func(t *task.Task) { p.resyncOutdated(t, s, v) })
			}
		}
		if needsCount {
			p.countUnsynced(t)
		}
	}
}

// resyncOutdated ends at the first copy that fails. The discards come first, since they may free space for the others.
func (p *Pair) resyncOutdated(t *task.Task, s *session, v *volume) {
	state := &v.outdated
	if p.Now() > state.retryAt+2*maxOutdatedDelay {
		state.retryDelay = 0
	}
	job := replication.Job{Seed: p.options.Random.Uint64(), IsLastAttempt: state.retryDelay >= maxOutdatedDelay/2}
	runScan := func(selection scan.Selection) error {
		spec := scan.Spec{Selection: selection, Job: job, IncludesOutdated: true}
		return scan.IgnoreUnsettled(p.scanVolume(t, s, v, spec, &scan.Statistics{}))
	}
	var err error
	if v.entry.Provisioning != admin.Thick {
		err = runScan(scan.UnsyncedHoles)
	}
	if err == nil {
		err = runScan(scan.UnsyncedBlocks)
	}
	if err == nil {
		err = p.runInSession(t, s, []*volume{v}, func(t *task.Task, v *volume) error { return v.ReadmitReplica(t) })
	}
	if err == nil {
		p.logger.Info("the volume has two copies again", "volume", v.entry.Name)
	}
	state.retryDelay = min(max(2*state.retryDelay, minOutdatedDelay), maxOutdatedDelay)
	state.isResyncing, state.retryAt = false, p.Now()+state.retryDelay
}

// describeOutdated returns the problem of a volume with an outdated replica.
func (p *Pair) describeOutdated(v *volume) string {
	self, name := p.options.Self, v.entry.Name
	if v.IsOutdated() && p.policy.IsStandalone && (p.session == nil || !p.session.IsReady()) {
		return fmt.Sprintf("volume %s is offline, because only node %s has its latest writes: start that node, or accept "+
			"their loss with `twindisk repair --source %s %[1]s --offset 0 --length %[4]d --accept-loss`",
			name, self.Peer(), self, v.entry.ReadySize)
	}
	cause := fmt.Sprintf("this node's image %s has missed writes: wait for their copy", v.imagePath)
	switch failure := v.Replica.Image.GetLatestError(); {
	case !v.IsOutdated() && p.session.GetPeerHealth().DiskFault == peer.DiskFull:
		cause = fmt.Sprintf(peerDiskFull, self.Peer())
	case !v.IsOutdated():
		cause = fmt.Sprintf("node %s's image has failed: see that node's status, and check the disk", self.Peer())
	case v.IsOffline():
		cause = fmt.Sprintf("this node cannot open its image (%v): correct that, or restart this node", v.offlineCause)
	case failure != nil && replication.IsNoSpace(failure):
		cause = fmt.Sprintf("this node's disk is full (%s): free space or grow it", v.imagePath)
	case failure != nil:
		cause = fmt.Sprintf("this node's image %s has failed (%v): check the disk", v.imagePath, failure)
	}
	return fmt.Sprintf("volume %s has one copy, because %s", name, cause)
}

// acceptOutdated is the first step of `repair --accept-loss` on a node that serves alone.
func (p *Pair) acceptOutdated(t *task.Task, spec admin.RepairSpec) error {
	index := slices.IndexFunc(p.volumes, func(v *volume) bool { return v.entry.Name == spec.Volume && v.IsOutdated() })
	if index < 0 || p.session != nil && p.session.IsReady() {
		return nil
	}
	p.endSession(errors.New("an operator accepts an outdated replica"))
	v := p.volumes[index]
	isWhole := spec.Offset == 0 && (spec.Length == 0 || spec.Length == v.entry.ReadySize)
	if !isWhole || spec.DryRun || v.IsOffline() {
		return fmt.Errorf("only the whole of an open image can be accepted, without --dry-run: %s", p.describeOutdated(v))
	}
	err := p.runOnVolume(t, v, v.AcceptMissedWrites)
	policy := p.policy
	v.Post(func() { v.SetPolicy(policy) })
	return err
}
