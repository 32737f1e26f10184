package attachments

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
)

var stepCount = flag.Uint64("steps", 2, "the number of events of a command at which each fault strikes, or 0 for all")

// command starts while vm0 runs on the primary a, and vm1 on the secondary b.
type command struct {
	name string
	// prepare runs without faults, and returns what the faults interrupt.
	prepare func(s *simulation) (run func(t *task.Task))
}

var commands = []command{
	{"switchover", func(s *simulation) func(*task.Task) {
		return func(t *task.Task) {
			_ = t.AwaitError(func(done func(error)) {
				s.startSwitchover(func(err error) { s.After(0, func() { done(err) }) })
			})
		}
	}},
	{"save-on-primary", func(s *simulation) func(*task.Task) { return s.prepareSave(s.vms[0]) }},
	{"save-on-secondary", func(s *simulation) func(*task.Task) { return s.prepareSave(s.vms[1]) }},
	{"restore-on-primary", func(s *simulation) func(*task.Task) { return s.prepareRestore(nodeA, s.vms[1]) }},
	{"restore-on-secondary", func(s *simulation) func(*task.Task) { return s.prepareRestore(nodeB, s.vms[0]) }},
	{"migration-to-secondary", func(s *simulation) func(*task.Task) { return s.prepareMigration(s.vms[0]) }},
	{"migration-to-primary", func(s *simulation) func(*task.Task) { return s.prepareMigration(s.vms[1]) }},
}

func (s *simulation) prepareSave(defined *vm) func(*task.Task) {
	return func(t *task.Task) { _, _ = s.findRunning(defined).saveToFile(t) }
}

func (s *simulation) prepareRestore(id block.NodeID, defined *vm) func(*task.Task) {
	state := s.saveVM(s.findRunning(defined))
	return func(t *task.Task) {
		if p, err := s.hosts[id].restoreVM(t, defined, state); err == nil {
			p.waitForFirstWrite(t)
		}
	}
}

func (s *simulation) prepareMigration(defined *vm) func(*task.Task) {
	return func(t *task.Task) {
		end := drawElement(s, []migrationEnd{sourceExits, sourceExits, destinationExits, bothResume})
		if p, err := s.findRunning(defined).migrate(t, end); err == nil {
			p.waitForFirstWrite(t)
		}
	}
}

func (p *process) waitForFirstWrite(t *task.Task) {
	if p.mayRun() {
		write := p.disks[0].submitRequest(block.OpWrite, 0, block.Size)
		t.WaitUntil(&p.sim.changed, func() bool { return write.isDone || !p.isAlive() })
	}
}

// runUntilEvent runs c until it has ended or has taken eventLimit events, and returns the number that it took.
func (s *simulation) runUntilEvent(c command, eventLimit uint64) uint64 {
	s.setUp(false, 2, 2)
	s.migrateVM(s.findRunning(s.vms[1]))
	run, isDone := c.prepare(s), false
	s.submitBursts()
	firstEvent := s.EventCount()
	s.scheduler.Go(func(t *task.Task) {
		run(t)
		isDone = true
	})
	hasEnded := s.RunUntil(recoveryTimeout, func() bool { return isDone || s.EventCount()-firstEvent >= eventLimit })
	require(hasEnded, "no-recovery: the command has not ended")
	return s.EventCount() - firstEvent
}

// TestFaultAtEachStep replays a command up to one of its events, and then strikes.
func TestFaultAtEachStep(t *testing.T) {
	for _, c := range commands {
		t.Run(c.name, func(t *testing.T) {
			for seed := *firstSeed; seed < *firstSeed+getSeedCount(1); seed++ {
				strikeEachStep(t, c, seed)
			}
		})
	}
}

func strikeEachStep(t *testing.T, c command, seed uint64) {
	var eventCount uint64
	if err := runSeed(seed, func(s *simulation) { eventCount = s.runUntilEvent(c, 1<<62) }); err != nil {
		t.Fatal(err)
	}
	steps, variantCount := min(*stepCount-1, eventCount-1)+1, uint64(2*len(faults))
	t.Logf("seed %d: %d events, %d runs", seed, eventCount, steps*variantCount)
	forEachIndex(t, steps*variantCount, func(index uint64) error {
		// With few steps, each variant gets other events.
		event := index * eventCount / (steps * variantCount)
		drawn, id := faults[index%variantCount/2], block.NodeID(index%2)
		durations := []time.Duration{20 * time.Millisecond, 2 * peerTimeout, takeoverTimeout + 2*peerTimeout}
		duration := durations[(index/variantCount+index)%3]
		err := runSeed(seed, func(s *simulation) {
			s.runUntilEvent(c, event)
			end := drawn.begin(s, id)
			s.RunFor(duration)
			end()
			s.requireRecovery()
		})
		if err != nil {
			return fmt.Errorf("%s of %s for %v after event %d: %w", drawn.name, id, duration, event, err)
		}
		return nil
	})
}
