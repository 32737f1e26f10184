package attachments

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/serve/holder"
)

func TestRandomCommandsAndFaults(t *testing.T) { forEachSeed(t, 100, runRandomScenario) }

func TestSeedDeterminesTheRun(t *testing.T) {
	forEachIndex(t, 3, func(index uint64) error {
		var hashes []uint64
		scenario := func(s *simulation) {
			runRandomScenario(s)
			hashes = append(hashes, s.TraceHash())
			require(hashes[0] == s.TraceHash(), "the trace hashes %x differ", hashes)
		}
		if err := runSeed(*firstSeed+index, scenario); err != nil {
			return err
		}
		return runSeed(*firstSeed+index, scenario)
	})
}

func runRandomScenario(s *simulation) {
	s.setUp(false, 2, 1)
	// A VM that only reads keeps its saves valid.
	s.vms[s.Random.IntN(2)].onlyReads = s.DrawBool(0.4)
	if s.DrawBool(0.5) {
		s.delayRequests(0.05, time.Second)
	}
	// hasLostCache, indexed by node, is set from such a fault until the pair is in sync again.
	var hasLostCache [2]bool
	activeFaultCount, lastFault := 0, ""
	for range 4 + s.Random.IntN(12) {
		s.submitBursts()
		if s.DrawBool(0.8) {
			s.scheduler.Go(s.runRandomCommand)
		}
		s.RunFor(s.drawDuration(50*time.Microsecond, 200*time.Millisecond))
		if activeFaultCount == 0 && s.isInSync() {
			hasLostCache, lastFault = [2]bool{}, ""
		}
		drawn, id := drawElement(s, faults), drawElement(s, []block.NodeID{nodeA, nodeB})
		// The loss of both caches loses unflushed writes, and a sole node's failed disk fails requests.
		isTolerated := !drawn.losesCache() || !hasLostCache[id.Peer()]
		isTolerated = isTolerated && (drawn.name != "disk-failure" || activeFaultCount == 0 && s.isInSync())
		if s.DrawBool(0.5) && activeFaultCount < 2 && isTolerated {
			s.Tracef("%s: fault %s", id, drawn.name)
			s.submitBursts()
			s.RunFor(s.drawDuration(10*time.Microsecond, 2*time.Millisecond))
			hasLostCache[id] = hasLostCache[id] || drawn.losesCache()
			s.oracle.permitsErrors = s.oracle.permitsErrors || lastFault == "disk-failure"
			activeFaultCount, lastFault = activeFaultCount+1, drawn.name
			end := drawn.begin(s, id)
			s.After(drawFaultDuration(s), func() {
				activeFaultCount--
				end()
			})
		}
		s.RunFor(s.drawDuration(5*time.Millisecond, 4*time.Second))
	}
	s.waitUntil("free of faults", func() bool { return activeFaultCount == 0 })
	s.requireRecovery()
}

// drawFaultDuration favors the times around the timeouts.
func drawFaultDuration(s *simulation) time.Duration {
	if s.DrawBool(0.4) {
		return s.drawDuration(takeoverTimeout*5/6, 2*takeoverTimeout)
	}
	return s.drawDuration(5*time.Millisecond, takeoverTimeout)
}

func (s *simulation) runRandomCommand(t *task.Task) {
	defined, h := drawElement(s, s.vms), drawElement(s, s.hosts[:])
	p := s.findRunning(defined)
	switch draw := s.Random.IntN(100); {
	case draw < 20:
		s.startSwitchover(func(error) {})
	case draw < 30:
		s.runRandomTool(t, h, drawElement(s, defined.volumes))
	case draw < 35 || p == nil && len(defined.saves) == 0:
		_, _ = h.bootVM(t, defined)
	case len(defined.saves) > 0 && (p == nil || draw < 45):
		state := defined.saves[len(defined.saves)-1]
		if s.DrawBool(0.2) {
			state = drawElement(s, defined.saves)
		}
		if s.DrawBool(0.3) {
			s.scheduler.Go(func(t *task.Task) { _, _ = s.hosts[h.id.Peer()].restoreVM(t, defined, state) })
		}
		_, _ = h.restoreVM(t, defined, state)
	case draw < 80:
		_, _ = p.migrate(t, drawElement(s, []migrationEnd{sourceExits, sourceExits, destinationExits, bothResume}))
	case draw < 96:
		_, _ = p.saveToFile(t)
	default:
		p.powerOff()
	}
}

func (s *simulation) runRandomTool(t *task.Task, h *host, v *volume) {
	kind := drawElement(s, []holder.Kind{holder.PlainTool, holder.ReconnectingTool, holder.Unidentified})
	var uri block.Token
	if kind == holder.Unidentified && s.DrawBool(0.8) {
		uri, _ = h.createURI(t, v)
	}
	if p, err := h.startTool(t, kind, uri, v); err == nil {
		p.runGuest()
		t.Sleep(s.drawDuration(time.Millisecond, 10*time.Second))
		p.exit()
	}
}
