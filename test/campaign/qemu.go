package campaign

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"regexp"
	"strings"

	"twindisk/internal/serve/vmstate"
)

const (
	promptText       = "(qemu) "
	readSuccessText  = "read 4096/4096"
	writeSuccessText = "wrote 4096/4096"
)

// echoPattern matches the monitor's echo of its input.
var echoPattern = regexp.MustCompile(`.*\x1b\[K`)

// qemu is a VM without a guest. Its human monitor submits the requests, and prints QEMU's errors too.
type qemu struct {
	command    *exec.Cmd
	startErr   error
	input      io.Writer
	output     *bufio.Reader
	transcript []byte
}

// startQEMU returns a paused VM with volume of server as its disk. It must be stopped, even if it has not started.
func startQEMU(ctx context.Context, server *node, volume string, arguments ...string) *qemu {
	disk := "if=virtio,id=disk,format=raw,file.driver=nbd,file.reconnect-delay=2,file.server.type=unix"
	command := exec.CommandContext(ctx, "qemu-system-x86_64", append(arguments,
		"-S", "-m", "8M", "-nodefaults", "-display", "none", "-monitor", "stdio",
		"-object", vmstate.FormatObject(server.config.VMStateSocketPath()),
		"-drive", fmt.Sprintf("%s,file.server.path=%s,file.export=%s", disk, server.config.NBDSocketPath(), volume),
	)...)
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	command.Stderr = command.Stdout
	vm := &qemu{
		command: command, startErr: errors.Join(inputErr, outputErr, command.Start()),
		input: input, output: bufio.NewReader(output),
	}
	vm.readUntilPrompt()
	return vm
}

// readUntilPrompt also returns when QEMU has exited.
func (q *qemu) readUntilPrompt() string {
	start := len(q.transcript)
	for q.startErr == nil && !bytes.HasSuffix(q.transcript[start:], []byte(promptText)) {
		character, err := q.output.ReadByte()
		if err != nil {
			break
		}
		q.transcript = append(q.transcript, character)
	}
	return string(q.transcript[start:])
}

func (q *qemu) execute(command string) string {
	if q.startErr == nil {
		fmt.Fprintln(q.input, command) // The output shows that QEMU has exited.
	}
	return q.readUntilPrompt()
}

func (q *qemu) requireOutput(command, expected string) error {
	if !strings.Contains(q.execute(command), expected) {
		return fmt.Errorf("the output of %q lacks %q", command, expected)
	}
	return nil
}

func (q *qemu) isLoading() bool { return strings.Contains(q.execute("info status"), "inmigrate") }

func (q *qemu) formatOutput() string { return string(echoPattern.ReplaceAll(q.transcript, nil)) }

// stop ends QEMU, and returns err with any error of the process and its output.
func (q *qemu) stop(err error) error {
	q.execute("quit") // The cat of a save holds the output open until it has written the whole file.
	if err = errors.Join(err, q.startErr, q.command.Wait()); err != nil {
		return fmt.Errorf("%w; QEMU has printed %q", err, q.formatOutput())
	}
	return nil
}
