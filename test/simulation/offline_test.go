package simulation

import (
	"io/fs"
	"testing"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/control/pair"
	"twindisk/internal/platform/store"
)

// deniedPathFileSystem refuses to open one path.
type deniedPathFileSystem struct {
	store.FileSystem
	deniedPath string
}

func (f deniedPathFileSystem) Open(path string, create bool, executor eventloop.Executor) (store.File, error) {
	if path == f.deniedPath {
		return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrPermission}
	}
	return f.FileSystem.Open(path, create, executor)
}

// Nodes start without one of their images, amid crashes, power losses, partitions and switchovers.
func TestImageThatCannotBeOpenedLosesNoWrite(t *testing.T) {
	forEachSeed(t, 100, func(s *simulation) {
		// lacksImage applies to the next process of each node, and startedWithoutImage describes its latest one.
		var lacksImage, startedWithoutImage [2]bool
		s.configure = func(options *pair.Options) {
			startedWithoutImage[options.Self] = lacksImage[options.Self]
			if lacksImage[options.Self] {
				options.Files = deniedPathFileSystem{options.Files, getImagePath(volumeNames[1])}
			}
		}
		r := startCheckedRun(s)
		restartWithoutImage := func(id block.NodeID) {
			r.endProcess(id)
			lacksImage[id] = true
			r.restart(id)
			lacksImage[id] = false
		}
		returnImages := func(block.NodeID) {
			for _, id := range bothNodes {
				if startedWithoutImage[id] {
					r.endProcess(id)
				}
			}
		}
		steps := r.drawSteps([]fault{
			restartWithoutImage, restartWithoutImage, restartWithoutImage, r.switchOver, r.crash, r.cutPower, r.stop,
			r.restart, r.restart, r.restart, r.restart, r.isolate, r.healAll, r.healAll,
		})
		r.runSteps(append(steps, returnImages))
	})
}
