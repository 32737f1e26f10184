package guest

import (
	"encoding/gob"
	"errors"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"twindisk/internal/tools/guest/workload"
)

const reportInterval = 50 * time.Millisecond

// assignment is the coordinator's first message to a worker. The second is the window.
// The end of the stream stops the worker.
type assignment struct {
	Config      config
	WorkerIndex int
}

// workerReport is a worker's periodic message to the coordinator.
type workerReport struct {
	Counts counts
	// IsReady reports that the worker waits for the window, and IsFinal that it has ended.
	IsReady, IsFinal bool
	Summaries        []loopSummary
	Error            string
}

// worker runs the virtual machines of one process.
type worker struct {
	config             *config
	loops              []*eventLoop
	mutator            mutator
	isReady, isStopped atomic.Bool
	latestWindow       atomic.Pointer[window]
}

// serveWorker runs the assignment from input, and writes reports to output.
func serveWorker(input io.Reader, output io.Writer) error {
	decoder, encoder := gob.NewDecoder(input), gob.NewEncoder(output)
	var task assignment
	if err := decoder.Decode(&task); err != nil {
		return err
	}
	w := &worker{config: &task.Config}
	windows, done := make(chan window, 1), make(chan error, 1)
	go w.receiveWindow(decoder, windows)
	if err := w.createLoops(task.WorkerIndex); err != nil {
		done <- errors.Join(err, w.finishLoops())
	} else {
		go func() { done <- errors.Join(w.runPhases(windows), w.finishLoops()) }()
	}

	for ticks := time.Tick(reportInterval); ; {
		var report workerReport
		select {
		case <-ticks:
			report.IsReady = w.isReady.Load()
		case err := <-done:
			if report.IsFinal = true; err != nil {
				report.Error = err.Error()
			}
		}
		for _, loop := range w.loops {
			live := loop.live.load()
			if report.Counts.add(&live); report.IsFinal {
				report.Summaries = append(report.Summaries, loop.summary)
			}
		}
		if err := encoder.Encode(report); err != nil || report.IsFinal {
			return err
		}
	}
}

func (w *worker) receiveWindow(decoder *gob.Decoder, windows chan<- window) {
	for schedule := new(window); decoder.Decode(schedule) == nil; schedule = new(window) {
		if previous := w.latestWindow.Swap(schedule); previous == nil {
			windows <- *schedule
		}
	}
	w.isStopped.Store(true)
	close(windows)
}

// createLoops connects this worker's share of the volumes. A noisy or bursting guest gets an extra
// loop, so that generating its data delays no quiet guest.
func (w *worker) createLoops(workerIndex int) error {
	groups := make([][]int, w.config.ThreadCount)
	for index := workerIndex; index < w.config.Workload.VolumeCount; index += w.config.ProcessCount {
		group, role := index/w.config.ProcessCount%w.config.ThreadCount, w.config.Workload.GetSpec(index).Role
		if role == workload.Noisy || role == workload.Burster {
			groups = append(groups, []int{index})
		} else {
			groups[group] = append(groups[group], index)
		}
	}
	w.mutator.lent = make(chan *operation, len(groups)*maxMutatedCount)
	for _, volumes := range groups {
		if len(volumes) > 0 {
			if err := w.createLoop(volumes); err != nil {
				return err
			}
		}
	}
	// The loops and the mutator never yield, so each needs its own P.
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), len(w.loops)+3))
	return nil
}

func (w *worker) createLoop(volumes []int) error {
	loop, err := newEventLoop(w.config.Wait == waitSpin, &w.isStopped, &w.latestWindow)
	if err != nil {
		return err
	}
	w.loops = append(w.loops, loop)
	if w.config.Mutate {
		loop.mutator = &w.mutator
	}
	if w.config.RecordPath != "" {
		if loop.history, err = openHistory(w.config.RecordPath); err != nil {
			return err
		}
	}
	for _, index := range volumes {
		vm, err := newVirtualMachine(w.config, loop, index)
		if err != nil {
			return err
		}
		loop.vms = append(loop.vms, vm)
	}
	return nil
}

func (w *worker) runPhases(windows <-chan window) error {
	if w.config.Prefill {
		if err := w.runPhase(phasePrefill); err != nil {
			return err
		}
	}
	runtime.GC()
	w.isReady.Store(true)
	schedule := <-windows
	for _, loop := range w.loops {
		loop.window = schedule
	}
	var mutation sync.WaitGroup
	if w.config.Mutate {
		mutation.Go(func() { w.mutator.run(w.config.Wait == waitSpin) })
	}
	err := w.runPhase(phaseLoad)
	w.mutator.isStopped.Store(true)
	mutation.Wait()
	if err != nil || !w.config.ReadBack {
		return err
	}
	return w.runPhase(phaseReadBack)
}

func (w *worker) runPhase(phase phase) error {
	var group sync.WaitGroup
	errs := make([]error, len(w.loops))
	for index, loop := range w.loops {
		group.Go(func() { errs[index] = loop.runPhase(phase) })
	}
	group.Wait()
	return errors.Join(errs...)
}

func (w *worker) finishLoops() (err error) {
	for _, loop := range w.loops {
		err = errors.Join(err, loop.finish())
	}
	return err
}
