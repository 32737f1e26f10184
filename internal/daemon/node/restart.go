package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"
	"time"

	"twindisk/internal/base/cpu"
)

// ErrRestart is the result of a Run that has stopped cleanly because of admin.Service.Restart, or to try its disk again.
// StartAgain must follow.
var ErrRestart = errors.New("the node must restart")

// restart stops the node only if the installed program accepts this process's configuration.
func (s *service) restart(ctx context.Context, startedAt time.Time) error {
	if !startedAt.Equal(s.startedAt) {
		return nil
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	var output bytes.Buffer
	check := exec.CommandContext(ctx, executable, slices.Concat(os.Args[1:], []string{"--check"})...)
	check.Stdout, check.Stderr = &output, &output
	if err = cpu.RunUnrestricted(check.Start); err == nil {
		err = check.Wait()
	}
	if err != nil {
		return fmt.Errorf("the node keeps running, because `twindisk node --check` has failed (%w): %s", err, bytes.TrimSpace(output.Bytes()))
	}
	s.stop(ErrRestart)
	return nil
}

// StartAgain replaces this process by the installed program. Under systemd it returns nil instead, and the process
// must exit, so that the new one also gets the unit's new settings.
func StartAgain() error {
	if os.Getenv("SYSTEMD_EXEC_PID") == strconv.Itoa(os.Getpid()) {
		return nil
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return cpu.RunUnrestricted(func() error { return syscall.Exec(executable, os.Args, os.Environ()) })
}
