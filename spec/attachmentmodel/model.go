// Package attachmentmodel searches every bounded history of one VM's tokens, saves, migrations and forwarded requests.
//
//	model.go       the rules, the properties and the search
//	state.go       both nodes, the VM's processes and the oracle's memory
//	requests.go    what the primary does with a request
//	vm_steps.go    the guest, the operator's commands and the restart
//	node_steps.go  faults and membership
package attachmentmodel

import (
	"hash/maphash"
	"slices"

	"twindisk/spec/search"
)

// Rule is a part of the design without which a property fails.
type Rule uint8

// The values of Rule.
const (
	NoRule Rule = iota
	// TokenAtOpen gives a VM its token before it runs, and not with its first write.
	TokenAtOpen
	// CheckReads requires the token for reads too.
	CheckReads
	// SingleOwner refuses a second VM until the attachment has ended.
	SingleOwner
	// SaveID puts into a save an ID that only a change of content clears, and not the token.
	SaveID
	// AtomicClaim decides a claim for all volumes at once. They may be stored one by one.
	AtomicClaim
	// ResendOnReconnect resends requests on each new connection, and not only after a role change.
	ResendOnReconnect
	// FenceConnections ends an earlier connection's requests before those of a new one start.
	FenceConnections
	// CheckBeforeResume kills a VM without a current token instead of resuming it.
	CheckBeforeResume
	// HooksFollowVMs keeps a role change or a daemon start alone from killing or starting a VM.
	HooksFollowVMs
	// RestartFromTable starts a VM whenever it has no attachment and is not off, and not only at a takeover.
	RestartFromTable
	// RestartChecksPeer does not while the peer reports a process of that VM.
	RestartChecksPeer
	// ResyncAttachments makes a resync copy tokens and save IDs.
	ResyncAttachments
	// JoinTakesLaterEntry gives two listed nodes the later attachment, if a crash has left its entry in one log only.
	JoinTakesLaterEntry
	// StopInCatalog stores `vms stop` in the catalog, and not only in the primary's memory.
	StopInCatalog
	// StoredRunningQueue keeps in the run directory that a queue has not stopped in order, which forbids a save.
	StoredRunningQueue
	ruleCount
)

// violation is the property that a state violates.
type violation uint8

const (
	noViolation violation = iota
	replacedVMServed
	writeUndone
	staleSaveRestored
	validSaveRefused
	twoInstances
	needlessRestart
	noRecovery
	stoppedVMStarted
	brokenQueueSaved
)

func (v violation) String() string {
	return [...]string{
		"", "replaced-vm-served", "write-undone", "stale-save-restored", "valid-save-refused", "two-instances",
		"needless-restart", "no-recovery", "stopped-vm-started", "broken-queue-saved",
	}[v]
}

// Model describes one search.
type Model struct {
	// OmittedRule is NoRule for the whole design.
	OmittedRule Rule
	// VolumeCount is 1 or 2.
	VolumeCount, FaultCount, CommandCount, WriteCount uint8
	// BootNode first runs the VM. Node 0 is the primary.
	BootNode uint8
	// HasLongDaemonOutage lets a daemon stay down for longer than takeover_timeout while its host runs.
	// Nothing then suspends the VM, so two-instances is not checked.
	HasLongDaemonOutage bool
}

func (m *Model) has(rule Rule) bool { return m.OmittedRule != rule }

// edge is an automatic step between the states with two hashes.
type edge struct{ from, to uint64 }

// generator emits the successors of one state.
type generator struct {
	*Model
	current, next state
	visitor       search.Visitor[state]

	seed        maphash.Seed
	currentHash uint64
	edges       []edge
	// canRecover holds each state, and whether automatic steps are known to lead from it to a recovered state.
	canRecover map[uint64]bool
}

// Search returns a shortest trace for each violated property. It ends early once it has found one of finalOutcomes.
func (m Model) Search(finalOutcomes ...string) search.Result {
	start := state{areBothListed: true, isConnected: true}
	m.bootVM(&start, m.BootNode)
	g := &generator{Model: &m, seed: maphash.MakeSeed(), canRecover: map[uint64]bool{}}
	result := search.Explore(start, g.expandState, finalOutcomes...)
	isFound := func(outcome string) bool { return result.Traces[outcome] != "" }
	if slices.ContainsFunc(finalOutcomes, isFound) || g.propagateRecovery() {
		return result
	}
	outcome := noRecovery.String()
	result.Traces[outcome] = search.Explore(start, g.stopIfUnrecoverable, outcome).Traces[outcome]
	return result
}

// propagateRecovery reports whether every state can recover.
func (g *generator) propagateRecovery() bool {
	for hasChanged := true; hasChanged; {
		hasChanged = false
		unresolved := g.edges[len(g.edges):]
		for _, e := range slices.Backward(g.edges) {
			switch {
			case g.canRecover[e.from]:
			case g.canRecover[e.to]:
				g.canRecover[e.from], hasChanged = true, true
			default:
				unresolved = g.edges[len(g.edges)-len(unresolved)-1:]
				unresolved[0] = e
			}
		}
		g.edges = unresolved
	}
	for _, canRecover := range g.canRecover {
		if !canRecover {
			return false
		}
	}
	return true
}

func (g *generator) stopIfUnrecoverable(s *state, visitor search.Visitor[state]) {
	if g.canRecover[maphash.Comparable(g.seed, *s)] {
		g.expandState(s, visitor)
	} else {
		visitor.Stop(noRecovery.String(), "nothing recovers.")
	}
}

func (g *generator) expandState(s *state, visitor search.Visitor[state]) {
	g.current, g.visitor, g.currentHash = *s, visitor, maphash.Comparable(g.seed, *s)
	g.canRecover[g.currentHash] = g.canRecover[g.currentHash] || g.isRecovered(s)
	for node := range uint8(2) {
		g.generateVMSteps(node)
		g.generateNodeSteps(node)
	}
	g.generateMembershipSteps()
	g.generateRestartSteps()
}

// applyStep follows description with the node's name. Recovery may use only the steps that are automatic.
func (g *generator) applyStep(description string, node uint8, isAutomatic bool, change func(s *state)) {
	g.next = g.current
	s := &g.next
	change(s)
	g.replicate(s)
	areBothRunning := s.instances[0].isOnNetwork() && s.instances[1].isOnNetwork()
	if s.violation == noViolation && areBothRunning && !g.HasLongDaemonOutage {
		s.violation = twoInstances
	}
	switch {
	case s.violation != noViolation:
		g.visitor.Stop(s.violation.String(), "%s %c.", description, 'a'+node)
		g.canRecover[g.currentHash] = g.canRecover[g.currentHash] || isAutomatic // It is reported once.
	case *s != g.current:
		g.visitor.Step(*s, "%s %c;", description, 'a'+node)
		if isAutomatic {
			g.edges = append(g.edges, edge{g.currentHash, maphash.Comparable(g.seed, *s)})
		}
	}
}

// replicate gives a listed secondary the changes of a step. A split entry differs until the primary stores another.
func (g *generator) replicate(s *state) {
	own, peer := &s.replicas[s.primary], &s.replicas[1-s.primary]
	if !s.areBothListed {
		s.splitEntry = splitEntry{}
		return
	}
	for volume := range g.VolumeCount {
		before := g.current.replicas[s.primary][volume]
		if before.content = own[volume].content; s.splitEntry.isOf(volume) && (!s.isConnected || before == own[volume]) {
			peer[volume].content = own[volume].content
			continue
		}
		if peer[volume] = own[volume]; s.splitEntry.isOf(volume) {
			s.splitEntry = splitEntry{}
		}
	}
}

func (g *generator) addAutomatic(description string, node uint8, change func(s *state)) {
	g.applyStep(description, node, true, change)
}

func (g *generator) addFault(description string, node uint8, change func(s *state)) {
	if g.current.faultCount < g.FaultCount {
		g.applyStep(description, node, false, func(s *state) {
			s.faultCount++
			change(s)
		})
	}
}

func (g *generator) addCommand(description string, node uint8, change func(s *state)) {
	if g.current.commandCount < g.CommandCount {
		g.applyStep(description, node, false, func(s *state) {
			s.commandCount++
			change(s)
		})
	}
}
