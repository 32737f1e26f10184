package pair

import (
	"fmt"
	"slices"
	"strings"

	"twindisk/internal/control/admin"
	"twindisk/internal/mirror/divergence"
)

// GetStatus returns the node's view of itself. It waits for nothing, so it answers while a disk hangs.
func (p *Pair) GetStatus() admin.Status {
	record, s := p.machine.GetState().Record, p.session
	status := admin.Status{
		Pair: p.options.PairName, Node: p.options.Self, Role: admin.Secondary, State: admin.NoQuorum, Term: record.Term, Replica: p.machine.GetReplicaState(),
		Serving: p.policy.Serve && p.exporter.GetApplied().PromotionTerm == record.PromotionTerm, PeerConnected: p.machine.HasSession(), WitnessReachable: p.machine.IsWitnessReachable(),
		Problems: p.listProblems(), DirtyBytes: p.getUnsyncedBytes(), Resync: p.getResyncStatus(), Verify: p.verifier.GetStatus(),
		Counters: admin.Counters{
			DigestFailures: p.shared.DigestFailures.Load(), DiskErrors: p.countDiskErrors(),
			Reconnects: p.connector.GetReconnectCount(), DivergenceReports: p.reporter.CountAdded(),
		},
	}
	if p.machine.IsPrimary() {
		status.Role = admin.Primary
	}
	switch {
	case p.machine.IsInSync() && status.Role == admin.Secondary && p.stored.Membership.Record.Degraded:
		status.State = admin.Resyncing // After a crash it would still count as excluded.
		status.Problems = append(status.Problems, "this node is storing its readmission")
	case p.machine.IsInSync() && (status.Serving || status.Role == admin.Secondary):
		status.State = admin.InSync
	case status.PeerConnected && !s.plan.AwaitsNewTerm:
		status.State = admin.Resyncing
	case status.Serving || record.Degraded && status.Role == admin.Secondary:
		status.State = admin.Degraded
	}
	if p.witnessErr != nil {
		status.Problems = append(status.Problems, "the latest call to the witness ended with: "+strings.ReplaceAll(p.witnessErr.Error(), "\n", "; "))
	}
	if p.isWitnessReadOnly() {
		status.Problems = append(status.Problems, "the witness refuses writes, so no node could take over: "+p.publishErr.Error())
	}
	if status.Role == admin.Primary && s != nil && s.GetPeerHealth().LacksWitness {
		status.Problems = append(status.Problems, "the secondary cannot reach the witness, so it could not take over: see its status")
	}
	if err := p.checkSecondaryImages(); err != nil && status.Role == admin.Primary {
		status.Problems = append(status.Problems, err.Error())
	}
	p.addVolumeFaults(&status)
	status.Rejoin = p.getRejoinStatus()
	status.Unchecked = p.imageChecker.GetProgress()
	if status.State == admin.InSync {
		status.Problems = append(status.Problems, p.imageChecker.ListProblems()...)
	}
	status.WouldTakeOver, status.Warnings = len(status.Problems) == 0, slices.Concat(status.Warnings, p.settingWarnings, p.reporter.ListWarnings(), p.catalog.ListWarnings())
	status.Divergences, status.UnrepairedDivergences = p.reporter.CountReports()
	if status.UnrepairedDivergences > 0 {
		status.Problems = append(status.Problems, fmt.Sprintf("the copies differ or cannot be compared in %d ranges: "+
			"see `twindisk verify report`, and check the disk of any node that it names as damaged",
			status.UnrepairedDivergences))
	}
	status.UnacknowledgedDivergences = p.reporter.CountUnacknowledged()
	status.Warnings = append(status.Warnings, p.reporter.ListUnacknowledgedWarnings()...)
	p.addFaults(&status)
	p.addFailoverRisks(&status)
	status.PayloadBytes = p.shared.Store.GetPayloadBytes()
	for _, pool := range p.options.ListPools() {
		usedBytes, sizeBytes := pool.GetUsage()
		status.PoolUsedBytes += usedBytes
		status.PoolSizeBytes += sizeBytes
	}
	status.Volumes = slices.Grow(status.Volumes, len(p.volumes))
	for _, v := range p.volumes {
		status.Volumes = append(status.Volumes, admin.Volume{VolumeSpec: v.entry.VolumeSpec, ID: v.entry.ID, IsNameReused: v.entry.IsNameReused, ReadySize: v.entry.ReadySize, Limits: v.entry.Limits})
	}
	return status
}

func (p *Pair) countDiskErrors() int64 {
	return p.shared.Store.DiskErrors.Load() + p.shared.Store.ReadErrors.Load() + p.metadataErrors.GetCount()
}

// addFailoverRisks sets CanFailOver, which requires that the secondary is known to hold every acknowledged write.
func (p *Pair) addFailoverRisks(status *admin.Status) {
	secondary := status.Node.Peer()
	status.DeferredVolumeCount = p.countDeferredVolumes()
	if status.Role == admin.Secondary {
		secondary = status.Node
		if p.session != nil { // Only the primary knows the blocks that the resync could not read.
			status.DeferredVolumeCount = max(status.DeferredVolumeCount, p.session.GetPeerHealth().DeferredVolumeCount)
		}
	}
	isUnchecked := slices.ContainsFunc(status.Unchecked, func(images admin.UncheckedImages) bool { return images.Node == secondary })
	status.CanFailOver = status.WouldTakeOver && !isUnchecked && status.DeferredVolumeCount == 0
	if status.CanFailOver && status.UnrepairedDivergences > 0 {
		status.CanFailOver = !slices.ContainsFunc(p.reporter.ListReports(), func(report divergence.Report) bool {
			if report.DamagedNode == nil { // A failover changes nothing for a block whose reads fail on both nodes.
				return !report.IsSettled() && report.Cause != divergence.NoGoodCopy
			}
			return !report.IsSettled() && *report.DamagedNode == secondary
		})
	}
	if status.DeferredVolumeCount == 0 || status.UnrepairedDivergences == 0 {
		return
	}
	for _, report := range p.reporter.ListReports() {
		if report.Cause == divergence.ReadError && !report.Repaired {
			status.Warnings = append(status.Warnings, fmt.Sprintf(
				"a copy of block %d of volume %s is unreadable, and may be the only one of its latest write: keep both nodes running", report.FirstBlock, report.Volume))
			return
		}
	}
}

func (p *Pair) countDeferredVolumes() (count int) {
	for _, v := range p.volumes {
		if v.hasDeferred {
			count++
		}
	}
	return count
}
