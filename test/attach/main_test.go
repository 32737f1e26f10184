// Package attach_test checks with real processes and real clients who may write to a volume.
package attach_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/test/pairtest"
	"twindisk/test/qemuvm"
)

const nodeA, nodeB = pairtest.A, pairtest.B

func TestMain(m *testing.M) { pairtest.RunTests(m) }

// fixture is a pair with the volume vm00.
type fixture struct {
	*pairtest.Pair
	t *testing.T
}

// startFixture returns a pair whose secondary does not take over.
func startFixture(t *testing.T, configure ...func(*config.Node)) fixture {
	t.Parallel()
	return fixture{pairtest.Start(t, 1, 16<<20, append([]func(*config.Node){pairtest.DelayTakeover}, configure...)...), t}
}

func (f fixture) formatURI(node block.NodeID, exportName string) string {
	return "nbd+unix:///" + exportName + "?socket=" + f.GetPath(node, "nbd.sock")
}

func (f fixture) tryTool(name string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), pairtest.WaitTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, name, arguments...).CombinedOutput()
	return string(output), err
}

func (f fixture) runTool(name string, arguments ...string) string {
	f.t.Helper()
	output, err := f.tryTool(name, arguments...)
	require.NoError(f.t, err, "%s %q: %s", name, arguments, output)
	return output
}

// writePattern fills the first block of vm00 with the byte pattern.
func (f fixture) writePattern(node block.NodeID, pattern int) {
	f.t.Helper()
	f.runTool("qemu-io", "-f", "raw", "-c", fmt.Sprintf("write -P %d 0 4k", pattern), f.formatURI(node, "vm00"))
}

func (f fixture) requirePattern(node block.NodeID, pattern int) {
	f.t.Helper()
	f.runTool("qemu-io", "-r", "-f", "raw", "-c", fmt.Sprintf("read -P %d 0 4k", pattern), f.formatURI(node, "vm00"))
}

// restartPrimary restarts node a, which stays the primary.
func (f fixture) restartPrimary(signal syscall.Signal) {
	f.t.Helper()
	require.Equal(f.t, nodeA, f.RestartNodes(signal, nodeA))
}

// interpreter is a process that executes each line of its input.
type interpreter struct {
	t       *testing.T
	command *exec.Cmd
	input   io.Writer
	output  *bufio.Reader
	prompt  string
}

// startInterpreter waits for the first prompt.
func (f fixture) startInterpreter(prompt, name string, arguments ...string) *interpreter {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), 3*pairtest.WaitTimeout)
	i := &interpreter{t: f.t, command: exec.CommandContext(ctx, name, arguments...), prompt: prompt}
	var err error
	i.input, err = i.command.StdinPipe()
	require.NoError(f.t, err)
	output, err := i.command.StdoutPipe()
	require.NoError(f.t, err)
	i.output, i.command.Stderr = bufio.NewReader(output), i.command.Stdout
	require.NoError(f.t, i.command.Start())
	f.t.Cleanup(func() { cancel(); i.kill() })
	i.readUntilPrompt()
	return i
}

func (i *interpreter) readUntilPrompt() (text string) {
	i.t.Helper()
	for !strings.HasSuffix(text, i.prompt) {
		character, err := i.output.ReadByte()
		require.NoError(i.t, err, "%s ended after printing %q", i.command.Path, text)
		text += string(character)
	}
	return text
}

func (i *interpreter) execute(line string) string {
	i.t.Helper()
	_, err := fmt.Fprintln(i.input, line)
	require.NoError(i.t, err)
	return i.readUntilPrompt()
}

func (i *interpreter) kill() { _, _ = i.command.Process.Kill(), i.command.Wait() }

// startLibnbd runs libnbd's Python shell, whose handle h is connected to vm00. The library itself refuses no request.
func (f fixture) startLibnbd(node block.NodeID) *interpreter {
	return f.startInterpreter(">>> ", "/usr/bin/python3", "-u", "-i", "-c", fmt.Sprintf(`
import nbd
def connect():
    handle = nbd.NBD()
    handle.set_strict_mode(0)
    handle.connect_uri(%q)
    return handle
h = connect()`, f.formatURI(node, "vm00")))
}

// startNBDVM runs a QEMU without a guest. Its monitor's command qemu-io uses the disk's connection.
func (f fixture) startNBDVM(exportName string) *interpreter {
	return f.startInterpreter("(qemu) ", "qemu-system-x86_64", append(f.listNBDVMArguments(exportName), "-monitor", "stdio")...)
}

func (f fixture) listNBDVMArguments(exportName string) []string {
	return []string{"-S", "-m", "32M", "-nodefaults", "-display", "none", "-drive", "if=virtio,id=disk,format=raw,file=" + f.formatURI(nodeA, exportName)}
}

func (f fixture) listVhostVMArguments(socket string) []string {
	return []string{
		"-S", "-m", "32M", "-nodefaults", "-display", "none", "-machine", "memory-backend=memory", "-object", "memory-backend-memfd,id=memory,size=32M,share=on",
		"-chardev", "socket,id=disk,path=" + socket, "-device", "vhost-user-blk-pci,chardev=disk",
	}
}

// requireVMFailsToStart requires that QEMU exits with an error that contains message.
func (f fixture) requireVMFailsToStart(arguments []string, message string) {
	f.t.Helper()
	output, err := f.tryTool("qemu-system-x86_64", arguments...)
	require.EqualError(f.t, err, "exit status 1", output)
	require.Contains(f.t, output, message)
}

// patternScript fills the guest's first block with each character that SendLine sends.
const patternScript = `
	while echo ready; read character; do
		head -c 4096 /dev/zero | tr '\0' $character >/tmp/block
		dd if=/tmp/block of=/dev/vda bs=4k oflag=direct conv=fsync status=none
	done`

// startLinux boots a guest with patternScript.
func (f fixture) startLinux(socket string) *qemuvm.VM {
	vm := qemuvm.Start(f.t, qemuvm.Options{Socket: socket, Script: patternScript})
	vm.WaitForLine("ready")
	return vm
}

func (f fixture) requireGuestWrites(vm *qemuvm.VM, character rune) {
	f.t.Helper()
	vm.SendLine(string(character))
	vm.WaitForLine("ready")
	f.requirePattern(nodeA, int(character))
}
