package simulation

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/test/simulation/world"
)

// backupJob takes incremental backups of the main volumes on whichever node offers them. Its oracle needs only the
// content that reads have returned: each block that differs from a backup must be in that backup's bitmap.
type backupJob struct {
	*checkedRun
	random *rand.Rand
	// contents holds the readable blocks of each complete backup, by the name of its bitmap.
	contents map[string]map[int64][]byte
	// latestNames holds the name of each volume's latest complete backup.
	latestNames                                         map[string]string
	startCount, incrementCount, fullCount, changedCount int
}

func startBackupJob(r *checkedRun) *backupJob {
	j := &backupJob{
		checkedRun:  r,
		random:      world.NewRandom(r.seed),
		contents:    map[string]map[int64][]byte{},
		latestNames: map[string]string{},
	}
	startGuest := r.onExport
	r.onExport = func(a *attachment) {
		startGuest(a)
		j.runBackups(a)
	}
	for _, n := range r.nodes {
		for _, name := range volumeNames {
			if a := n.attachments[name]; a != nil && n.process.IsAlive() {
				a.Executor.Post(func() { j.runBackups(a) })
			}
		}
	}
	return j
}

func (j *backupJob) runBackups(a *attachment) {
	if !slices.Contains(volumeNames, a.Name) {
		return
	}
	scheduler := task.NewScheduler(a.Executor)
	j.cleanUp = append(j.cleanUp, scheduler.Abandon)
	scheduler.Go(func(t *task.Task) {
		for !a.isClosed && !j.isStopped {
			if !j.isIdle {
				j.takeBackup(t, a)
			}
			limit := []time.Duration{10 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second}[j.random.IntN(3)]
			t.Sleep(time.Duration(j.random.Int64N(int64(limit))))
		}
	})
}

// takeBackup reads while the guests write. Such content is a harder base than a snapshot's, whose blocks have one
// instant.
func (j *backupJob) takeBackup(t *task.Task, a *attachment) {
	for _, bitmap := range a.Bitmaps.ListBitmaps() {
		if bitmap.Name != j.latestNames[a.Name] && j.random.Float64() < 0.6 {
			_ = t.AwaitError(func(done func(error)) { a.Bitmaps.DeleteBitmap(bitmap.Name, done) })
		}
	}
	j.startCount++
	name := fmt.Sprint("backup-", j.startCount)
	err := t.AwaitError(func(done func(error)) { a.Bitmaps.StartBitmap(name, done) })
	j.Tracef("backup on %s %s: starts %s with %v", a.node.id, a.Name, name, err)
	j.requireHolesAreZeros(t, a)
	content := j.readContent(t, a)
	if a.isClosed {
		return
	}
	bitmaps := a.Bitmaps.ListBitmaps()
	j.requireChangesAreMarked(a, content, bitmaps)
	isAborted := j.random.Float64() < 0.2
	if err != nil || isAborted || j.executeInTask(t, a, &block.Request{Op: block.OpFlush}) == nil {
		return
	}
	if slices.ContainsFunc(bitmaps, func(bitmap block.Bitmap) bool { return bitmap.Name == j.latestNames[a.Name] }) {
		j.incrementCount++
	} else if j.latestNames[a.Name] != "" {
		j.fullCount++
	}
	j.Tracef("backup on %s %s: completes %s", a.node.id, a.Name, name)
	j.contents[name], j.latestNames[a.Name] = content, name
}

func (j *backupJob) requireChangesAreMarked(a *attachment, content map[int64][]byte, bitmaps []block.Bitmap) {
	for _, bitmap := range bitmaps {
		for _, b := range j.oracle.blocks[a.Name] {
			previous, current := j.contents[bitmap.Name][b.index], content[b.index]
			if previous != nil && current != nil && !bytes.Equal(previous, current) {
				j.changedCount++
				require(
					bitmap.Extents.Contains(b.index*block.Size/block.ExtentSize),
					"block %d of %s has changed since %s, whose bitmap on node %s lacks it",
					b.index,
					a.Name,
					bitmap.Name,
					a.node.id,
				)
			}
		}
	}
}

// requireHolesAreZeros checks the listing by which a backup skips blocks.
func (j *backupJob) requireHolesAreZeros(t *task.Task, a *attachment) {
	if a.isClosed || j.isStopped || j.isIdle {
		return
	}
	request, startedAt := &block.Request{Op: block.OpExtents, Length: wideVolumeSize, BypassesPool: true}, j.Now()
	t.Await(func(resume func()) {
		request.OnDone = func() { a.Executor.Defer(resume) }
		a.Device.Admit(request)
		a.Device.Submit(request)
	})
	for _, b := range j.oracle.blocks[a.Name] {
		offset := b.index * block.Size
		hasBlock := func(e block.Extent) bool { return e.Offset <= offset && offset < e.Offset+e.Length }
		if request.Err == nil && !slices.ContainsFunc(request.Extents, hasBlock) {
			j.requireAllowed("a hole on "+a.node.id.String(), a.Name, offset, zeroContent, startedAt, anyWrite)
		}
	}
	a.Device.Release(request)
}

// readContent returns the readable blocks. It mostly skips the cold ones, whose damage a read would repair.
func (j *backupJob) readContent(t *task.Task, a *attachment) map[int64][]byte {
	content, readsColdBlocks := map[int64][]byte{}, j.random.Float64() < 0.1
	_ = task.ForEach(t, j.oracle.blocks[a.Name], 8, func(t *task.Task, b *blockState) error {
		if readsColdBlocks || !slices.Contains(j.coldBlocks, b.index) {
			content[b.index] = j.executeInTask(
				t,
				a,
				&block.Request{Op: block.OpRead, Offset: b.index * block.Size, Length: block.Size},
			)
		}
		return nil
	})
	return content
}

// executeInTask returns the data of a checked request, which is nil only after an error.
func (j *backupJob) executeInTask(t *task.Task, a *attachment, request *block.Request) (data []byte) {
	if a.isClosed || j.isStopped || j.isIdle {
		return nil
	}
	observed := *a
	observed.Device = releaseObserver{a.Device, func() {
		if request.Err == nil {
			data = append([]byte{}, request.Data...)
		}
	}}
	t.Await(func(resume func()) { j.submit(&observed, request, func() { a.Executor.Defer(resume) }) })
	return data
}

// releaseObserver calls onRelease while the request still has its buffer.
type releaseObserver struct {
	block.Device
	onRelease func()
}

func (o releaseObserver) Release(request *block.Request) {
	o.onRelease()
	o.Device.Release(request)
}

func TestRandomBackups(t *testing.T) { runRandomBackups(t, 100, drawRandomRun) }

func TestRandomBackupsBesideFailedImage(t *testing.T) { runRandomBackups(t, 30, drawFailedImageRun) }

func runRandomBackups(t *testing.T, defaultCount uint64, drawRun func(*simulation) (*checkedRun, []fault)) {
	var incrementCount, fullCount, changedCount atomic.Int64
	forEachSeed(t, defaultCount, func(s *simulation) {
		r, steps := drawRun(s)
		j := startBackupJob(r)
		r.runSteps(steps)
		incrementCount.Add(int64(j.incrementCount))
		fullCount.Add(int64(j.fullCount))
		changedCount.Add(int64(j.changedCount))
	})
	t.Logf(
		"%d increments, %d later full backups, %d changed blocks",
		incrementCount.Load(),
		fullCount.Load(),
		changedCount.Load(),
	)
}

// Only a loss of data permits a full backup.
func TestRandomBackupsStayIncremental(t *testing.T) {
	forEachSeed(t, 50, func(s *simulation) {
		r := startCheckedRun(s)
		j := startBackupJob(r)
		r.runSteps(r.drawSteps([]fault{
			r.crash,
			r.crashAndRestart,
			r.cutPower,
			r.stop,
			r.switchOver,
			r.failBothNodes,
			r.restart,
			r.restartAll,
			r.restartAll,
			func(block.NodeID) { r.Network.Cut() },
			func(block.NodeID) { r.Network.ResetRandomConnection() },
		}))
		require(j.fullCount == 0, "%d of %d backups were full", j.fullCount, j.fullCount+j.incrementCount)
	})
}
