package divergence

import (
	"path/filepath"
	"time"
)

const acknowledgementMagic, acknowledgementName = "TWDKACKN", "acknowledged"

// ReadAcknowledgement returns the time up to which an operator has seen the settled reports. It blocks.
// A missing or damaged file gives the zero time, so the reports need attention again.
func (l *Log) ReadAcknowledgement() (until time.Time) {
	_ = readRecord(l.files, filepath.Join(l.directory, acknowledgementName), acknowledgementMagic, &until)
	return until
}

// WriteAcknowledgement durably sets the result of ReadAcknowledgement. It blocks.
func (l *Log) WriteAcknowledgement(until time.Time) error {
	return writeRecord(l.files, filepath.Join(l.directory, acknowledgementName), acknowledgementMagic, until)
}
