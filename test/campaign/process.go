package campaign

import (
	"context"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"twindisk/internal/tools/cluster"
)

// process is a node or a witness that a pair starts and stops.
type process struct {
	name       string
	configPath string
	start      func(executable, configPath string) (*cluster.Process, error)
	// running is nil while the process is stopped, or is meant to be.
	running atomic.Pointer[cluster.Process]
}

// terminate sends signal, and reports that the process ended without a further signal.
func (p *process) terminate(signal syscall.Signal) bool {
	running := p.running.Swap(nil)
	if running == nil {
		return true
	}
	// Signals fail only if the process has ended.
	_, _ = running.Signal(signal), running.Signal(syscall.SIGCONT)
	select {
	case <-running.Exited:
		return true
	case <-time.After(operationTimeout / 2):
		_ = running.Signal(syscall.SIGQUIT) // It writes its goroutines to its log.
		defer time.AfterFunc(operationTimeout/2, func() { _ = running.Kill() }).Stop()
		<-running.Exited
		return false
	}
}

// startProcess fails the pair if the process later ends by itself.
func (p *pair) startProcess(target *process) {
	p.runStep("start "+target.name, func(context.Context) error {
		running, err := target.start(p.options.Executable, target.configPath)
		if err != nil {
			return err
		}
		target.running.Store(running)
		go func() {
			if <-running.Exited; target.running.Load() == running {
				p.cancel(fmt.Errorf("process %s exited by itself: see %s", target.name, running.LogPath))
			}
		}()
		return nil
	})
}

func (p *pair) stopProcess(target *process, signal syscall.Signal) {
	p.runStep(fmt.Sprintf("stop %s with signal %d", target.name, signal), func(context.Context) error {
		if !target.terminate(signal) {
			return fmt.Errorf("the process still ran after %v", operationTimeout/2)
		}
		return nil
	})
}

func (p *pair) signalProcess(target *process, signal syscall.Signal) {
	p.runStep(fmt.Sprintf("send signal %d to %s", signal, target.name), func(context.Context) error {
		return target.running.Load().Signal(signal)
	})
}
