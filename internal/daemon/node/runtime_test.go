package node

import (
	"bytes"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var garbage []byte

func TestBallastTakesNoMemoryAfterACollection(t *testing.T) {
	garbage = make([]byte, 2*ballastBytes)
	garbage = nil
	runtime.GC()
	tuneRuntime()
	isResident := make([]byte, len(ballast)/unix.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&ballast[0])), uintptr(len(ballast)), uintptr(unsafe.Pointer(&isResident[0])))
	require.Zero(t, errno)
	require.Zero(t, bytes.Count(isResident, []byte{1}))
}
