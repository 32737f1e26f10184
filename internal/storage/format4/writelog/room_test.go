package writelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
)

func TestWriteReservesRoomForItsEnd(t *testing.T) {
	f := newJoinedFixture(t)
	writeCount := 0
	for hasRoom := true; hasRoom; hasRoom = f.log.HasRoom() {
		f.run(func(*task.Task) {
			for ; f.log.HasRoom(); writeCount++ {
				f.log.Append(&Entry{Kind: Write})
			}
		})
		require.NoError(t, f.commit(BothFiles))
	}
	f.run(func(*task.Task) {
		for range writeCount {
			f.log.Append(&Entry{Kind: Done})
		}
	})
	require.NoError(t, f.commit(BothFiles))
}

func TestOverflowFailsCommitsAndCountsAsLostTail(t *testing.T) {
	f := newJoinedFixture(t)
	f.run(func(*task.Task) {
		for range 2 * tailPageCount * marksPerPage {
			entry := Entry{Kind: Synced}
			f.log.Append(&entry)
			f.appended = append(f.appended, appendedEntry{entry.AppendTo(nil), f.log.GetEnd()})
		}
		f.log.MarkTailComplete()
	})
	require.False(t, f.log.HasRoom())
	require.ErrorIs(t, f.commit(FirstFile), ErrOverflow)
	f.host.Process().Crash()
	require.False(t, f.requireRecovery(1).HasTail)
	f.appendWrites(1)
	require.NoError(t, f.commit(BothFiles))
}
