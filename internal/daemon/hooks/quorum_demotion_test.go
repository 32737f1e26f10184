package hooks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQuorumFailureEndsWithSuccessfulDemotion(t *testing.T) {
	for event, hasQuorum := range map[string]bool{suspendEvent: false, resumeEvent: true} {
		t.Run(event, func(t *testing.T) {
			f := newFixture(t, `echo $TWINDISK_EVENT >>log; [ $TWINDISK_EVENT = demote ] && [ -e release ]`)
			f.config.OnQuorum, f.config.HookRetries = f.config.OnPromote, 0
			requireFailures := func(count int) {
				t.Helper()
				f.wait.Wait()
				require.Len(t, f.ListFailures(), count)
				require.Len(t, f.DescribeHost().HookFailures, count)
			}
			f.SetQuorum(hasQuorum)
			requireFailures(1)
			f.NotifyDemoted(2)
			requireFailures(2)
			f.release()
			require.NoError(t, f.StopGuests(2))
			requireFailures(1) // The node is still the primary.
			f.NotifyDemoted(2)
			requireFailures(0)
			f.SetQuorum(true)
			requireFailures(1)
			require.Equal(t, event+"\ndemote\ndemote\ndemote\nresume\n", f.readFile("log"))
		})
	}
}

func TestSuspensionThatFailsAfterDemotionIsNoFailure(t *testing.T) {
	f := newFixture(t, `[ $TWINDISK_EVENT = demote ] || { `+waitForRelease+`; false; }`)
	f.config.OnQuorum, f.config.HookRetries = f.config.OnPromote, 0
	f.SetQuorum(false)
	f.NotifyDemoted(2)
	require.Eventually(t, func() bool { return !f.IsRoleHookRunning() }, time.Minute, time.Millisecond)
	f.release()
	f.wait.Wait()
	require.Empty(t, f.ListFailures())
}
