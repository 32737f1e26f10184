// Command twindisk runs and operates a two-node replicated block device.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strconv"
	"strings"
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
	os.Exit(executeCommand(ctx, newRootCommand(), os.Args[1:]))
}

// executeCommand returns the exit code.
func executeCommand(ctx context.Context, root *cobra.Command, arguments []string) int {
	root.SetArgs(arguments)
	output, needsJSON := &trackedWriter{Writer: root.OutOrStdout()}, hasJSONFlag(arguments)
	if needsJSON {
		root.SetOut(output)
	}
	err := root.ExecuteContext(ctx)
	code, isCode := errors.AsType[exitCodeError](err)
	switch {
	case err == nil || isCode:
		return int(code)
	case !needsJSON:
		fmt.Fprintln(root.ErrOrStderr(), "twindisk:", err)
	case output.hasOutput: // Standard output holds one object.
		_ = printJSONError(root.ErrOrStderr(), err)
	default:
		_ = printJSONError(output, err)
	}
	return exitError
}

// hasJSONFlag finds --json also in a command line that cobra rejects before it reaches that flag.
func hasJSONFlag(arguments []string) (isSet bool) {
	for _, argument := range arguments {
		if argument == "--" {
			break
		}
		if name, value, hasValue := strings.Cut(argument, "="); name == "--json" {
			isTrue, _ := strconv.ParseBool(value) // cobra reports an invalid value.
			isSet = isTrue || !hasValue
		}
	}
	return isSet
}

type trackedWriter struct {
	io.Writer
	hasOutput bool
}

func (w *trackedWriter) Write(data []byte) (int, error) {
	w.hasOutput = true
	return w.Writer.Write(data)
}
