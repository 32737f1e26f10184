// Package logtest lets tests read what a component has logged.
package logtest

import (
	"log/slog"
	"strings"
	"sync"
)

// Recorder collects log records as text. Any goroutine may use it. The zero value is empty.
type Recorder struct {
	mutex sync.Mutex
	text  strings.Builder
}

// NewLogger returns a logger whose records of all levels go to r.
func (r *Recorder) NewLogger() *slog.Logger {
	return slog.New(slog.NewTextHandler(r, &slog.HandlerOptions{Level: slog.LevelDebug}))
}

// Write implements io.Writer.
func (r *Recorder) Write(record []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.text.Write(record)
}

// String returns the records so far.
func (r *Recorder) String() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.text.String()
}
