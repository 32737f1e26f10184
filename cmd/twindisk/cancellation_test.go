package main

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
	"twindisk/test/support/rpctest"
)

func TestCommandThatIsPastCancellingSaysSoAndSucceeds(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	path := startFakeNode(t, &rpctest.Service{Intercept: func(callContext context.Context, _ string, _ func(admin.Progress)) error {
		cancel()
		<-callContext.Done()
		return nil
	}})
	var output bytes.Buffer
	root := newRootCommand()
	root.SetOut(&output)
	root.SetErr(&output)
	require.Zero(t, executeCommand(ctx, root, []string{"switchover", "--config", path}), "%s", &output)
	require.Regexp(t, `^Cancelling.*\n.*past cancelling, and has taken effect.\nNode a is`, output.String())
}
