package transport

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// testSentinelHolder starts before any test has opened a socket.
var testSentinelHolder, errTestSentinelHolder = StartSentinelHolder()

// countThreadReferences returns the number of entries for target in the descriptor tables of all threads.
func countThreadReferences(target string) (count int) {
	paths, _ := filepath.Glob("/proc/self/task/*/fd/*")
	for _, path := range paths {
		if found, _ := os.Readlink(path); found == target {
			count++
		}
	}
	return count
}

func hasEnded(connection Connection) bool {
	count, _ := unix.Poll([]unix.PollFd{{Fd: int32(connection.(*tcpConnection).fd), Events: unix.POLLRDHUP}}, 0)
	return count > 0
}

func TestSentinelBelongsToOneThreadUntilItIsReplaced(t *testing.T) {
	require.NoError(t, errTestSentinelHolder)
	for index := range SentinelCount {
		dialed, accepted := connectPair(t, false)
		target, err := os.Readlink(fmt.Sprint("/proc/self/fd/", accepted.(*tcpConnection).fd))
		require.NoError(t, err)
		testSentinelHolder.Hold(index, accepted)
		require.Eventually(t, func() bool { return countThreadReferences(target) == 1 }, eventTimeout, time.Millisecond)
		require.False(t, hasEnded(dialed))

		nextDialed, nextAccepted := connectPair(t, false)
		testSentinelHolder.Hold(index, nextAccepted)
		require.Eventually(t, func() bool { return hasEnded(dialed) }, eventTimeout, time.Millisecond)
		dialed.Close()
		nextDialed.Close()
	}
}
