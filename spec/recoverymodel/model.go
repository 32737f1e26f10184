// Package recoverymodel searches every history of one block on two nodes, within given bounds.
//
// It models the log, both write paths and the steps that execute a decision. The decisions themselves are those of the
// product: it calls the tables in internal/mirror/recovery. spec/README.md lists what it covers and omits.
package recoverymodel

import "twindisk/spec/search"

// Bounds limits the events of a history.
type Bounds struct {
	// WriteCount counts guest writes and discards, and FaultCount lost links, daemon crashes and power losses.
	WriteCount, FaultCount uint8
	// DamageCount counts changes of one image, and ReadErrorCount the periods in which one copy is unreadable.
	DamageCount, ReadErrorCount uint8
	// HasLostSum lets one node's table lose the block's checksum once.
	HasLostSum bool
	// HasRestore restores one node's metadata or disk once, to any earlier moment.
	HasRestore bool
	// HasImageFailure fails one image once, which excludes its node.
	HasImageFailure bool
	// HasImageReplacement replaces the image of a stopped node once by a blank one, and leaves its metadata.
	HasImageReplacement bool
	// HasStateRestore restores only the state files of a stopped node once. Its log replays all but the condition.
	HasStateRestore bool
	// HasLaterWrite adds writes to another block, whose records may stand in for a flush.
	HasLaterWrite bool
	// HasHoles lets a resync accept the block as a hole.
	HasHoles bool
}

// Rule is a part of the design that a search can omit. Each has a counterexample in the tests.
type Rule uint8

const (
	// NoRule omits nothing.
	NoRule Rule = iota
	// NewestRecord makes a record end the block's earlier open one, whose checksum becomes E.
	NewestRecord
	// RepeatKeepsPrevious excepts an earlier record with the same checksum, which may never have reached an image.
	RepeatKeepsPrevious
	// DecideBeforeWrite applies table B to an open record before the next write, unless that repeats it.
	DecideBeforeWrite
	// BadBeforeWrite applies row 5 to a record that row 3 has left open, before a write replaces the block.
	BadBeforeWrite
	// CloseChecksum replaces N by the checksum with which a node has closed the record.
	CloseChecksum
	// CloseAfterBoth closes a record only once every replicating node has the write.
	CloseAfterBoth
	// SourceClosesLast closes a decided record on the node with the chosen bytes only once the other has them.
	SourceClosesLast
	// PayloadOutlastsRecord releases a payload only once its record has ended, so a flush needs no close entry.
	PayloadOutlastsRecord
	// ReleaseBeforeWrite changes the image only once the block's earlier payload is released.
	ReleaseBeforeWrite
	// TornOnWriter takes a torn block from a node that did not adopt the record.
	TornOnWriter
	// SyncAtStart syncs the image before a start reads it.
	SyncAtStart
	// ClosePosition stores the peer's position with each entry that ends a record of both nodes.
	ClosePosition
	// ConnectionPosition advances the position at each connection, and stores the peer's before recovery writes.
	ConnectionPosition
	// ResyncPosition advances the position after a resync's copy, and stores the target's before the block is clean.
	ResyncPosition
	// ReadmissionCloses readmits a node only once it has durably closed the writes that were acknowledged before.
	ReadmissionCloses
	// DirtyIncludesLogs counts a block with an open record on either node as dirty in a resync.
	DirtyIncludesLogs
	// TargetChecksum gives a resync's target the source's checksum and `bad` if no copy is good.
	TargetChecksum
	// BadEnds lets a copy that matches the checksum end `bad`.
	BadEnds
	// NoFlushException makes a sole node's flush wait for the witness during a resync too.
	NoFlushException
	// ExclusionPosition publishes a node's log position with the swap that excludes its peer.
	ExclusionPosition
	// ReplacementKeepsRecord lets a listed node whose image is replaced take part in table B. Only its log may show
	// a write that a restore of the peer has undone.
	ReplacementKeepsRecord
	// LogExposesDefect logs the state's generation after a defect, so a state from before that counts as rolled back.
	LogExposesDefect
	// LaterRecordFollowsClose lets a later record stand in for a flush only if its write began after the earlier ones had ended.
	LaterRecordFollowsClose
	ruleCount
)

// The outcomes that violate a promise.
const (
	WrongRead          = "wrong read without a storage fault"
	WrongReadInClass1  = "wrong read in class 1"
	WrongReadInClass2  = "wrong read in class 2"
	FailedRead         = "failed read without a storage fault"
	FailedReadInClass1 = "failed read in class 1"
	UndecidedInClass1  = "undecided block in class 1"
	IntactCopyRefused  = "failed read although an intact copy is reachable"
	FalseReport        = "report without a storage fault"
	FalseRollback      = "rollback without a restore"
	UnrelatedRecords   = "two listed nodes have different open records"
)

// The outcomes that docs/reference/guarantees.md states as assumptions.
const (
	LimitDamageUnderOpenRecord = "limit: a media fault under an open record, and no listed intact copy"
	LimitUnflushedWrite        = "limit: a restore of a sole node loses an unflushed write"
)

// model is one search.
type model struct {
	Bounds
	omittedRule Rule
	visitor     search.Visitor[state]
}

// Search explores the design without omittedRule. It ends early once it has found one of finalOutcomes.
func Search(bounds Bounds, omittedRule Rule, finalOutcomes ...string) search.Result {
	m := &model{Bounds: bounds, omittedRule: omittedRule}
	first := node{metadata: metadata{table: 1}, image: 1, isListed: true, isCurrent: true}
	start := state{nodes: [2]node{first, first}, isServing: true}
	start.guest = guest{allowed: 1, pinned: 1, allowedSinceFlush: 1}
	return search.Explore(start, func(s *state, visitor search.Visitor[state]) {
		m.visitor = visitor
		m.expand(s)
	}, finalOutcomes...)
}

func (m *model) hasRule(rule Rule) bool { return rule != m.omittedRule }

func (m *model) emit(next state, format string, arguments ...any) {
	m.normalize(&next)
	m.visitor.Step(next, format, arguments...)
}

// expand emits every step that is possible in s.
func (m *model) expand(s *state) {
	m.emitInterruptions(s)
	m.emitMediaFaults(s)
	m.emitImageFailures(s)
	m.emitImageReplacements(s)
	m.emitRestores(s)
	m.emitStateRestores(s)
	if !s.isServing {
		m.emitStarts(s)
		return
	}
	m.emitBackgroundSteps(s)
	m.emitLaterWrite(s)
	m.emitHoleSteps(s)
	switch {
	case s.operation == writing:
		m.emitWriteSteps(s)
	case s.operation == settling:
		m.emitSettlementSteps(s)
	case s.hasUndecidedRecord():
		m.emitDecision(s)
	case s.getPeer().isListed && s.getPeer().isReplaced:
		next := *s
		m.excludePeer(&next, int(s.primary))
		m.emit(next, "exclude-replaced")
	case s.hasListedNode(func(n *node) bool { return !n.isCurrent }):
		next := *s
		next.nodes[0].isCurrent, next.nodes[1].isCurrent = true, true
		m.emit(next, "in-sync")
	default:
		m.emitSubmissions(s)
		m.emitFlush(s)
		m.emitRead(s)
		m.emitResyncSteps(s)
	}
}
