// Package logging gives a daemon a logger that never waits for the log's reader, and that merges repeated warnings and errors.
package logging

import (
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// LevelAudit marks an operator's command. Such a record passes every log_level, and is never merged.
const LevelAudit = slog.LevelError + 4

// flushTimeout bounds how long a blocked reader delays the exit.
const flushTimeout = time.Second

// Format selects the encoding of records.
type Format uint8

// The values of Format.
const (
	Text Format = iota
	JSON
)

// New returns a logger that writes to output from a goroutine of its own. Flush must precede the process's exit.
func New(output io.Writer, format Format, level slog.Level) *slog.Logger {
	// Otherwise a write to a standard error without a reader ends the process. Unlike an ignored signal, a handled one is not inherited by hooks.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	queue := &writeQueue{output: output, onDropped: func(recordCount int) {
		slog.New(NewHandler(output, format, level)).Error("log records were dropped, because the log's reader was blocked", "count", recordCount)
	}}
	return slog.New(&mergingHandler{Handler: NewHandler(queue, format, level), merger: &merger{messages: map[string]*messageState{}}, queue: queue})
}

// NewHandler returns a handler that writes each record to output at once, and merges none.
func NewHandler(output io.Writer, format Format, level slog.Level) slog.Handler {
	options := &slog.HandlerOptions{Level: level, ReplaceAttr: nameAuditLevel}
	if format == JSON {
		return slog.NewJSONHandler(output, options)
	}
	return slog.NewTextHandler(output, options)
}

// Flush writes the merged and the queued records of a logger that derives from New, and does nothing for any other.
func Flush(logger *slog.Logger) {
	if handler, isOwn := logger.Handler().(*mergingHandler); isOwn {
		handler.merger.writeSummaries()
		handler.queue.waitUntilEmpty(flushTimeout)
	}
}

func nameAuditLevel(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.LevelKey && attribute.Value.Any() == LevelAudit {
		attribute.Value = slog.StringValue("AUDIT")
	}
	return attribute
}
