package main

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"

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

// runWithAudit gives audit records to a command that changes something without a node's daemon.
// They go to standard error and to the journal.
func runWithAudit(cmd *cobra.Command, method string, arguments []string, run func() error, attributes ...any) error {
	logger := slog.New(logging.NewHandler(teeWriter{cmd.ErrOrStderr(), journalWriter{}}, logging.Text, logging.LevelAudit))
	finish := rpc.BeginAudit(cmd.Context(), logger.With(attributes...).With("uid", os.Getuid(), "pid", os.Getpid()), method, replaceNil(arguments))
	err := run()
	finish(err)
	return err
}

// addAudit is runWithAudit for a command on a node's files.
func addAudit(method string, run func(*cobra.Command, localNode, []string) error) func(*cobra.Command, localNode, []string) error {
	return func(cmd *cobra.Command, node localNode, arguments []string) error {
		if isRemote(cmd) {
			return errNeedsHost
		}
		return runWithAudit(cmd, method, arguments, func() error { return run(cmd, node, arguments) }, "pair", node.config.Pair, "node", node.config.Node)
	}
}

// addAuditToGroup is runWithAudit for each command below group, except those in exemptNames. The method is the command's path.
func addAuditToGroup(group *cobra.Command, exemptNames ...string) {
	for _, command := range group.Commands() {
		if run := command.RunE; command.HasSubCommands() {
			addAuditToGroup(command)
		} else if !slices.Contains(exemptNames, command.Name()) {
			command.RunE = func(cmd *cobra.Command, arguments []string) error {
				method := strings.Join(strings.Fields(cmd.CommandPath())[1:], "-")
				return runWithAudit(cmd, method, arguments, func() error { return run(cmd, arguments) })
			}
		}
	}
}
