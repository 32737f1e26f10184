package node

import (
	"flag"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var worldStopCount = flag.Int("world-stops", 0, "number of stops of the world beside blocking system calls")

// TestStopOfTheWorldEndsBesideBlockingSystemCalls provokes a race that takes about 100,000 stops on busy CPUs.
func TestStopOfTheWorldEndsBesideBlockingSystemCalls(t *testing.T) {
	if *worldStopCount == 0 {
		t.Skip("the race takes a minute: run `go test ./internal/daemon/node -run StopOfTheWorld -world-stops 400000`")
	}
	tuneRuntime()
	var echoes sync.WaitGroup
	t.Cleanup(echoes.Wait)
	for range 3 {
		var pipes [2][2]int
		for index := range pipes {
			require.NoError(t, unix.Pipe2(pipes[index][:], unix.O_CLOEXEC))
		}
		for index := range pipes {
			echoes.Go(func() {
				input, output := pipes[index][0], pipes[1-index][1]
				defer func() { _, _ = unix.Close(input), unix.Close(output) }()
				for buffer := []byte{0}; t.Context().Err() == nil; {
					_, _ = unix.Write(output, buffer)
					_, _ = unix.Read(input, buffer)
				}
			})
		}
	}
	var statistics runtime.MemStats
	for range *worldStopCount {
		stopTime := time.Now()
		runtime.ReadMemStats(&statistics)
		if duration := time.Since(stopTime); duration > 30*time.Second {
			require.Fail(t, "a stop of the world has stalled", "duration %v", duration)
		}
		// A sleep would start a timer, so this loop spins while the other goroutines resume.
		for resumeTime := time.Now(); time.Since(resumeTime) < 30*time.Microsecond; {
			continue
		}
	}
}
