package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
)

// rebootWithBlankImage replaces the image by a blank one, which the catalog recognizes as another file.
func (f *fixture) rebootWithBlankImage() {
	f.host.PowerOff()
	f.disk.ZeroFile(testPaths.Image)
	f.load(0)
	f.requireSuccess(func(t *task.Task) error { return f.replica.Recover(t, true) })
}

func TestRollbackThatPeerExposesLeavesLaterWriteInImage(t *testing.T) {
	runWithRestoredLog(t, func(f *fixture, oldStamp, laterStamp uint64) {
		f.connectTo(Summary{PeerSync: f.replica.GetPosition() + 1}, &rangeset.Set{})
		f.confirmLog()
		f.requireInImage(2, laterStamp)
		require.Equal(f.t, []divergence.Content{{Offset: 2 * block.Size, Data: makeContent(oldStamp, 1)}}, f.kept)
	})
}

func TestPayloadReachesImageThatReturnsAfterSubstitute(t *testing.T) {
	f := newSoleFixture(t)
	original := f.disk.TakeSnapshot()
	stamp := f.writeAlone(getBlock(1))
	f.rebootWithBlankImage()
	f.RunFor(time.Second)
	f.host.PowerOff()
	f.disk.RestoreFile(original, testPaths.Image)
	f.restart()
	f.requireInImage(1, stamp)
}

func TestAcceptedSubstituteGetsPayloadsAndReleasesThem(t *testing.T) {
	f := newSoleFixture(t)
	f.writeAlone(getBlock(1))
	f.requireSuccess(f.replica.CompleteImage)
	stamp := f.writeAlone(getBlock(1))
	f.rebootWithBlankImage()
	f.requireInImage(1, 0) // The zeros are not the version before the payload, so they are a conflict.
	f.requireSuccess(func(t *task.Task) error { return f.replica.AcceptContent(t, false) })
	f.RunFor(time.Second)
	f.requireInImage(1, stamp)
	require.Empty(t, f.replica.image.ListPayloads())
}
