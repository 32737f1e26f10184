package demo

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"twindisk/internal/base/block"
	"twindisk/internal/tools/guest"
)

const (
	indentation = "      "
	warmup      = time.Second
	// touchedSize bounds the distinct bytes that one load writes to each copy.
	touchedSize = "256MiB"
)

// measuredTime matches the start of a progress line after the warm-up, such as "  3/ 60 s".
var measuredTime = regexp.MustCompile(`^ *(\d+)/ *\d+ s`)

// runGuests runs the profile peak against node a, and prints its progress. A failed request or a wrong read is an error.
// It calls event after the warm-up, and ends the load when event returns, so that a slow machine cannot separate the two.
func (d *demo) runGuests(ctx context.Context, event func(context.Context) error, extraArguments ...string) (result guest.Result, err error) {
	group, ctx := errgroup.WithContext(ctx)
	maxDuration := d.Duration + 3*waitTimeout
	command := exec.CommandContext(ctx, d.Executable, append([]string{
		"guest", "--json", "--profile=peak", "--touched", touchedSize, "--node-dir", d.configs[block.NodeA].RunDirectory,
		"--volumes", strconv.Itoa(volumeCount), "--rate", strconv.Itoa(d.WriteRate), "--warmup", warmup.String(), "--duration", maxDuration.String(),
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
	startEvent := sync.OnceFunc(func() {
		group.Go(func() error {
			if err := event(ctx); err != nil {
				return err
			}
			_ = command.Process.Signal(syscall.SIGUSR1) // Wait reports guests that have already failed.
			return nil
		})
	})
	group.Go(func() error {
		for lines := bufio.NewScanner(progress); lines.Scan(); {
			d.printLine("%s", measuredTime.ReplaceAllString(lines.Text(), "running $1 s"))
			if measuredTime.MatchString(lines.Text()) {
				startEvent()
			}
		}
		if err := errors.Join(command.Wait(), json.Unmarshal(output.Bytes(), &result)); err != nil {
			return fmt.Errorf("the guests failed with problems %q: %w", result.Problems, err)
		}
		return nil
	})
	err = group.Wait()
	return result, err
}
