package metrics

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
)

const statusTimeout = 5 * time.Second

// collector reads its Sources on each scrape. It describes nothing, which makes it an unchecked collector.
type collector struct{ Sources }

func newDescription(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("twindisk_"+name, help, labels, nil)
}

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(output chan<- prometheus.Metric) {
	emit := emitter(output)
	volumes, totals := c.Recorder.ReadStatistics()
	emit.addRequestTotals(&totals)
	for index := range volumes {
		emit.addVolumeStatistics(&volumes[index])
	}
	emit.addGauge("failed_hooks", "Hooks whose last attempt failed.", float64(len(c.ListHookFailures())))

	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	status, err := c.GetStatus(ctx)
	emit.addFlag("status_available", "1 if the node produced its status for this scrape.", err == nil)
	if err == nil {
		emit.addStatus(status)
	}
}

type emitter chan<- prometheus.Metric

func (e emitter) addStatus(status admin.Status) {
	e.addFlag("primary", "1 on the primary, 0 on the secondary.", status.Role == admin.Primary)
	stateMetric := newDescription("state", "1 for the pair's state as this node sees it.", "state")
	for _, state := range []admin.State{admin.InSync, admin.Degraded, admin.Resyncing, admin.NoQuorum} {
		e <- prometheus.MustNewConstMetric(stateMetric, prometheus.GaugeValue, toFloat(status.State == state), string(state))
	}
	e.addGauge("term", "The term of the pair's record.", float64(status.Term))
	e.addFlag("serving", "1 if this node accepts guest requests.", status.Serving)
	e.addFlag("can_fail_over", "1 if the secondary would take over now, and is known to hold every write.", status.CanFailOver)
	slowMetric := newDescription("slow_copy", "1 on the primary while writes wait much longer for that node's disk or link than for the other copy.", "copy")
	for _, node := range []block.NodeID{block.NodeA, block.NodeB} {
		isSlow := status.SlowCopy != nil && status.SlowCopy.Node == node
		e <- prometheus.MustNewConstMetric(slowMetric, prometheus.GaugeValue, toFloat(isSlow), node.String())
	}
	e.addFlag("peer_connected", "1 if the peer is connected.", status.PeerConnected)
	e.addFlag("witness_reachable", "1 if the witness answers.", status.WitnessReachable)
	e.addFlag("vm_problem", "1 if a VM does not run, or would not after a failover.", status.HasVMProblem)
	e.addGauge("disk_size_bytes", "Size of the data directory's file system.", float64(status.Space.TotalBytes))
	e.addGauge("disk_free_bytes", "Free space of the data directory.", float64(status.Space.FreeBytes))
	e.addGauge("disk_allocated_bytes", "Space that the images in the data directory occupy.", float64(status.Space.AllocatedBytes))
	e.addGauge("disk_unallocated_bytes", "Space by which the images in the data directory can grow.", float64(status.Space.UnallocatedBytes))
	e.addFlag("disk_space_low", "1 if under a tenth of the data directory is free, and the images could fill that, or if its inodes run out.", status.Space.IsLow() || status.Space.LacksInodes)
	e.addGauge("unacknowledged_divergences", "Repaired or accepted ranges that no operator has acknowledged.", float64(status.UnacknowledgedDivergences))
	e.addGauge("payload_bytes", "Bytes in the log that the images may still lack.", float64(status.PayloadBytes))
	e.addGauge("pool_used_bytes", "Bytes of the buffer pool in use.", float64(status.PoolUsedBytes))
	e.addGauge("pool_size_bytes", "Size of the buffer pool.", float64(status.PoolSizeBytes))
	e.addGauge("dirty_bytes", "Data that awaits resync.", float64(status.DirtyBytes))
	var uncheckedBytes int64
	for _, images := range status.Unchecked {
		if images.Node == status.Node {
			uncheckedBytes = images.TotalBytes - images.DoneBytes
		}
	}
	e.addGauge("unchecked_bytes", "The part of this node's images that the image check has yet to read.", float64(uncheckedBytes))
	e.addFlag("resync_running", "1 during a resync.", status.Resync.Running)
	e.addGauge("resync_size_bytes", "Size of the current or last resync.", float64(status.Resync.TotalBytes))
	e.addGauge("resync_done_bytes", "Position in the current or last resync.", float64(status.Resync.DoneBytes))
	e.addGauge("resync_eta_seconds", "Estimated time to the end of the resync.", status.Resync.ETASeconds)
	if oldest := status.Verify.OldestUncompared; !oldest.IsZero() {
		e.addGauge("verify_age_seconds", "Every block was compared within this time.", max(0, time.Since(oldest).Seconds()))
	}
	e.addGauge("verify_period_seconds", "The configured verify_period.", status.Verify.PeriodSeconds)
	e.addGauge("verify_cycle_size_bytes", "Size of the current verify cycle.", float64(status.Verify.CycleTotalBytes))
	e.addGauge("verify_cycle_done_bytes", "Position in the current verify cycle.", float64(status.Verify.CycleDoneBytes))
	e.addCounter("verify_read_bytes_total", "Bytes that verify read from each disk.", status.Verify.ReadBytes)
	e.addGauge("verify_unverifiable_bytes", "Size of the ranges that cannot be compared.", float64(status.Verify.UnverifiableBytes))
	e.addGauge("quarantine_used_bytes", "Size of the quarantine's files.", float64(status.Verify.Quarantine.UsedBytes))
	e.addCounter("quarantine_refused_bytes_total", "Bytes that the quarantine could not keep.", status.Verify.Quarantine.RefusedBytes)
	e.addGauge("divergences", "Stored divergence reports.", float64(status.Divergences))
	e.addGauge("unrepaired_divergences", "Stored divergence reports that are neither repaired nor accepted.", float64(status.UnrepairedDivergences))
	e.addCounter("divergence_reports_total", "New divergence reports, also those that have merged with stored ones.", status.Counters.DivergenceReports)
	e.addCounter("digest_failures_total", "Replication frames whose digest did not match.", status.Counters.DigestFailures)
	e.addCounter("disk_errors_total", "Failed operations of the local disk.", status.Counters.DiskErrors)
	e.addCounter("reconnects_total", "Reconnections to the peer.", status.Counters.Reconnects)

	expiryMetric := newDescription("certificate_expiry_timestamp_seconds", "When a certificate that the node depends on expires, or 0 if it is unreadable.", "certificate")
	for _, certificate := range status.Certificates {
		e <- prometheus.MustNewConstMetric(expiryMetric, prometheus.GaugeValue, float64(max(0, certificate.ExpiresAt.Unix())), certificate.Name)
	}

	allocatedMetric := newDescription("volume_allocated_bytes", "Space that this node's image occupies, or 0 for a block device.", "volume")
	var sizeBytes, attachedCount float64
	for _, volume := range status.Volumes {
		e <- prometheus.MustNewConstMetric(allocatedMetric, prometheus.GaugeValue, float64(volume.AllocatedBytes), volume.Name)
		sizeBytes += float64(volume.Size)
		attachedCount += toFloat(volume.Attached)
	}
	e.addGauge("volumes", "Volumes of the pair.", float64(len(status.Volumes)))
	e.addGauge("attached_volumes", "Volumes that a client uses.", attachedCount)
	e.addGauge("volume_size_bytes", "Sum of the volumes' sizes.", sizeBytes)
	e.addSnapshots(status.Snapshots)
}

func (e emitter) addSnapshots(snapshots []admin.Snapshot) {
	var failedCount, usedBytes, maxAge float64
	for _, snapshot := range snapshots {
		failedCount += toFloat(snapshot.State == admin.SnapshotFailed)
		usedBytes += float64(snapshot.UsedBytes)
		maxAge = max(maxAge, time.Since(snapshot.CreationTime).Seconds())
	}
	e.addGauge("snapshots", "Snapshots that have not been deleted.", float64(len(snapshots)))
	e.addGauge("failed_snapshots", "Snapshots that can no longer be read.", failedCount)
	e.addGauge("snapshot_used_bytes", "Scratch space that the snapshots use.", usedBytes)
	e.addGauge("snapshot_age_seconds", "Age of the oldest snapshot, or 0.", maxAge)
}

func (e emitter) addGauge(name, help string, value float64) {
	e <- prometheus.MustNewConstMetric(newDescription(name, help), prometheus.GaugeValue, value)
}

func (e emitter) addFlag(name, help string, value bool) { e.addGauge(name, help, toFloat(value)) }

func (e emitter) addCounter(name, help string, value int64) {
	e <- prometheus.MustNewConstMetric(newDescription(name, help), prometheus.CounterValue, float64(value))
}

func toFloat(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
