package guest

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"
)

// workerVariable marks a process that the coordinator started with its own command line.
const workerVariable = "TWINDISK_GUEST_WORKER"

// startDelay lets every worker receive the window before it begins.
const startDelay = 20 * time.Millisecond

// workerHandle is the coordinator's end of a worker.
type workerHandle struct {
	input   io.Closer
	encoder *gob.Encoder
	latest  workerReport
}

type workerEvent struct {
	handle *workerHandle
	report workerReport
}

// coordinator starts the workers together, and merges their reports.
type coordinator struct {
	config   *config
	servers  []*serverGroup
	kernel   kernelMeter
	progress progressPrinter
	workers  []*workerHandle
	events   chan workerEvent
	// window is zero until every worker is ready.
	window window
	// measureStarted and measureEnded fire at the two ends of the measured window.
	measureStarted, measureEnded <-chan time.Time
}

// run runs the load. If ctx ends first, the result covers the time until then.
// SIGUSR1 ends the load early too, but lets requests finish and the guests read back. SIGUSR2 starts a new segment.
func (c *coordinator) run(ctx context.Context) (*Result, error) {
	c.events = make(chan workerEvent)
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGUSR2)
	defer signal.Stop(signals)
	var runErr error
	for index := 0; index < c.config.ProcessCount && runErr == nil; index++ {
		runErr = c.startWorker(index)
	}
	defer c.stopWorkers()
	if runErr != nil {
		c.stopWorkers()
	}
	ticks, interrupted := time.Tick(time.Second), ctx.Done()
	for runningCount := len(c.workers); runningCount > 0; {
		select {
		case event := <-c.events:
			if event.handle.latest = event.report; event.report.IsFinal {
				runningCount--
			}
			if event.report.Error != "" {
				runErr = cmp.Or(runErr, errors.New(event.report.Error))
				c.stopWorkers()
			}
			c.startLoadIfReady()
		case <-c.measureStarted:
			c.sampleServers()
		case <-c.measureEnded:
			c.sampleServers()
			c.measureEnded = nil
		case <-ticks:
			c.progress.print(c.window, c.sumCounts())
		case received := <-signals:
			c.handleSignal(received)
		case <-interrupted:
			interrupted, c.window.End = nil, min(c.window.End, readClock())
			c.stopWorkers()
		}
	}
	if runErr != nil {
		return nil, runErr
	}
	if c.measureEnded != nil {
		c.sampleServers()
	}
	return c.buildResult(), nil
}

func (c *coordinator) startWorker(index int) error {
	input, output, wait, err := launchWorker(c.config.ProcessCount > 1)
	if err != nil {
		return fmt.Errorf("start worker %d: %w", index, err)
	}
	handle := &workerHandle{input: input, encoder: gob.NewEncoder(input)}
	c.workers = append(c.workers, handle)
	go func() {
		for decoder, isFinal := gob.NewDecoder(output), false; !isFinal; {
			var report workerReport
			if err := decoder.Decode(&report); err != nil {
				report = workerReport{IsFinal: true, Error: fmt.Sprintf("worker %d ended without a result: %v", index, cmp.Or(wait(), err))}
			} else if report.IsFinal {
				_ = wait() // The report has the outcome.
			}
			isFinal = report.IsFinal
			c.events <- workerEvent{handle, report}
		}
	}()
	return handle.encoder.Encode(assignment{Config: *c.config, WorkerIndex: index})
}

// launchWorker runs serveWorker in a new process, or else in a goroutine.
func launchWorker(isProcess bool) (input io.WriteCloser, output io.Reader, wait func() error, err error) {
	if !isProcess {
		inputReader, inputWriter := io.Pipe()
		outputReader, outputWriter := io.Pipe()
		go func() { outputWriter.CloseWithError(serveWorker(inputReader, outputWriter)) }()
		return inputWriter, outputReader, func() error { return nil }, nil
	}
	executable, err := os.Executable()
	if err != nil {
		return nil, nil, nil, err
	}
	command := exec.Command(executable, os.Args[1:]...)
	command.Env, command.Stderr = append(os.Environ(), workerVariable+"=1"), os.Stderr
	// A terminal's interrupt goes to the coordinator alone, which stops the workers in order.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if input, err = command.StdinPipe(); err != nil {
		return nil, nil, nil, err
	}
	if output, err = command.StdoutPipe(); err != nil {
		return nil, nil, nil, err
	}
	return input, output, command.Wait, command.Start()
}

func (c *coordinator) stopWorkers() {
	for _, handle := range c.workers {
		_ = handle.input.Close()
	}
}

func (c *coordinator) startLoadIfReady() {
	for _, handle := range c.workers {
		if !handle.latest.IsReady || c.window.Start != 0 {
			return
		}
	}
	start := readClock() + startDelay
	c.window = window{Start: start, MeasureStart: start + c.config.Warmup, End: start + c.config.Warmup + c.config.Duration}
	c.measureStarted, c.measureEnded = time.After(c.window.MeasureStart-readClock()), time.After(c.window.End-readClock())
	c.sendWindow()
}

// handleSignal ends the load or the current segment. It has no effect outside the measured time.
func (c *coordinator) handleSignal(received os.Signal) {
	now := readClock()
	if !c.window.isMeasured(now) {
		return
	}
	if received == syscall.SIGUSR1 {
		c.window.End, c.measureEnded = now, time.After(0)
	} else {
		c.window.SegmentEnds = append(c.window.SegmentEnds, now)
	}
	c.sendWindow()
}

func (c *coordinator) sendWindow() {
	for _, handle := range c.workers {
		_ = handle.encoder.Encode(c.window) // A worker that has ended says so in its final report.
	}
}

func (c *coordinator) sampleServers() {
	for _, server := range c.servers {
		server.sample()
	}
	c.kernel.sample()
}

func (c *coordinator) sumCounts() (total counts) {
	for _, handle := range c.workers {
		total.add(&handle.latest.Counts)
	}
	return total
}
