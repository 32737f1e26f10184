// Package qemuvm boots a Linux guest in QEMU, with a vhost-user-blk disk, for tests.
// It uses emulation, so it needs no KVM.
package qemuvm

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
	"twindisk/internal/serve/vmstate"

	"github.com/stretchr/testify/require"
)

// Timeout bounds each wait for the guest. It allows for a heavily loaded machine.
const Timeout = 2 * time.Minute

// RingErrorText is what Linux logs when a device completes a request that is not outstanding.
const RingErrorText = "is not a head!"

// Options describes a guest.
type Options struct {
	// Socket is the vhost-user socket of the disk, which appears as /dev/vda. QEMU
	// reconnects to it every second.
	Socket string
	// NBDExport, if not empty, makes Socket an NBD socket, and names the disk there.
	NBDExport string
	// Script is run by BusyBox's `sh -e`, after which the guest powers off. ext4 is
	// available, /mnt and /tmp exist, and `read` receives what SendLine sends.
	Script string
	// QueueCount defaults to 2, the number of virtual CPUs.
	QueueCount int
	// QueueSize defaults to 128, as in QEMU.
	QueueSize int
	// AllowReboot makes a reset restart the guest, instead of ending QEMU.
	AllowReboot bool
	// IsMigratable must be set for a guest that is saved.
	IsMigratable bool
	// VMStatePath, if not empty, is the node's socket for the dbus-vmstate object.
	VMStatePath string
	// SavePath, if not empty, resumes the guest that StartSave has saved there with the same options.
	SavePath string
}

// BuildCommandLine returns the QEMU command line of a guest, for a caller that starts
// it by other means. The console is on standard input and output.
func BuildCommandLine(t testing.TB, options Options) []string {
	t.Helper()
	executable, err := exec.LookPath("qemu-system-x86_64")
	require.NoError(t, err, "QEMU is missing: run `make test`")
	kernelDirectory := findKernelDirectory(t)
	memorySize := "256M"
	if options.IsMigratable {
		// With a multiple of 256 KiB, QEMU before 9.0 misses stores of a TCG guest during a migration.
		memorySize = "262152K"
	}
	arguments := []string{
		executable, "-accel", "tcg", "-machine", "q35,memory-backend=memory", "-smp", "2", "-m", memorySize + ",slots=16,maxmem=4G",
		"-object", "memory-backend-memfd,id=memory,size=" + memorySize + ",share=on",
		"-nodefaults", "-nic", "none", "-display", "none", "-serial", "stdio",
		"-kernel", filepath.Join(kernelDirectory, "vmlinux"), "-initrd", buildInitramfs(t, kernelDirectory, options.Script),
		// Under TCG, QEMU 7.2 sends one CPU's MMIO access to the wrong device, or crashes, while another
		// CPU maps or unmaps a PCI BAR. So the second CPU stays offline until initScript has loaded the drivers.
		"-append", "maxcpus=1 console=ttyS0 cryptomgr.notests quiet panic=-1 no_timer_check memhp_default_state=online_movable",
	}
	queues := fmt.Sprintf("num-queues=%d,queue-size=%d", cmp.Or(options.QueueCount, 2), cmp.Or(options.QueueSize, 128))
	if socket := escapeOption(options.Socket); options.NBDExport == "" {
		arguments = append(arguments, "-chardev", "socket,id=disk,"+getReconnectOption(t, executable)+",path="+socket,
			"-device", "vhost-user-blk-pci,chardev=disk,"+queues)
	} else {
		arguments = append(arguments, "-device", "virtio-blk-pci,drive=disk,"+queues, "-blockdev",
			"nbd,node-name=disk,reconnect-delay=60,server.type=unix,server.path="+socket+",export="+options.NBDExport)
	}
	if options.VMStatePath != "" {
		arguments = append(arguments, "-object", vmstate.FormatObject(options.VMStatePath))
	}
	if options.SavePath != "" {
		arguments = append(arguments, "-incoming", "exec:cat '"+options.SavePath+"'")
	}
	if !options.AllowReboot {
		arguments = append(arguments, "-no-reboot")
	}
	return arguments
}

// getReconnectOption depends on the version: QEMU 9.2 introduced reconnect-ms, and 10.2 removed reconnect.
func getReconnectOption(t testing.TB, executable string) string {
	output, err := exec.Command(executable, "--version").Output()
	require.NoError(t, err)
	var major, minor int
	_, err = fmt.Sscanf(string(output), "QEMU emulator version %d.%d", &major, &minor)
	require.NoError(t, err, "%s", output)
	if 100*major+minor >= 902 {
		return "reconnect-ms=1000"
	}
	return "reconnect=1"
}

func escapeOption(value string) string { return strings.ReplaceAll(value, ",", ",,") }

// VM is a running QEMU process. Only Lines and Kill may be called outside the test's goroutine.
type VM struct {
	t           testing.TB
	process     *os.Process
	console     io.Writer
	monitorPath string
	hasOutput   chan struct{} // Signaled after each line.
	exited      chan struct{} // Closed after the last line.
	nextIndex   int           // The first line that WaitForLine has not examined.

	mutex sync.Mutex
	lines []string
}

// Start boots a guest. It is killed when the test ends, and its output is logged if the test failed.
func Start(t testing.TB, options Options) *VM {
	t.Helper()
	directory, err := os.MkdirTemp("", "qemuvm") // t.TempDir can be too long for a socket path.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	vm := &VM{t: t, monitorPath: filepath.Join(directory, "qmp.sock"), hasOutput: make(chan struct{}, 1), exited: make(chan struct{})}

	arguments := append(BuildCommandLine(t, options), "-qmp", "unix:"+escapeOption(vm.monitorPath)+",server=on,wait=off")
	command := exec.Command(arguments[0], arguments[1:]...)
	// Linux's autogroup scheduling shares the CPUs equally among sessions, and each daemon has its own.
	// In the session of `go test`, a guest would split one share with the compiler and all other tests.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	vm.console, err = command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Stderr = command.Stdout
	require.NoError(t, command.Start())
	vm.process = command.Process
	go func() {
		defer close(vm.exited)
		for scanner := bufio.NewScanner(output); scanner.Scan(); {
			vm.appendLine(scanner.Text())
		}
		vm.appendLine(fmt.Sprintf("QEMU ended with error %v", command.Wait()))
	}()
	t.Cleanup(func() {
		vm.Kill()
		if t.Failed() {
			t.Logf("output of QEMU:\n%s", strings.Join(vm.Lines(), "\n"))
		}
	})
	return vm
}

func (vm *VM) appendLine(line string) {
	vm.mutex.Lock()
	defer vm.mutex.Unlock()
	vm.lines = append(vm.lines, line)
	select {
	case vm.hasOutput <- struct{}{}:
	default:
	}
}

// Lines returns the output so far, of both the console and QEMU.
func (vm *VM) Lines() []string {
	vm.mutex.Lock()
	defer vm.mutex.Unlock()
	return slices.Clip(vm.lines)
}

// WaitForLine skips to the next line that contains text, and returns what follows text.
// It fails the test if QEMU exits first, or if the guest reports a corrupt ring.
func (vm *VM) WaitForLine(text string) string {
	vm.t.Helper()
	timeout := time.After(Timeout)
	for hasExited := false; ; {
		for _, line := range vm.Lines()[vm.nextIndex:] {
			vm.nextIndex++
			require.NotContains(vm.t, line, RingErrorText)
			if _, rest, found := strings.Cut(line, text); found {
				return rest
			}
		}
		require.False(vm.t, hasExited, "QEMU exited before printing %q", text)
		select {
		case <-vm.hasOutput:
		case <-vm.exited:
			hasExited = true
		case <-timeout:
			vm.t.Fatalf("the guest did not print %q within %v", text, Timeout)
		}
	}
}

// RequireSuccess waits for the script to end, and requires exit status 0 and no I/O error.
func (vm *VM) RequireSuccess() {
	vm.t.Helper()
	require.Equal(vm.t, "0", vm.WaitForLine(exitPrefix), "exit status of the guest's script")
	require.NotContains(vm.t, strings.Join(vm.Lines(), "\n"), "I/O error")
}

// SendLine types a line on the console. The guest must have printed a line already.
func (vm *VM) SendLine(line string) {
	vm.t.Helper()
	_, err := fmt.Fprintln(vm.console, line)
	require.NoError(vm.t, err)
}

// RunMonitorCommand runs a command of QEMU's human monitor, and returns its output.
func (vm *VM) RunMonitorCommand(commandLine string) string {
	vm.t.Helper()
	monitor, err := net.Dial("unix", vm.monitorPath)
	require.NoError(vm.t, err)
	defer monitor.Close()
	require.NoError(vm.t, monitor.SetDeadline(time.Now().Add(Timeout)))
	encoder, decoder := json.NewEncoder(monitor), json.NewDecoder(monitor)
	require.NoError(vm.t, encoder.Encode(map[string]any{"execute": "qmp_capabilities"}))
	require.NoError(vm.t, encoder.Encode(map[string]any{"execute": "human-monitor-command", "arguments": map[string]any{"command-line": commandLine}}))
	for {
		var reply struct{ Return, Error any }
		require.NoError(vm.t, decoder.Decode(&reply))
		require.Nil(vm.t, reply.Error)
		if output, isText := reply.Return.(string); isText {
			return output
		}
	}
}

// HasMonitor reports that QEMU has started far enough for RunMonitorCommand.
func (vm *VM) HasMonitor() bool {
	monitor, err := net.Dial("unix", vm.monitorPath)
	return err == nil && monitor.Close() == nil
}

// SendSignal signals the QEMU process.
func (vm *VM) SendSignal(signal syscall.Signal) { require.NoError(vm.t, vm.process.Signal(signal)) }

// Kill ends QEMU with SIGKILL, if it still runs, and waits for its last output.
func (vm *VM) Kill() {
	_ = vm.process.Kill() // Fails only if the process has exited.
	<-vm.exited
}
