package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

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
	entries, err := os.ReadDir("/proc")
	if err != nil {
		return err
	}
	var descriptors []int
	defer func() {
		for _, descriptor := range descriptors {
			_ = unix.Close(descriptor)
		}
	}()
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil || !usesConfig(pid, subcommand, configFiles) {
			continue
		}
		descriptor, err := unix.PidfdOpen(pid, 0)
		if errors.Is(err, unix.ESRCH) {
			continue
		} else if err != nil {
			return fmt.Errorf("open process %d: %w", pid, err)
		}
		// The ID may have been reused between the first check and the open.
		if usesConfig(pid, subcommand, configFiles) {
			descriptors = append(descriptors, descriptor)
		} else {
			_ = unix.Close(descriptor)
		}
	}
	for _, signal := range []unix.Signal{unix.SIGTERM, unix.SIGKILL} {
		if err = errors.Join(sendSignal(descriptors, signal), sendSignal(descriptors, unix.SIGCONT)); err != nil {
			return err
		}
		waitCtx, cancel := context.WithTimeout(ctx, stopTimeout)
		err = waitUntil(waitCtx, func() error {
			if slices.ContainsFunc(descriptors, isRunning) {
				return fmt.Errorf("a %s process is still running", subcommand)
			}
			return nil
		})
		cancel()
		if err == nil || ctx.Err() != nil {
			break
		}
	}
	return err
}

func sendSignal(descriptors []int, signal unix.Signal) error {
	for _, descriptor := range descriptors {
		if err := unix.PidfdSendSignal(descriptor, signal, nil, 0); err != nil && !errors.Is(err, unix.ESRCH) {
			return fmt.Errorf("send %s: %w", unix.SignalName(signal), err)
		}
	}
	return nil
}

func isRunning(descriptor int) bool {
	readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
	return readyCount <= 0
}

func usesConfig(pid int, subcommand string, configFiles []os.FileInfo) bool {
	commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)) // Empty for a process that has ended.
	arguments := strings.Split(string(commandLine), "\x00")
	if len(arguments) < 3 || arguments[1] != subcommand {
		return false
	}
	return slices.ContainsFunc(arguments[2:], func(argument string) bool {
		path := strings.TrimPrefix(argument, "--config=")
		if !filepath.IsAbs(path) {
			path = fmt.Sprintf("/proc/%d/cwd/%s", pid, path)
		}
		info, err := os.Stat(path)
		return err == nil && slices.ContainsFunc(configFiles, func(file os.FileInfo) bool { return os.SameFile(file, info) })
	})
}

// waitUntil polls check until it returns nil. If ctx ends first, it returns the cause and check's last error.
func waitUntil(ctx context.Context, check func() error) error {
	for {
		err := check()
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", err, context.Cause(ctx))
		case <-time.After(pollInterval):
		}
	}
}
