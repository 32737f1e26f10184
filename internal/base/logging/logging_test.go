package logging

import (
	"io"
	"log/slog"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/test/support/logtest"
)

// TestMain starts the goroutine of os/signal, which must not belong to a synctest bubble.
func TestMain(m *testing.M) {
	New(io.Discard, Text, slog.LevelInfo)
	os.Exit(m.Run())
}

func sumMatches(t *testing.T, pattern, text string) (total int) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		count, err := strconv.Atoi(match[1])
		require.NoError(t, err)
		total += count
	}
	return total
}

func TestBlockedReaderDelaysNoRecordAndLearnsOfTheGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount = 10_000
		reader, writer := io.Pipe()
		logger, startedAt := New(writer, Text, slog.LevelInfo), time.Now()
		for index := range recordCount {
			logger.Info("event", "index", index, "padding", strings.Repeat("x", 1000))
		}
		require.Zero(t, time.Since(startedAt))
		Flush(logger)
		require.Equal(t, flushTimeout, time.Since(startedAt))

		var output logtest.Recorder
		go func() { _, _ = io.Copy(&output, reader) }()
		Flush(logger)
		logger.Info("later event")
		Flush(logger)
		require.NoError(t, writer.Close())
		synctest.Wait()
		text := output.String()
		require.Less(t, len(text), 2*maxQueuedBytes+1000)
		require.Equal(t, recordCount, strings.Count(text, "msg=event")+sumMatches(t, `were dropped.* count=(\d+)`, text))
		require.Contains(t, text, "index=0 ")
		require.True(t, strings.HasSuffix(text, "msg=\"later event\"\n"))
	})
}

func TestRepeatedErrorsAreMergedAndCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount, duration = 6000, time.Minute
		var output logtest.Recorder
		logger := New(&output, Text, slog.LevelInfo)
		for index := range recordCount {
			logger.With("volume", "vm00").Error("divergence", "index", index)
			time.Sleep(duration / recordCount)
		}
		logger.Error("another error")
		time.Sleep(2 * mergeInterval)
		text := output.String()
		lineCount := strings.Count(text, "msg=divergence")
		require.LessOrEqual(t, lineCount, burstCount+int(duration/mergeInterval)+1)
		require.Equal(t, recordCount, lineCount-strings.Count(text, "merged_records")+sumMatches(t, `merged_records=(\d+)`, text))
		require.Contains(t, text, "volume=vm00 index=5999 merged_records=")
		require.Contains(t, text, "another error")
	})
}

func TestFlushWritesPendingSummary(t *testing.T) {
	var output logtest.Recorder
	logger := New(&output, JSON, slog.LevelInfo).With("node", "a")
	for range burstCount + 3 {
		logger.Warn("repeated")
	}
	Flush(logger)
	require.Contains(t, output.String(), `"node":"a","merged_records":3}`)
}

func TestAuditRecordsAreNeitherFilteredNorMerged(t *testing.T) {
	var output logtest.Recorder
	logger := New(&output, Text, slog.LevelError)
	for range 2 * burstCount {
		logger.Log(t.Context(), LevelAudit, "command")
	}
	Flush(logger)
	require.Equal(t, 2*burstCount, strings.Count(output.String(), "level=AUDIT msg=command\n"))
}

func TestDistinctMessagesUseBoundedMemory(t *testing.T) {
	logger := New(io.Discard, Text, slog.LevelInfo)
	for index := range 3 * maxMessageCount {
		logger.Warn(strconv.Itoa(index))
	}
	require.LessOrEqual(t, len(logger.Handler().(*mergingHandler).merger.messages), maxMessageCount)
}
