// Package bitmapmodel searches every history of one extent and one bitmap on two nodes. spec/README.md describes it.
package bitmapmodel

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/spec/search"
)

// rule names one rule of the design, which a search may omit.
type rule string

const (
	markOnReplay       rule = "a replay marks each record"
	markAdopted        rule = "an adopted record marks"
	markOpen           rule = "a new bitmap has the open records"
	copyStartsFull     rule = "a copy counts as changed until its part arrives"
	forgetWhenUnlisted rule = "an unlisted node forgets its bitmaps when it connects"
	forgetAtPromotion  rule = "a forced promotion forgets the bitmaps"
	markChosen         rule = "an operator's choice is marked on both nodes"
	flushAfterBackup   rule = "a flush follows the content of a backup"
	markUndecided      rule = "a block that is found undecided is marked on both nodes"
	markReported       rule = "a new bitmap has the undecided blocks"
)

const wrongIncrement = "wrong-increment"

type bitmap uint8

const (
	absent bitmap = iota
	unchanged
	changed
)

func (b *bitmap) mark() {
	if *b != absent {
		*b = changed
	}
}

// disk is what survives a crash of a node.
type disk struct {
	content bool
	bitmap  bitmap
	// hasRecord means that the log has a record since the checkpoint, and isOpen that its result is undecided.
	hasRecord, isOpen bool
}

type node struct {
	disk     disk
	bitmap   bitmap
	isListed bool
}

func (n *node) appendRecord(content, isOpen bool) {
	n.disk.content, n.disk.hasRecord, n.disk.isOpen = content, true, isOpen
	n.bitmap.mark()
}

func (n *node) checkpoint() { n.disk.bitmap, n.disk.hasRecord = n.bitmap, n.disk.isOpen }

func (n *node) forget() { n.bitmap, n.disk.bitmap = absent, absent }

type phase uint8

const (
	notStarted phase = iota
	started
	read
	complete
	aborted
)

type state struct {
	// nodes has the primary first.
	nodes    [2]node
	isLinked bool
	phase    phase
	backup   bool
	// isUndecided means that a report says that the copies differ.
	isUndecided bool
	// earlierDisk is a state of a sole node since its last flush, if hasEarlierDisk.
	earlierDisk    disk
	hasEarlierDisk bool
}

type visitor = search.Visitor[state]

// model is the omitted rule.
type model rule

func (m model) has(r rule) bool { return rule(m) != r }

func step(s state, v visitor, name string, change func(s *state, primary, secondary *node)) {
	change(&s, &s.nodes[0], &s.nodes[1])
	v.Step(s, name)
}

func (m model) expand(s *state, v visitor) {
	primary, secondary := s.nodes[0], s.nodes[1]
	if s.isLinked || !secondary.isListed {
		m.expandService(*s, v)
	} else {
		step(*s, v, "exclude", func(_ *state, _, b *node) { b.isListed = false })
	}
	if s.isLinked {
		m.expandLink(*s, v)
	} else {
		step(*s, v, "connect", m.connect)
	}
	for index, name := range []string{"primary", "secondary"} {
		step(*s, v, "checkpoint-"+name, func(s *state, _, _ *node) { s.nodes[index].checkpoint() })
		step(*s, v, "crash-"+name, func(s *state, _, _ *node) { m.restart(s, &s.nodes[index]) })
	}
	step(*s, v, "change-role", func(s *state, a, b *node) {
		if !b.isListed && m.has(forgetAtPromotion) {
			b.forget()
		}
		a.isListed, b.isListed = b.isListed, true
		s.nodes, s.isLinked, s.hasEarlierDisk = [2]node{*b, *a}, false, false
		s.abortBackup()
	})
	if !secondary.isListed && !s.isLinked && !s.hasEarlierDisk {
		step(*s, v, "copy-disk", func(s *state, _, _ *node) { s.earlierDisk, s.hasEarlierDisk = primary.disk, true })
	} else if s.hasEarlierDisk {
		step(*s, v, "restore-disk", func(s *state, a, _ *node) { a.disk = s.earlierDisk; m.restart(s, a) })
	}
}

func (s *state) abortBackup() {
	if s.phase == started || s.phase == read {
		s.phase = aborted
	}
}

func (m model) restart(s *state, n *node) {
	if n.bitmap, s.isLinked = n.disk.bitmap, false; n.disk.hasRecord && m.has(markOnReplay) {
		n.bitmap.mark()
	}
	if n == &s.nodes[0] {
		s.abortBackup()
	}
}

func (m model) connect(s *state, a, b *node) {
	s.isLinked, s.hasEarlierDisk = true, false
	if !b.isListed && m.has(forgetWhenUnlisted) {
		b.forget()
	}
	for index := range s.nodes {
		if n := &s.nodes[index]; b.isListed && !n.disk.isOpen && (a.disk.isOpen || b.disk.isOpen) {
			if n.disk.isOpen = true; m.has(markAdopted) {
				n.appendRecord(n.disk.content, true)
			}
		}
	}
}

// forEachReplica calls change for each node that gets the primary's requests.
func (s *state) forEachReplica(change func(n *node)) {
	if change(&s.nodes[0]); s.isLinked {
		change(&s.nodes[1])
	}
}

func (m model) expandService(s state, v visitor) {
	primary := s.nodes[0]
	content := primary.disk.content
	if s.phase == notStarted {
		step(s, v, "start-bitmap", func(s *state, a, _ *node) {
			if s.phase, a.bitmap = started, unchanged; a.disk.isOpen && m.has(markOpen) {
				a.bitmap = changed
			}
			if s.isUndecided && m.has(markReported) {
				a.bitmap = changed
			}
			a.checkpoint()
		})
	}
	// A backup skips a hole without a read, so nothing decides its record.
	if s.phase == started && (!primary.disk.isOpen || !content) {
		step(s, v, "read-backup", func(s *state, _, _ *node) { s.phase, s.backup = read, content })
	} else if s.phase == read {
		step(s, v, "complete-backup", func(s *state, _, _ *node) {
			s.phase, s.hasEarlierDisk = complete, s.hasEarlierDisk && !m.has(flushAfterBackup)
		})
	}
	if primary.disk.isOpen {
		for _, result := range []bool{false, true} {
			step(s, v, "decide", func(s *state, _, _ *node) {
				s.forEachReplica(func(n *node) { n.disk.content, n.disk.isOpen = result, false })
			})
		}
		return
	}
	if s.phase == complete && primary.bitmap == unchanged && content != s.backup {
		v.Stop(wrongIncrement, "back-up")
	}
	step(
		s,
		v,
		"write",
		func(s *state, _, _ *node) { s.forEachReplica(func(n *node) { n.appendRecord(!content, false) }) },
	)
	step(s, v, "write-primary-only", func(s *state, a, _ *node) { a.appendRecord(content, true); s.isLinked = false })
	step(s, v, "accept-loss", func(s *state, _, _ *node) {
		s.forEachReplica(func(n *node) {
			if n.disk.content = !content; m.has(markChosen) {
				n.bitmap.mark()
				n.checkpoint()
			}
		})
	})
}

// expandLink may omit any step of a copy, so no rule depends on its completion.
func (m model) expandLink(s state, v visitor) {
	primary, secondary := s.nodes[0], s.nodes[1]
	step(s, v, "cut", func(s *state, _, _ *node) { s.isLinked = false })
	step(s, v, "send-extent", func(_ *state, a, b *node) { b.bitmap = a.bitmap })
	if primary.bitmap != absent && secondary.bitmap == absent {
		step(s, v, "send-other-part", func(_ *state, _, b *node) {
			if b.bitmap = unchanged; m.has(copyStartsFull) {
				b.bitmap = changed
			}
		})
	}
	if primary.disk.isOpen {
		return
	}
	step(s, v, "write-secondary-only", func(s *state, a, b *node) {
		b.appendRecord(!a.disk.content, true)
		m.restart(s, a)
	})
	if !secondary.isListed {
		step(s, v, "readmit", func(s *state, a, b *node) {
			b.disk.content, b.disk.isOpen, b.isListed, s.isUndecided = a.disk.content, false, true, false
		})
		return
	}
	step(s, v, "find-undecided", func(s *state, a, b *node) {
		if b.disk.content, s.isUndecided = !a.disk.content, true; m.has(markUndecided) {
			s.forEachReplica(func(n *node) { n.bitmap.mark(); n.checkpoint() })
		}
	})
}

func explore(omitted rule) search.Result {
	start := state{nodes: [2]node{{isListed: true}, {isListed: true}}, isLinked: true}
	return search.Explore(start, model(omitted).expand, wrongIncrement)
}

func TestNoIncrementIsWrong(t *testing.T) {
	result := explore("")
	t.Logf("%d states", result.StateCount)
	require.Empty(t, result.Traces)
}

func TestEachRuleIsNeeded(t *testing.T) {
	for _, omitted := range []rule{
		markOnReplay, markAdopted, markOpen, copyStartsFull, forgetWhenUnlisted, forgetAtPromotion, markChosen, flushAfterBackup,
		markUndecided, markReported,
	} {
		trace := explore(omitted).Traces[wrongIncrement]
		t.Logf("without %q: %s", omitted, trace)
		require.NotEmpty(t, trace, omitted)
	}
}
