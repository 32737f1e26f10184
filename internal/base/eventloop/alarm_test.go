package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A worker may lose its CPU between reading the clock and taking the mutex, while another consumes the alarm.
func TestAlarmIsSetAgainByWorkerWithOldClockReading(t *testing.T) {
	poller, err := newPoller()
	require.NoError(t, err)
	defer poller.close()
	g := &Group{poller: poller, timers: timers{alarm: poller.alarm}}
	oldReading := readMonotonic()
	g.timers.pending = timerHeap{{deadline: oldReading + time.Millisecond}}
	g.timers.setAlarm(oldReading)
	var buffer eventBuffer
	var events []unix.EpollEvent
	for len(events) == 0 {
		events = poller.wait(&buffer, false)
	}
	(&worker{group: g, now: readMonotonic()}).dispatchAndLock(events)
	defer g.mutex.Unlock()

	g.timers.pending[0].deadline = oldReading + time.Hour
	g.setAlarm(oldReading)
	var setting unix.ItimerSpec
	require.NoError(t, unix.TimerfdGettime(int(poller.alarm), &setting))
	require.NotZero(t, setting.Value.Nano(), "the worker would sleep without an alarm")
}
