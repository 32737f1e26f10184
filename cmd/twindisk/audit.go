package main

import (
	"errors"
	"io"
	"log/slog"
	"os"

	"github.com/coreos/go-systemd/v22/journal"
	"github.com/spf13/cobra"

	"twindisk/internal/base/logging"
	"twindisk/internal/daemon/rpc"
)

// journalWriter sends each write to systemd's journal, as one record with the daemon's identifier.
type journalWriter struct{}

func (journalWriter) Write(record []byte) (int, error) {
	return len(record), journal.Send(string(record), journal.PriNotice, map[string]string{"SYSLOG_IDENTIFIER": "twindisk"})
}

// teeWriter writes to both of its writers even if the first one fails, unlike io.MultiWriter.
type teeWriter [2]io.Writer

func (w teeWriter) Write(record []byte) (int, error) {
	_, firstErr := w[0].Write(record)
	_, secondErr := w[1].Write(record)
	return len(record), errors.Join(firstErr, secondErr)
}

// addAudit gives audit records to a command that changes something without the daemon, which may be down.
// They go to standard error and to the journal.
func addAudit(method string, run func(*cobra.Command, localNode, []string) error) func(*cobra.Command, localNode, []string) error {
	return func(cmd *cobra.Command, node localNode, arguments []string) error {
		if isRemote(cmd) {
			return errNeedsHost
		}
		logger := slog.New(logging.NewHandler(teeWriter{cmd.ErrOrStderr(), journalWriter{}}, logging.Text, logging.LevelAudit))
		logger = logger.With("pair", node.config.Pair, "node", node.config.Node, "uid", os.Getuid(), "pid", os.Getpid())
		finish := rpc.BeginAudit(cmd.Context(), logger, method, replaceNil(arguments))
		err := run(cmd, node, arguments)
		finish(err)
		return err
	}
}
