package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The interrupted write has reached the image, but not the table. A replay must not take its content for damage.
func TestWriteOverInterruptedOneLeavesNoConflict(t *testing.T) {
	f := newFixture(t)
	f.interruptWrite(0, 1)
	f.restart()
	f.requireSuccess(f.replica.Disconnect)
	stamp := f.writeAlone(getBlock(1))
	f.restart()
	f.requireSuccess(f.replica.CompleteImage)
	f.requireInImage(1, stamp)
	require.Empty(t, f.kept)
}
