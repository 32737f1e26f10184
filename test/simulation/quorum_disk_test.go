package simulation

import (
	"testing"
	"time"
)

func TestPrimaryWithFailedDiskSuspendsGuestsAtOnce(t *testing.T) {
	runWithHosts(t, func(c *scenario, primaryHost *suspendingHost) {
		c.breakDisk(c.primary, "write-errors")
		c.waitUntil(300*time.Millisecond, "suspended", func() bool { return primaryHost.isSuspended })
	})
}
