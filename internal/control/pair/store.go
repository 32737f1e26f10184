package pair

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/replication"
	"twindisk/internal/storage/replica"
)

// This file runs the node's log, on a loop of its own.

// LogName is the first file of the log in the metadata directory.
const LogName = "log"

const logRetryInterval, logRetryTimeout = time.Second, 10 * time.Second

// logState is the control loop's part of the log.
type logState struct {
	// isMirrored is the latest setting that the log has taken, unless that is nil. isSwitching means that a task changes it.
	isMirrored  *bool
	isSwitching bool
	isStarted   bool
	// maxPayloadSize replaces the default, unless it is 0.
	maxPayloadSize int
	// incarnation is that of the stored record when the log was read.
	incarnation string
	// moveFiles is the argument of SetLogMover, or nil.
	moveFiles func(*task.Task) error
}

// SetLogMover precedes Start, which then runs moveFiles before it opens the log. The peer waits as long as its task makes progress.
func (p *Pair) SetLogMover(moveFiles func(*task.Task) error) { p.log.moveFiles = moveFiles }

// DisablePayloadPath precedes Start, and makes every write take the base path. Tests stage that path's histories with it.
func (p *Pair) DisablePayloadPath() { p.log.maxPayloadSize = -1 }

// openLog retries a read error for logRetryTimeout, because a log that counts as lost costs a full comparison, and
// a forced promotion if the peer has a fault too.
func (p *Pair) openLog(t *task.Task) error {
	if p.log.moveFiles != nil {
		if err := p.log.moveFiles(t); err != nil {
			return err
		}
	}
	for deadline := p.Now() + logRetryTimeout; ; t.Sleep(logRetryInterval) {
		if err := p.readLog(t); err != nil {
			return err
		}
		loss := p.shared.Store.GetLogLoss()
		switch {
		case !errors.Is(loss, unix.EIO):
			return nil
		case p.isListedAlone(): // The loss of the only listed log always takes a forced promotion.
			return fmt.Errorf("%w; check the disk, or remove both files of the log and run `twindisk promote --force`", loss)
		case p.Now() >= deadline:
			return nil
		}
		p.endQuickStart() // The peer may take over meanwhile.
		err := p.shared.Store.Close(t)
		if p.shared.Store = nil; err != nil {
			return err
		}
	}
}

func (p *Pair) readLog(t *task.Task) (err error) {
	options := &p.options
	p.log.incarnation = p.stored.Membership.Record.Incarnation
	var seed [32]byte
	for index := range seed {
		seed[index] = byte(options.Random.Uint32())
	}
	p.shared.Store, err = replica.OpenStore(t, p.createScheduler(), replica.Options{
		Files: options.Files, Volatile: options.Volatile, Checksums: options.Checksums, Logger: options.Logger,
		LogPath: p.getMetadataPath(LogName), LogSize: cmp.Or(options.LogSize, replica.DefaultLogSize),
		DiskID: p.stored.Membership.Disk, Random: rand.NewChaCha8(seed).Uint64, DiskTimeout: options.DiskTimeout,
		MaxPayloadSize: cmp.Or(p.log.maxPayloadSize, replica.DefaultMaxPayloadSize),
		OnFailure:      func(err error) { p.Post(func() { p.handleLogFailure(err) }) },
	})
	if err != nil {
		p.shared.Store = nil
		return err
	}
	p.shared.Store.MarkProvisional()
	return nil
}

func (p *Pair) isListedAlone() bool {
	hello := p.machine.GetHello()
	return hello.State.Record.Degraded && hello.IsListed()
}

// startLog makes the log writable, and erases it if it is lost. Every volume must be open.
func (p *Pair) startLog(t *task.Task) error {
	if err := p.shared.Store.Start(t); err != nil {
		return fmt.Errorf("start the log: %w", err)
	}
	p.log.isStarted = true
	p.step()
	return nil
}

// handleLogFailure lets the peer carry on. The only authority keeps serving, and fails the writes that it cannot log.
func (p *Pair) handleLogFailure(err error) {
	if !p.policy.IsSoleAuthority && !p.stopping {
		p.failDisk(replication.ClassifyDiskError(err))
	}
}

// updateLog is a part of each step. The log has two files while no peer mirrors it.
func (p *Pair) updateLog() {
	p.shared.Store.MayBeRestored.Store(p.machine.GetState().Record.Incarnation != p.log.incarnation)
	if position := p.shared.Store.GetLogPosition(); p.log.isStarted || p.shared.Store.GetLogLoss() == nil {
		p.machine.SetLogPosition(position.Run, uint64(position.Offset))
	}
	isMirrored, state := p.machine.IsPrimary() && p.machine.GetState().Record.Degraded, &p.log
	if !state.isStarted || state.isSwitching || p.stopping || state.isMirrored != nil && *state.isMirrored == isMirrored {
		return
	}
	state.isSwitching = true
	p.Go(func(t *task.Task) {
		state.isMirrored = &isMirrored
		err := p.shared.Store.SetMirrored(t, isMirrored)
		if isMirrored && !faultpoint.IsActive("sole-node-keeps-unmirrored-batches") {
			// The earlier batches had one file, so their copies repeat its damage. After an error, the ring's pressure retires them.
			_ = p.shared.Store.RetireEntries(t)
		}
		if err != nil {
			state.isMirrored = nil
			t.Sleep(storeRetryDelay)
		}
		state.isSwitching = false
	})
}
