package server

import (
	"testing"
	"time"
)

// ReadPath is where a member reports the ID that it holds.
const ReadPath = readPath

// SetInheritanceTimeout applies until the end of t, which must not be a parallel test.
func SetInheritanceTimeout(t *testing.T, timeout time.Duration) {
	original := inheritanceTimeout
	inheritanceTimeout = timeout
	t.Cleanup(func() { inheritanceTimeout = original })
}
