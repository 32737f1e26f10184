// Package search explores every state of a model breadth first, so each counterexample is a shortest one.
package search

import (
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
)

// Visitor receives the steps that are possible in one state. format and arguments name a step in a trace.
type Visitor[State comparable] interface {
	// Step leads to next.
	Step(next State, format string, arguments ...any)
	// Stop ends a history with an outcome, such as a violation.
	Stop(outcome, format string, arguments ...any)
}

// Result describes a finished search.
type Result struct {
	StateCount int
	// Traces holds the shortest trace of each outcome.
	Traces map[string]string
}

// origin identifies a step by the index of its state, and its ordinal among that state's steps.
type origin struct{ parent, ordinal int32 }

type explorer[State comparable] struct {
	seed maphash.Seed
	// visited holds 64-bit hashes, so a search of 10^8 states misses one with a probability below 0.1%.
	visited  map[uint64]struct{}
	origins  []origin
	current  origin
	frontier []State
	outcomes map[string]origin
}

func (e *explorer[State]) Step(next State, _ string, _ ...any) {
	e.current.ordinal++
	hash := maphash.Comparable(e.seed, next)
	if _, isVisited := e.visited[hash]; !isVisited {
		e.visited[hash] = struct{}{}
		e.frontier, e.origins = append(e.frontier, next), append(e.origins, e.current)
	}
}

func (e *explorer[State]) Stop(outcome, _ string, _ ...any) {
	e.current.ordinal++
	if _, isKnown := e.outcomes[outcome]; !isKnown {
		e.outcomes[outcome] = e.current
	}
}

// Explore visits every state that expand reaches from start, or ends early once it has found one of finalOutcomes.
// expand must be deterministic.
func Explore[State comparable](start State, expand func(*State, Visitor[State]), finalOutcomes ...string) Result {
	e := &explorer[State]{seed: maphash.MakeSeed(), visited: map[uint64]struct{}{}, outcomes: map[string]origin{}}
	e.current.parent = -1
	e.Step(start, "")
	isFound := func(outcome string) bool { return e.outcomes[outcome] != origin{} }
	for len(e.frontier) > 0 && !slices.ContainsFunc(finalOutcomes, isFound) {
		states := e.frontier
		e.frontier = nil
		for index := range states {
			e.current = origin{parent: e.current.parent + 1}
			expand(&states[index], e)
		}
	}
	result := Result{StateCount: len(e.origins), Traces: map[string]string{}}
	for outcome, last := range e.outcomes {
		result.Traces[outcome] = e.formatTrace(start, expand, last)
	}
	return result
}

// selector keeps the step with one ordinal.
type selector[State comparable] struct {
	remainingCount int32
	next           State
	name           string
}

func (s *selector[State]) Step(next State, format string, arguments ...any) {
	s.remainingCount--
	if s.remainingCount == 0 {
		s.next, s.name = next, fmt.Sprintf(format, arguments...)
	}
}

func (s *selector[State]) Stop(_, format string, arguments ...any) {
	s.Step(s.next, format, arguments...)
}

func (e *explorer[State]) formatTrace(state State, expand func(*State, Visitor[State]), last origin) string {
	var ordinals []int32
	for step := last; step.parent >= 0; step = e.origins[step.parent] {
		ordinals = append(ordinals, step.ordinal)
	}
	var names []string
	for _, ordinal := range slices.Backward(ordinals) {
		selected := &selector[State]{remainingCount: ordinal}
		expand(&state, selected)
		state, names = selected.next, append(names, selected.name)
	}
	return strings.Join(names, " ")
}
