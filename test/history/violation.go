package history

import (
	"fmt"
	"slices"
	"time"
)

// Rule names the promise that a Violation breaks.
type Rule string

// The rules that this package checks.
const (
	LostWrite            Rule = "lost-write"
	LostDurableWrite     Rule = "lost-durable-write"
	InventedData         Rule = "invented-data"
	UnstableData         Rule = "unstable-data"
	TwoWriters           Rule = "two-writers"
	EpochOrder           Rule = "epoch-order"
	DifferentCopies      Rule = "different-copies"
	UnreportedDivergence Rule = "unreported-divergence"
	FalseDivergence      Rule = "false-divergence"
	ProtocolError        Rule = "protocol-error"
)

// The bounds of a Checker's findings. Further violations are dropped, and further
// rollbacks become violations.
const (
	maxViolationCount = 20
	maxRollbackCount  = 100_000
)

// Violation is evidence of a broken promise.
type Violation struct {
	Rule   Rule   `json:"rule"`
	Volume string `json:"volume"`
	Detail string `json:"detail"`
}

func (v Violation) Error() string { return fmt.Sprintf("%s on %s: %s", v.Rule, v.Volume, v.Detail) }

// Rollback is the loss of an acknowledged write that was not known to be durable. It is
// a violation unless both nodes lost power between From and To.
type Rollback struct {
	Violation
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// Findings is what a Checker has found so far.
type Findings struct {
	Violations []Violation `json:"violations"`
	Rollbacks  []Rollback  `json:"rollbacks"`
}

// ListViolations returns the violations, and the rollbacks that none of powerLosses
// explains. Each power loss is of both nodes, and its time is accurate within tolerance.
func (f Findings) ListViolations(powerLosses []time.Time, tolerance time.Duration) []Violation {
	violations := slices.Clone(f.Violations)
	for _, rollback := range f.Rollbacks {
		if !slices.ContainsFunc(powerLosses, func(loss time.Time) bool {
			return loss.After(rollback.From.Add(-tolerance)) && loss.Before(rollback.To.Add(tolerance))
		}) {
			violations = append(violations, rollback.Violation)
		}
	}
	return violations
}

// GetFindings returns the findings so far.
func (c *Checker) GetFindings() Findings {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return Findings{slices.Clone(c.findings.Violations), slices.Clone(c.findings.Rollbacks)}
}

func (c *Checker) addViolation(rule Rule, format string, arguments ...any) {
	if len(c.findings.Violations) < maxViolationCount {
		c.findings.Violations = append(c.findings.Violations, c.newViolation(rule, fmt.Sprintf(format, arguments...)))
	}
}

func (c *Checker) newViolation(rule Rule, detail string) Violation {
	return Violation{rule, c.volume, time.UnixMicro(c.time).UTC().Format("15:04:05.000000 ") + detail}
}

// addRollback records that a write submitted at Unix microsecond from is missing now.
// Rollbacks of the same 100 ms of writes, found in the same second, count once.
func (c *Checker) addRollback(rule Rule, from int64, describe func() string) {
	key := [2]int64{from / 100_000, c.time / 1_000_000}
	switch {
	case c.rollbackKeys[key]:
	case len(c.findings.Rollbacks) == maxRollbackCount:
		c.addViolation(rule, "more than %d rollbacks: %s", maxRollbackCount, describe())
	default:
		c.rollbackKeys[key] = true
		rollback := Rollback{c.newViolation(rule, describe()), time.UnixMicro(from), time.UnixMicro(c.time)}
		c.findings.Rollbacks = append(c.findings.Rollbacks, rollback)
	}
}
