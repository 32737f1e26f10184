package replica

import (
	"errors"
	"time"
)

// ImageError is a failed write or sync of an image. Unlike a failure of the log, it concerns only that volume.
type ImageError struct {
	Cause error
	// Time is that of the replica's scheduler.
	Time time.Duration
}

func (e *ImageError) Error() string { return e.Cause.Error() }
func (e *ImageError) Unwrap() error { return e.Cause }

// IsImageError reports that err has an ImageError.
func IsImageError(err error) bool {
	_, isFound := errors.AsType[*ImageError](err)
	return isFound
}

// GetLatestError returns nil unless a write or a sync has failed. Any goroutine may call it.
func (i *Image) GetLatestError() *ImageError { return i.latestError.Load() }
