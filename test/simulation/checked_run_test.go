package simulation

import (
	"fmt"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
)

const (
	// wideVolumeSize holds two segments of the checksum table, and many regions, each with one cold block.
	wideVolumeSize = 132 << 20
	regionBlocks   = 12 << 20 / block.Size
	// unwrittenBlock is a hole that only faults change.
	unwrittenBlock = 3*regionBlocks + 2500
)

// checkedRun is a pair with cold data beside its hot blocks, whose outcome an oracle decides.
type checkedRun struct {
	*scenario
	// namedVolumes have images with paths of their own, as on separate devices.
	namedVolumes []string
	backups      [2][]backup
	extraVolumes extraVolumes
	// stalledUntil is when the last operation ends that stallImage has delayed.
	stalledUntil time.Duration
	// keptVolumes holds the volumes that the pair no longer has, because a promoted node had no whole copy.
	keptVolumes []string
}

// startCheckedRun returns an in-sync pair under guest load. Each disk has a backup that lacks the last write of some cold blocks.
func startCheckedRun(s *simulation, namedVolumes ...string) *checkedRun {
	r := newCheckedRun(s, namedVolumes)
	for _, name := range volumeNames {
		r.createWideVolume(name)
	}
	if s.hasSmallVolumes {
		r.createSmallVolumes()
	}
	if s.DrawBool(0.5) {
		requireNoError(r.executeSwitchover(nodeA))
	}
	r.awaitInSync()
	r.primary, r.secondary = r.record.Primary, r.record.Primary.Peer()
	writtenBlocks := r.listWrittenColdBlocks()
	r.writeAndFlush(slices.Concat(writtenBlocks, r.warmBlocks)...)
	r.takeBackup(nodeA)
	r.takeBackup(nodeB)
	r.writeAndFlush(writtenBlocks[:len(writtenBlocks)/2]...)
	r.isIdle = false
	return r
}

// startDegradedAdoption returns a node that serves alone, and has adopted and checked images that held the cold blocks.
func startDegradedAdoption(s *simulation) *checkedRun {
	r := newCheckedRun(s, volumeNames)
	r.primary, r.secondary = nodeA, nodeB
	r.stopAndWait(nodeB)
	r.awaitSoleRole(nodeA, 5*time.Second)
	r.oracle.noteStoreLoss(nodeB, backup{}) // It does not know the volumes.
	for _, name := range volumeNames {
		for _, index := range r.listWrittenColdBlocks() {
			r.lastStamp++
			w := &write{stamp: r.lastStamp, offset: index * block.Size, length: block.Size, startedAt: r.Now(), endedAt: r.Now()}
			w.isAcknowledged, w.isSaved, w.isFlushed, w.isDegraded = true, true, true, true
			w.process = r.Hosts[nodeA].Process()
			content := make([]byte, block.Size)
			fillStamp(content, w.stamp)
			r.Hosts[nodeA].Disk.SetBlock(getImagePath(name), index, content)
			r.histories[name].add(w)
			r.oracle.noteWriteStart(name, w)
			r.oracle.getBlock(name, index).copies[nodeA].content = content
			r.oracle.noteWriteEnd(name, w)
		}
		r.createWideVolume(name)
	}
	r.waitUntil(10*time.Second, "checked", func() bool { return len(r.getStatus(nodeA).Unchecked) == 0 })
	r.RunFor(commitTime)
	r.takeBackup(nodeA)
	r.takeBackup(nodeB)
	r.isIdle = false
	return r
}

// newCheckedRun returns an in-sync pair with an oracle and idle guests, but no volumes.
func newCheckedRun(s *simulation, namedVolumes []string) *checkedRun {
	s.poolSize = 8 << 20 // A large pool would dominate the cost of each start.
	s.volumeSize = wideVolumeSize
	g := newGuests(s)
	g.isIdle = true
	for region := range int64(wideVolumeSize / block.Size / regionBlocks) {
		g.coldBlocks = append(g.coldBlocks, region*regionBlocks+areaBlocks+s.Random.Int64N(1000))
	}
	g.warmBlocks = []int64{2000, regionBlocks - 1, regionBlocks, 6*regionBlocks + 2000}
	g.coldBlocks = append(g.coldBlocks, unwrittenBlock)
	indexes := slices.Concat(g.coldBlocks, g.warmBlocks)
	for index := range int64(areaBlocks) {
		indexes = append(indexes, areaOffsets[0]/block.Size+index, areaOffsets[1]/block.Size+index)
	}
	for index := range int64(largeAreaBlocks) {
		indexes = append(indexes, largeAreaIndex+index)
	}
	g.oracle = newOracle(g, indexes)
	r := &checkedRun{scenario: &scenario{injector: &injector{guests: g}}, namedVolumes: namedVolumes}
	s.setUp(0)
	return r
}

func (r *checkedRun) listWrittenColdBlocks() []int64 { return r.coldBlocks[:len(r.coldBlocks)-1] }

func (r *checkedRun) createWideVolume(name string) {
	spec := admin.VolumeSpec{Name: name, Size: wideVolumeSize, Provisioning: admin.Sparse}
	if slices.Contains(r.namedVolumes, name) {
		path := getImagePath(name)
		spec = admin.VolumeSpec{Name: name, Provisioning: admin.Adopted, Paths: [2]string{path, path}}
		for _, host := range r.Hosts {
			host.Disk.TruncateFile(path, wideVolumeSize)
		}
	}
	requireNoError(r.runCommand(nodeA, func(t *task.Task, p *pair.Pair) error { return p.CreateVolume(t, spec, admin.Operation{}) }))
	r.noteStatePaths()
}

func (r *checkedRun) noteStatePaths() {
	for _, volume := range r.getStatus(r.record.Primary).Volumes {
		r.oracle.statePaths[volume.Name] = fmt.Sprintf("%svolumes/%016x", metadataDirectory, volume.ID)
	}
}

// executeAll runs a request for each of blocks at once on the primary, and calls check with each reply.
func (r *checkedRun) executeAll(op block.Op, blocks []*blockState, check func(b *blockState, err error)) {
	remaining := len(blocks)
	for _, b := range blocks {
		a := r.nodes[r.record.Primary].attachments[b.volume]
		require(a != nil, "node %s does not export %s", r.record.Primary, b.volume)
		request := &block.Request{Op: op, Offset: b.index * block.Size, Length: block.Size}
		a.Executor.Post(func() { r.submit(a, request, func() { remaining--; check(b, request.Err) }) })
	}
	require(r.RunUntil(recoveryTimeout, func() bool { return remaining == 0 }), "%d requests were never answered", remaining)
}

// writeAndFlush writes the blocks at indexes of each main volume.
func (r *checkedRun) writeAndFlush(indexes ...int64) {
	requireSuccess := func(_ *blockState, err error) { requireNoError(err) }
	r.executeAll(block.OpWrite, r.listMainBlocks(indexes...), requireSuccess)
	r.executeAll(block.OpFlush, r.listMainBlocks(0), requireSuccess)
}

func (r *checkedRun) listMainBlocks(indexes ...int64) (blocks []*blockState) {
	for _, name := range volumeNames {
		for _, index := range indexes {
			blocks = append(blocks, r.oracle.getBlock(name, index))
		}
	}
	return blocks
}

// readAllBlocks returns the blocks that are unreadable, each of which must have lost its last intact copy.
func (r *checkedRun) readAllBlocks() (lostBlocks []*blockState) {
	r.executeAll(block.OpRead, r.oracle.allBlocks, func(b *blockState, err error) {
		if err != nil {
			require(b.lostAt != 0, "block %d of %s is unreadable on node %s, although an intact copy was left: %v", b.index, b.volume, r.record.Primary, err)
			lostBlocks = append(lostBlocks, b)
		}
	})
	return lostBlocks
}

// listReports returns the reports that either node has announced or stored.
func (g *guests) listReports() []divergence.Report {
	return slices.Concat(g.reports, g.nodes[nodeA].pair.ListDivergences(), g.nodes[nodeB].pair.ListDivergences())
}

// requireCorrectOutcome ends all faults, and checks every block and every report against the oracle.
func (r *checkedRun) requireCorrectOutcome() {
	r.recoverPair()
	r.isStopped = true
	if len(r.keptVolumes) > 0 {
		r.requireRemainingVolumes()
		return
	}
	r.waitUntil(recoveryTimeout, "idle", func() bool {
		status := r.getStatus(r.record.Primary)
		return r.isInSync() && status.Serving && status.PoolUsedBytes == 0
	})
	if r.DrawBool(0.5) {
		// A block that is unreadable on one node and bad on the other awaits its comparison for ever.
		r.waitUntil(recoveryTimeout, "checked", func() bool { return r.isChecked() || r.oracle.countLostBlocks() > 0 })
		r.noteRecovery()
	}
	if r.DrawBool(0.5) {
		r.readAllBlocks() // Reads find the damage, instead of verify.
	}
	result := r.runVerify()
	expectedBytes := wideVolumeSize*int64(len(volumeNames)) - r.oracle.countLostBlocks()*block.Size
	require(result.CoveredBytes >= expectedBytes, "verify covered only %d bytes", result.CoveredBytes)
	r.repairUndecidedBlocks()
	if r.DrawBool(0.3) {
		r.readAllBlocks()
		r.waitUntil(recoveryTimeout, "ready for a switchover", func() bool { return r.getStatus(nodeA).WouldTakeOver && r.getStatus(nodeB).WouldTakeOver })
		requireNoError(r.executeSwitchover(r.record.Primary))
		r.awaitInSync()
	}
	lostBlocks := r.readAllBlocks()
	reports := r.listReports()
	r.oracle.requireNoFalseReport(reports)
	r.oracle.requireCompleteReports(reports)
	for _, b := range lostBlocks {
		require(isReported(reports, b), "block %d of %s is unreadable without a report", b.index, b.volume)
		r.releaseLostBlock(b)
	}
	if len(result.Divergences) > 0 || len(lostBlocks) > 0 {
		result = r.runVerify()
		require(len(result.Divergences) == 0, "a second verify reports %+v", result.Divergences)
	}
	for b := range r.oracle.iterateBlocks() {
		r.requireIdentical(b.volume, b.index, 1)
		require(r.oracle.isValid(b, r.oracle.getCopy(r.record.Primary.Peer(), b)), "block %d of %s is wrong on both disks", b.index, b.volume)
	}
	r.requireExtraVolumes()
}

// inject runs one fault under the oracle.
func (r *checkedRun) inject(fault func(block.NodeID), id block.NodeID) {
	fault(id)
	r.oracle.noteFault()
}

// stopAndWait stops id cleanly, or kills it if that takes longer than systemd would wait.
func (r *checkedRun) stopAndWait(id block.NodeID) {
	r.stop(id)
	r.RunUntil(8*time.Second, func() bool { return !r.isRunning(id) })
	r.crash(id)
}

// endProcess ends the process of id by a crash, a power loss or a clean stop.
func (r *checkedRun) endProcess(id block.NodeID) {
	drawElement(r.simulation, []func(block.NodeID){r.crash, r.cutPower, r.stopAndWait})(id)
}
