package nbd

import (
	"errors"
	"slices"
	"time"

	"twindisk/internal/base/eventloop"
)

const (
	// maxAccountBytes bounds the memory that the connections of one export hold. A connection that
	// has baseShareBytes already gets more only while they hold less than maxSharedBytes. So at
	// least eight clients must stall before another has to wait.
	maxAccountBytes = 4<<20 + 256<<10
	maxSharedBytes  = 2 << 20
	baseShareBytes  = 128 << 10
	// While a connection waits, one whose client has stalled for maxStallTickCount ticks is closed.
	stallTickInterval = 500 * time.Millisecond
	maxStallTickCount = 4
)

var errStalled = errors.New("the client has stopped reading its replies or sending its data, and other clients of the export need the memory")

// account bounds the memory that the connections of one export hold for their clients, however
// many there are. Only the export's loop uses it.
type account struct {
	loop        *eventloop.Loop
	connections map[*connection]struct{}
	usedBytes   int
	// waiting lists the connections that were refused their base share, and served is the one whose turn it is.
	waiting []*connection
	served  *connection

	isServeDeferred, isTickArmed bool
	freeCommands                 freeList[command]
	freeChunks                   freeList[chunk]
}

// share is a connection's part of its account.
type share struct {
	chargedBytes   int
	isWaiting      bool
	stallTickCount int
}

// charge brings the connection's part of usedBytes up to date.
func (a *account) charge(c *connection) {
	heldBytes := c.countHeldBytes()
	a.usedBytes += heldBytes - c.chargedBytes
	c.chargedBytes = heldBytes
	if len(a.waiting) > 0 && a.usedBytes < maxAccountBytes && !a.isServeDeferred {
		a.isServeDeferred = true
		a.loop.Defer(a.serveWaiting)
	}
}

// permitGrowth reports whether c may take more memory. If not, c runs again when it may, or when its own memory shrinks.
func (a *account) permitGrowth(c *connection) bool {
	a.charge(c)
	switch {
	case c.chargedBytes >= baseShareBytes:
		return len(a.waiting) == 0 && a.usedBytes < maxSharedBytes
	case c == a.served || len(a.waiting) == 0 && a.usedBytes < maxAccountBytes:
		return true
	case !c.isWaiting:
		c.isWaiting, a.waiting = true, append(a.waiting, c)
		a.armTick()
	}
	return false
}

func (a *account) serveWaiting() {
	for len(a.waiting) > 0 && a.usedBytes < maxAccountBytes {
		a.served, a.waiting = a.waiting[0], a.waiting[1:]
		a.served.isWaiting = false
		a.served.run()
	}
	a.served, a.isServeDeferred = nil, false
}

func (a *account) armTick() {
	if !a.isTickArmed {
		a.isTickArmed = true
		a.loop.After(stallTickInterval, a.closeStalled)
	}
}

func (a *account) closeStalled() {
	if a.isTickArmed = false; len(a.waiting) == 0 {
		return
	}
	a.armTick()
	for c := range a.connections {
		if !c.isWaitingForClient() {
			c.stallTickCount = 0
		} else if c.stallTickCount++; c.stallTickCount > maxStallTickCount {
			c.abort(errStalled)
			c.run()
		}
	}
}

// remove forgets a connection that has ended.
func (a *account) remove(c *connection) {
	delete(a.connections, c)
	if c.isWaiting {
		a.waiting = slices.DeleteFunc(a.waiting, func(other *connection) bool { return other == c })
	}
	a.charge(c)
}
