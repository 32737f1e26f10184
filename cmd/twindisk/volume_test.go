package main

import (
	"bytes"
	"context"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
	"twindisk/test/support/rpctest"
)

func TestCancellationAfterReplyDoesNotFailVolumeCommand(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	path := startFakeNode(t, &rpctest.Service{Status: admin.Status{Volumes: []admin.Volume{newVolume("vm", 4096)}}})
	var output bytes.Buffer
	root := newRootCommand()
	root.SetOut(&output)
	root.SetErr(&output)
	root.AddCommand(bindLocalNode(&cobra.Command{Use: "print"}, func(cmd *cobra.Command, node localNode, _ []string) error {
		cancel()
		return printVolume(cmd, node, "vm")
	}))
	require.Zero(t, executeCommand(ctx, root, []string{"print", "--config", path}), "%s", &output)
	require.Contains(t, output.String(), "Volume vm is ready")
}
