package forwarding_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/tools/guest/client"
	"twindisk/test/campaign/powerloss"
)

// The log keeps working. The guests write to holes of sparse volumes, and check what they read.
func TestGuestsOutlastAFaultOfThePrimarysImages(t *testing.T) {
	for kind, problem := range map[powerloss.FaultKind]string{
		powerloss.FailingWrites: "has failed a write (", powerloss.FullDisk: "has failed a write (", powerloss.HungDisk: "has made no progress",
	} {
		t.Run(string(kind), func(t *testing.T) {
			f := startFixture(t, 4, returnRoleSoon)
			load := f.startGuests(4, client.VhostUser)
			require.NoError(t, powerloss.SetFault(f.LoadConfig(nodeA), powerloss.Fault{Kind: kind, ImagesOnly: true}))
			f.AwaitDegraded(nodeB)
			f.WaitUntil("node a names the cause", func() bool { return strings.Contains(strings.Join(f.GetStatus(nodeA).Problems, "\n"), problem) })
			f.waitForGuestWrites(nodeA)
			f.setDiskFault(nodeA, "")
			f.awaitPrimary(nodeA)
			require.Zero(t, f.finishGuests(load).Reconnects)
			f.StopInSync()
			f.RequireIdentical("vm00", "vm01", "vm02", "vm03")
		})
	}
}
