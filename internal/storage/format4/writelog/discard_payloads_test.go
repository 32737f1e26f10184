package writelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
)

func TestDiscardOfPayloadsIsDurable(t *testing.T) {
	f := newJoinedFixture(t)
	f.requirePayloads(f.fillWithPayloads()...)
	f.run(func(t *task.Task) {
		require.NoError(f.t, f.group.DiscardPayloads(t, testVolumeID))
		require.Zero(f.t, f.group.CountPayloads(t))
	})
	f.requirePayloads()
}
