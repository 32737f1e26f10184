// Command twindisk runs and operates a two-node replicated block device.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"syscall"

	"github.com/spf13/cobra"
)

// The exit codes other than 0.
const (
	// exitFinding: the command ran, and found a divergence or an unhealthy pair.
	exitFinding = 1
	exitError   = 2
)

// exitCodeError ends the program with that code and no message.
type exitCodeError int

func (e exitCodeError) Error() string { return "exit code " + strconv.Itoa(int(e)) }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	os.Exit(executeCommand(ctx, newRootCommand()))
}

// executeCommand returns the exit code.
func executeCommand(ctx context.Context, root *cobra.Command) int {
	err := root.ExecuteContext(ctx)
	if code, isCode := errors.AsType[exitCodeError](err); isCode {
		return int(code)
	} else if err != nil {
		fmt.Fprintln(root.ErrOrStderr(), "twindisk:", err)
		return exitError
	}
	return 0
}
