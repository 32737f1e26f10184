package clienthistory

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// Simulated time stands still during file I/O, so a slow disk cannot use up the timeout.
func TestWaitUntilSharedWaitsForThePeerAndTheFile(t *testing.T) {
	for _, sendDuration := range []time.Duration{0, 500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			directory, start := t.TempDir(), time.Now()
			s := openStore(directory, 0)
			defer s.Close(time.Minute)
			s.SendVolume = func(uint64) <-chan struct{} {
				done := make(chan struct{})
				time.AfterFunc(sendDuration, func() { close(done) })
				return done
			}
			stopID := s.AddStop(1, 1, []uint16{5}, 6, 4096)
			s.WaitUntilShared(1, time.Second)
			require.Equal(t, sendDuration, time.Since(start))
			require.Equal(t, []uint64{stopID}, openStore(directory, 0).GetVolume(1).ListCurrentStopIDs())
		})
	}
}
