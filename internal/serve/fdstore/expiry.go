package fdstore

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"twindisk/internal/platform/socket"
)

const (
	// IdleFlagSize is the size in bytes of the idle flag of Store.AddExpiring.
	IdleFlagSize  = 4
	idleFlagKey   = "idle-flag"
	expiryTimeout = 10 * time.Second
)

// readMonotonicClock returns a time that, unlike time.Now, stays monotonic when it is sent to another process.
func readMonotonicClock() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // It does not fail for this clock.
	return time.Duration(now.Nano())
}

// setExpiryTimes follows the end of a daemon. A connection that this daemon has not claimed keeps its earlier expiryTime.
func (t table) setExpiryTimes() {
	for _, entry := range t {
		if entry.expiryTime == 0 {
			entry.expiryTime = readMonotonicClock() + expiryTimeout
		}
	}
}

// listRemovals returns the removal of each connection that has expired, and of each whose client has exited, which frees a VM's memory.
// A connection that a running client has closed stays, because the next server must release its volume.
func (t table) listRemovals() (removals []operation) {
	for name, entry := range t {
		isClosed := socket.PollHangUp(entry.socket.FDs[0]) != socket.NotHungUp
		if isClosed && !entry.isClientRunning() || !isClosed && entry.hasExpired() {
			removals = append(removals, operation{Kind: removeEntry, Name: name})
		}
	}
	return removals
}

func (e *entry) isClientRunning() bool {
	credentials, err := unix.GetsockoptUcred(e.socket.FDs[0], unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return false
	}
	process, err := procfs.NewProc(int(credentials.Pid))
	if err != nil {
		return false
	}
	status, err := process.Stat()
	return err == nil && status.State != "Z"
}

// hasExpired reports that the client of an expiring connection waits for a reply after expiryTime.
func (e *entry) hasExpired() bool {
	flagFDs := e.items[idleFlagKey].FDs
	if len(flagFDs) == 0 || e.expiryTime == 0 || readMonotonicClock() < e.expiryTime {
		return false
	}
	var idleFlag [IdleFlagSize]byte
	_, _ = unix.Pread(flagFDs[0], idleFlag[:], 0) // After an error the connection counts as busy.
	inputLength, err := unix.IoctlGetInt(e.socket.FDs[0], unix.SIOCINQ)
	return idleFlag == [IdleFlagSize]byte{} || inputLength > 0 || err != nil
}
