package pair

import (
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/task"
)

// loops holds the loops of the data path, which outlive their links and volumes.
type loops struct {
	newExecutor func() eventloop.Executor
	// linkExecutors has one element for each connection of a link.
	linkExecutors []eventloop.Executor
	// schedulers holds every loop that the log or a volume has used, and freeSchedulers those that nothing uses now.
	schedulers, freeSchedulers []*task.Scheduler
	// volumeLoops holds the others, by volume ID.
	volumeLoops map[uint64]*volumeLoop
}

type volumeLoop struct {
	scheduler *task.Scheduler
	userCount int
}

func newLoops(newExecutor func() eventloop.Executor, laneCount int) loops {
	l := loops{newExecutor: newExecutor, volumeLoops: map[uint64]*volumeLoop{}}
	for range 1 + laneCount {
		l.linkExecutors = append(l.linkExecutors, newExecutor())
	}
	return l
}

func (l *loops) createScheduler() *task.Scheduler {
	created := task.NewScheduler(l.newExecutor())
	l.schedulers = append(l.schedulers, created)
	return created
}

// AcquireVolumeLoop returns the loop of the volume with id, until ReleaseVolumeLoop. It is the same in both roles,
// and whether or not the volume is open. Each volume has its own, so that none waits for another's disk.
func (l *loops) AcquireVolumeLoop(id uint64) *task.Scheduler {
	if l.volumeLoops[id] == nil {
		if len(l.freeSchedulers) == 0 {
			l.freeSchedulers = append(l.freeSchedulers, l.createScheduler())
		}
		l.volumeLoops[id], l.freeSchedulers = &volumeLoop{scheduler: l.freeSchedulers[0]}, l.freeSchedulers[1:]
	}
	l.volumeLoops[id].userCount++
	return l.volumeLoops[id].scheduler
}

// ReleaseVolumeLoop ends one AcquireVolumeLoop. It is a step of a stop, which waits for the front ends to close each volume.
func (p *Pair) ReleaseVolumeLoop(id uint64) {
	if p.stopping {
		p.connector.RecordProgress()
	}
	l := &p.loops
	loop := l.volumeLoops[id]
	loop.userCount--
	if loop.userCount == 0 {
		delete(l.volumeLoops, id)
		l.freeSchedulers = append(l.freeSchedulers, loop.scheduler)
	}
}
