package node

import (
	"context"
	"time"
	"unsafe"

	"twindisk/internal/base/delay"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/serve/forward"
)

// maxUnfinishedStartCount is the number of consecutive starts that may fail before the node leaves its VMs to the peer.
const maxUnfinishedStartCount = 3

// runState is what a process leaves to the next one of the same boot. It is mapped from the run directory.
type runState struct {
	instances forward.Instances
	// unfinishedStartCount counts the latest starts that have neither finished nor begun to forward without a store.
	unfinishedStartCount uint64
	// storelessStartCount counts the starts without a store since the latest one with it.
	storelessStartCount uint64
	// firstUnfinishedStartAt dates the first of the unfinished starts, on the boot clock.
	firstUnfinishedStartAt time.Duration
}

func (n *node) openRunState() (*runState, error) {
	runDirectory, err := n.openRunDirectory()
	if err != nil {
		return nil, err
	}
	region, err := runDirectory.Map("run-state", int(unsafe.Sizeof(runState{})))
	if err != nil {
		return nil, err
	}
	state := (*runState)(unsafe.Pointer(&region[0]))
	if state.instances.Self == 0 {
		state.instances.Self = 1 + newRandom().Uint64N(forward.InstanceLimit-1)
	}
	return state, nil
}

// pauseCrashLoop precedes the first contact with the peer. Each contact keeps the tokens of this node's VMs, so a
// daemon that fails each start must fall silent for long enough that the peer restarts them.
func (n *node) pauseCrashLoop(ctx context.Context) error {
	// The unit restarts a daemon every 100 ms, and a fault that ends within takeover_timeout must cost no VM.
	hasLasted := eventloop.GetBootTime() > n.runState.firstUnfinishedStartAt+n.config.TakeoverTimeout
	if count := n.runState.unfinishedStartCount; count >= maxUnfinishedStartCount && hasLasted && n.hasRecordedVMs() {
		duration := n.config.TakeoverTimeout + n.config.PeerTimeout
		n.logger.Error("the latest starts have failed, so this one waits, and the peer may restart the VMs",
			"failed_count", count, "duration", duration)
		if !delay.Sleep(ctx, duration) {
			return errStartAbandoned
		}
		n.runState.unfinishedStartCount = 0
	}
	if n.runState.unfinishedStartCount++; n.runState.unfinishedStartCount == 1 {
		n.runState.firstUnfinishedStartAt = eventloop.GetBootTime()
	}
	return nil
}
