package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/recovery"
	"twindisk/internal/writelog"
)

func TestFlushAfterEachWriteFindsItsRecordCommitted(t *testing.T) {
	forEachSeed(t, func(f *fixture) {
		f.create()
		for index := range int64(minSingleWriteCount) {
			f.writeDurably(index)
		}
		sum, log := f.write(0, 9), f.replica.log
		recordEnd := f.replica.syncer.early.recordEnd
		f.waitUntil(func() bool { return log.GetCommitted() >= recordEnd })
		committed := log.GetCommitted()
		f.requireSuccess(f.applyFlush)
		require.Equal(f.t, committed, log.GetCommitted(), "the flush has committed the log again")
		f.reboot()
		require.Equal(f.t, recovery.Uncertain, f.listOutcomes(9)[sum])
		require.Equal(f.t, sum, f.examine(9).Actual)
	})
}

func TestFlushCommitsWritesThatFollowAnEarlyCommit(t *testing.T) {
	forEachSeed(t, func(f *fixture) {
		f.create()
		for index := range int64(minSingleWriteCount) {
			f.writeDurably(index)
		}
		f.write(0, 8, 9)
		end := f.replica.log.GetEnd()
		f.requireSuccess(f.applyFlush)
		require.True(f.t, f.replica.log.IsCommitted(end, writelog.FirstFile))
	})
}
