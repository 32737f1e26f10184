package demo

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/tools/guest"
)

const (
	indentation = "      "
	warmup      = time.Second
	// touchedSize bounds the distinct bytes that one load writes to each copy.
	touchedSize = "256MiB"
)

// runGuests runs the profile peak against node a, and prints its progress. A failed request or a wrong read is an error.
func (d *demo) runGuests(ctx context.Context, duration time.Duration, extraArguments ...string) (result guest.Result, err error) {
	command := exec.CommandContext(ctx, d.Executable, append([]string{
		"guest", "--json", "--profile=peak", "--touched", touchedSize, "--node-dir", d.configs[block.NodeA].RunDirectory,
		"--volumes", strconv.Itoa(volumeCount), "--rate", strconv.Itoa(d.WriteRate), "--warmup", warmup.String(), "--duration", duration.String(),
	}, extraArguments...)...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	var output bytes.Buffer
	command.Stdout = &output
	progress, err := command.StderrPipe()
	if err != nil {
		return result, err
	}
	if err := command.Start(); err != nil {
		return result, err
	}
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		d.printLine("%s", lines.Text())
	}
	if err := errors.Join(command.Wait(), json.Unmarshal(output.Bytes(), &result)); err != nil {
		return result, fmt.Errorf("the guests failed with problems %q: %w", result.Problems, err)
	}
	return result, nil
}
