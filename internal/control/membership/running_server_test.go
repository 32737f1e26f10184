package membership

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

func (n *testNode) joinProblems() string { return strings.Join(n.ListProblems(n.f.now), "\n") }

func TestIncompatiblePeerIsTheFirstProblemAndPreventsPromotion(t *testing.T) {
	f := newFormat1Fixture(t, true)
	f.run(time.Second, f.b)
	require.Contains(t, f.b.joinProblems(), "promote --force")

	f.b.SetIncompatiblePeer("it has version 1")
	require.Equal(t, "it has version 1, and do not promote this node", f.b.ListProblems(f.now)[0])
	require.NotContains(t, f.b.joinProblems(), "promote --force")
	require.NotEmpty(t, f.b.describeRunningServer(f.now))

	f.b.SetIncompatiblePeer("")
	require.Empty(t, f.b.describeRunningServer(f.now))
}

func TestStatusAtTheWitnessShowsAPeerThatServesWithoutALease(t *testing.T) {
	f := newFormat1Fixture(t, true)
	f.witness.ServingReports[block.NodeA] = 1
	f.run(time.Second, f.b)
	since := f.now
	require.Empty(t, f.b.describeRunningServer(since), "the status may be the last one of a dead node")
	require.Greater(t, f.b.GetReportDeadline(), since+ReportInterval)

	f.run(ReportInterval, f.b)
	f.witness.ServingReports[block.NodeA]++
	f.run(2*time.Second, f.b)
	require.Equal(t, "node a serves and reports to the witness", f.b.describeRunningServer(since))
	require.Contains(t, f.b.ListProblems(f.now)[0], "do not promote")
	require.NotContains(t, f.b.joinProblems(), "promote --force")

	since = f.now
	f.run(reportTimeout, f.b)
	require.Empty(t, f.b.describeRunningServer(since))
	require.Contains(t, f.b.joinProblems(), "promote --force")
}

func TestRejectedHelloShowsAPeerThatServes(t *testing.T) {
	f := newFormat1Fixture(t, true)
	since := f.now
	f.run(time.Second, f.b)
	f.b.ReportServingPeer(f.now)
	require.Equal(t, "node a says that it serves", f.b.describeRunningServer(since))
	require.Empty(t, f.b.describeRunningServer(f.now))
}
