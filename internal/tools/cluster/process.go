package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"twindisk/internal/base/delay"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// stopTimeout is how long a process has between SIGTERM and SIGKILL.
	stopTimeout  = 30 * time.Second
	pollInterval = 20 * time.Millisecond
)

// Process is a node or witness member that this program started.
type Process struct {
	*os.Process
	// Exited is closed once the process has ended.
	Exited  <-chan struct{}
	LogPath string
}

// StartNode starts a node in its own session, with its output appended to node.log.
func StartNode(executable, configPath string) (*Process, error) {
	return startProcess(executable, "node", configPath)
}

// StartWitness starts a witness member in its own session, with its output appended to witness.log.
func StartWitness(executable, configPath string) (*Process, error) {
	return startProcess(executable, "witness", configPath)
}

func startProcess(executable, subcommand, configPath string) (*Process, error) {
	configPath, err := filepath.Abs(configPath)
	if err != nil {
		return nil, err
	}
	logPath := filepath.Join(filepath.Dir(configPath), subcommand+".log")
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o640)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(executable, subcommand, "--config", configPath)
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return nil, err
	}
	exited := make(chan struct{})
	go func() {
		_ = command.Wait() // The log holds the cause.
		close(exited)
	}()
	return &Process{Process: command.Process, Exited: exited, LogPath: logPath}, nil
}

// checkRunning returns an error with the end of the log if the process has ended.
func (p *Process) checkRunning() error {
	select {
	case <-p.Exited:
		log, _ := os.ReadFile(p.LogPath)
		lines := strings.Split(strings.TrimSpace(string(log)), "\n")
		return fmt.Errorf("process %d exited; %s ends with:\n%s", p.Pid, p.LogPath, strings.Join(lines[max(0, len(lines)-5):], "\n"))
	default:
		return nil
	}
}

// stopProcesses ends each process that runs subcommand with one of configPaths. It
// reads command lines, since a PID file may be stale or not yet written, and signals
// through process descriptors, so that it cannot hit a reused process ID.
func stopProcesses(ctx context.Context, subcommand string, configPaths []string) error {
	var configFiles []os.FileInfo
	for _, path := range configPaths {
		if info, err := os.Stat(path); err == nil {
			configFiles = append(configFiles, info)
		}
	}
	candidates, err := procfs.AllProcs()
	if err != nil {
		return err
	}
	var processes []*os.Process
	for _, candidate := range candidates {
		if !usesConfig(candidate, subcommand, configFiles) {
			continue
		}
		process, _ := os.FindProcess(candidate.PID) // It does not fail on Linux.
		defer func() { _ = process.Release() }()
		if usesConfig(candidate, subcommand, configFiles) { // The ID may have been reused before the open.
			processes = append(processes, process)
		}
	}
	for _, signal := range []os.Signal{unix.SIGTERM, unix.SIGKILL} {
		for _, process := range processes {
			err := cmp.Or(process.Signal(signal), process.Signal(unix.SIGCONT))
			if err != nil && !errors.Is(err, os.ErrProcessDone) {
				return fmt.Errorf("signal process %d: %w", process.Pid, err)
			}
		}
		err = delay.Poll(ctx, pollInterval, stopTimeout, func(context.Context) error {
			if slices.ContainsFunc(processes, isRunning) {
				return fmt.Errorf("a %s process is still running", subcommand)
			}
			return nil
		})
		if err == nil || ctx.Err() != nil {
			break
		}
	}
	return err
}

// isRunning is false for a zombie, unlike signal 0. A process that had ended before os.FindProcess has no descriptor.
func isRunning(process *os.Process) bool {
	readyCount := 1
	_ = process.WithHandle(func(descriptor uintptr) {
		readyCount, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
	})
	return readyCount <= 0
}

func usesConfig(process procfs.Proc, subcommand string, configFiles []os.FileInfo) bool {
	arguments, _ := process.CmdLine() // Empty for a process that has ended.
	if len(arguments) < 3 || arguments[1] != subcommand {
		return false
	}
	return slices.ContainsFunc(arguments[2:], func(argument string) bool {
		path := strings.TrimPrefix(argument, "--config=")
		if !filepath.IsAbs(path) {
			path = fmt.Sprintf("/proc/%d/cwd/%s", process.PID, path)
		}
		info, err := os.Stat(path)
		return err == nil && slices.ContainsFunc(configFiles, func(file os.FileInfo) bool { return os.SameFile(file, info) })
	})
}
