package hooks

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/cpu"
	"twindisk/internal/daemon/config"
	"twindisk/internal/serve/vmstate"
)

// maxOutputBytes bounds the end of a hook's output that is quoted.
const maxOutputBytes = 1024

// maxResultBytes exceeds what parseCheck accepts.
const maxResultBytes = 2 << 20

const plannedVariable = "TWINDISK_PLANNED=1"

// invocation is one run of a hook.
type invocation struct {
	event       string
	arguments   []string
	environment []string
	input       []byte
	// getRetryEnvironment, unless it is nil, replaces environment before each retry.
	getRetryEnvironment func() []string
	// result, unless it is nil, receives the standard output.
	result io.Writer
	// diesWithParent makes the kernel kill the hook's first process if this process crashes.
	diesWithParent bool
	// lock, unless it is nil, is inherited as file descriptor 3.
	lock *os.File
	// onStart, unless it is nil, receives the ID of the hook's first process.
	onStart func(pid int)
	// isRepeated means that the same run has just succeeded, so only a failure is logged.
	isRepeated bool
}

func (hook invocation) getTimeout(cfg *config.Node) time.Duration {
	if hook.event == migrateEvent {
		return max(cfg.HookTimeout, migrationTimeout)
	}
	return cfg.HookTimeout
}

// formatHost returns the part of address before its port, with the brackets of an IPv6 address.
func formatHost(address string) string {
	host, _, _ := net.SplitHostPort(address) // The configuration is valid.
	return strings.TrimSuffix(net.JoinHostPort(cmp.Or(host, "0.0.0.0"), ""), ":")
}

// newPromotion returns a run of on_promote that starts no VM which is off by offState.
func newPromotion(cfg *config.Node, term uint64, offState OffState) invocation {
	return invocation{event: promoteEvent, arguments: cfg.OnPromote, environment: append(offState.formatEnvironment(), formatTerm(term))}
}

func newDemotion(cfg *config.Node, term uint64, isPlanned bool) invocation {
	hook := invocation{event: demoteEvent, arguments: cfg.OnDemote, environment: []string{formatTerm(term)}}
	if isPlanned {
		hook.environment = append(hook.environment, plannedVariable)
		hook.diesWithParent = true // At its timeout it would force off the VMs that the next daemon has started again.
	}
	return hook
}

func formatTerm(term uint64) string { return "TWINDISK_TERM=" + strconv.FormatUint(term, 10) }

// StopVMs runs a planned on_demote once, if there is one, and returns the end of its output.
func StopVMs(ctx context.Context, cfg *config.Node, term uint64) (string, error) {
	if len(cfg.OnDemote) == 0 {
		return "", nil
	}
	return runProcess(ctx, cfg, newDemotion(cfg, term, true))
}

// CheckPrograms returns an error for each configured hook whose program the current user cannot execute.
func CheckPrograms(cfg *config.Node) (err error) {
	hooks := cfg.ListHooks()
	for _, key := range slices.Sorted(maps.Keys(hooks)) {
		if arguments := hooks[key]; len(arguments) > 0 {
			if _, lookErr := exec.LookPath(arguments[0]); lookErr != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", key, lookErr))
			}
		}
	}
	return err
}

// runProcess runs the hook, in the hook service if there is one, and returns the end of its output if it succeeds.
func runProcess(ctx context.Context, cfg *config.Node, hook invocation) (string, error) {
	if hook.event == promoteEvent && isStopping(cfg) {
		return "", ErrStopping
	}
	hook.environment = slices.Concat(formatVMProcesses(cfg), hook.environment)
	if cfg.HasHookService() {
		return runInService(ctx, cfg, hook)
	}
	return runChild(ctx, cfg, hook)
}

// runChild runs the hook in its own process group, which it kills when ctx ends
// or hook_timeout passes. Processes that a finished hook left running stay.
func runChild(ctx context.Context, cfg *config.Node, hook invocation) (string, error) {
	if hook.event == defineEvent {
		return "", installDefinitions(cfg, hook.input)
	}
	output, err := createOutputFile()
	if err != nil {
		return "", err
	}
	defer output.Close()

	ctx, cancel := context.WithTimeout(ctx, hook.getTimeout(cfg))
	defer cancel()
	command := exec.CommandContext(ctx, hook.arguments[0], hook.arguments[1:]...)
	command.Env = slices.Concat(
		// A hook must not report to systemd in the node's name.
		slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "NOTIFY_SOCKET=") }),
		[]string{
			"TWINDISK_EVENT=" + hook.event,
			"TWINDISK_PAIR=" + cfg.Pair,
			"TWINDISK_NODE=" + cfg.Node.String(),
			"TWINDISK_RUN_DIRECTORY=" + cfg.RunDirectory,
			"TWINDISK_VHOST_DIRECTORY=" + cfg.VhostDirectory(),
			"TWINDISK_NBD_SOCKET=" + cfg.NBDSocketPath(),
			"TWINDISK_VMSTATE_OBJECT=" + vmstate.FormatObject(cfg.VMStateSocketPath()),
			"TWINDISK_LISTEN_HOST=" + formatHost(cfg.ListenAddress), "TWINDISK_PEER_HOST=" + formatHost(cfg.PeerAddress),
		},
		hook.environment)
	command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(hook.input), output, output
	if hook.result != nil {
		result, err := createOutputFile()
		if err != nil {
			return "", err
		}
		defer result.Close()
		defer io.Copy(hook.result, io.NewSectionReader(result, 0, maxResultBytes)) //nolint:errcheck // It copies between two kinds of memory.
		command.Stdout = result
	}
	if hook.lock != nil {
		command.ExtraFiles = []*os.File{hook.lock}
	}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if hook.diesWithParent {
		runtime.LockOSThread() // The signal follows the end of the creating thread.
		defer runtime.UnlockOSThread()
		command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	command.WaitDelay = time.Second
	if hasOOMProtection() {
		resetOOMScore(command)
	}

	run := func() error {
		return cpu.RunUnrestricted(func() error {
			if err := command.Start(); err != nil {
				return err
			}
			if hook.onStart != nil {
				hook.onStart(command.Process.Pid)
			}
			return command.Wait()
		})
	}
	if hook.event == promoteEvent || hook.event == receiveEvent || hook.event == divergenceEvent {
		err = runWithoutAmbientCapabilities(run)
	} else {
		err = run()
	}
	if err == nil || errors.Is(err, exec.ErrWaitDelay) {
		return readTail(output), nil
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		err = fmt.Errorf("killed after hook_timeout (%v)", hook.getTimeout(cfg))
	}
	if tail := readTail(output); tail != "" {
		return "", fmt.Errorf("%w, with output %q", err, tail)
	}
	return "", err
}

// createOutputFile replaces a pipe, with which a VM that inherited the output would get SIGPIPE after the node exits.
func createOutputFile() (*os.File, error) {
	fd, err := unix.MemfdCreate("twindisk-hook-output", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the output file: %w", err)
	}
	return os.NewFile(uintptr(fd), "hook output"), nil
}

func readTail(file *os.File) string {
	info, err := file.Stat()
	if err != nil {
		return ""
	}
	tail, _ := io.ReadAll(io.NewSectionReader(file, max(0, info.Size()-maxOutputBytes), maxOutputBytes))
	return string(bytes.TrimSpace(tail))
}
