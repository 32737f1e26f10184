package hooks

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSuspensionIsRepeatedUntilQuorumReturns(t *testing.T) {
	f := newFixture(t, `echo $TWINDISK_EVENT >>log; [ $(wc -l <log) = 1 ] || `+waitForRelease)
	f.config.OnQuorum = f.config.OnPromote
	f.SetQuorum(false)
	f.wait.Wait()
	require.Eventually(t, func() bool {
		f.SetQuorum(false)
		return strings.Count(f.readFile("log"), suspendEvent) == 2
	}, 20*time.Second, 10*time.Millisecond)
	require.True(t, f.AreGuestsSuspended(), "held requests must not expire during a repeated run")
	f.SetQuorum(true)
	f.release()
	f.wait.Wait()
	f.SetQuorum(true)
	f.wait.Wait()
	require.Equal(t, "suspend\nsuspend\nresume\n", f.readFile("log"))
	require.False(t, f.AreGuestsSuspended())
}
