package metadata

import (
	"errors"
	"fmt"
	"io/fs"
)

const readAttemptCount = 8

// ReadErrors is the rule that an I/O error is no proof of loss. Every read of metadata at start-up goes through Retry,
// and a caller that finds its metadata stale or incomplete asks CheckLoss before it acts on that. The zero value is ready.
type ReadErrors struct{ latest error }

// Retry repeats read while it fails, because the other copy may be older. It remembers an error that lasts. A missing file is an answer, and no failure.
func (e *ReadErrors) Retry(read func() error) error {
	for attempt := 1; ; attempt++ {
		err := read()
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if attempt == readAttemptCount {
			e.latest = err
			return err
		}
	}
}

// CheckLoss returns nil if every read has been answered, so that what is described by loss is final.
// Otherwise it returns the I/O error: the caller must change nothing, and a later attempt may succeed.
func (e *ReadErrors) CheckLoss(loss string) error {
	if e.latest == nil {
		return nil
	}
	return fmt.Errorf("%s, but an unreadable copy may be intact: %w", loss, e.latest)
}
