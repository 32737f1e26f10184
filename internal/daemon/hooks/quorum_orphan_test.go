package hooks

import (
	"log/slog"
	"testing"
)

func TestResumptionIsRepeatedAfterTheSuspensionOfAnEarlierDaemon(t *testing.T) {
	earlier := newFixture(t, `[ $TWINDISK_EVENT = resume ] || { echo started >>log; `+waitForRelease+`; }; echo $TWINDISK_EVENT >>log`)
	earlier.config.OnQuorum = earlier.config.OnPromote
	earlier.SetQuorum(false)
	earlier.waitForLog("started\n")

	next := NewRunner(earlier.config, slog.New(slog.DiscardHandler))
	t.Cleanup(next.Close)
	next.SetQuorum(true)
	earlier.waitForLog("started\nresume\n")
	earlier.release()
	earlier.waitForLog("started\nresume\nsuspend\nresume\n")
}
