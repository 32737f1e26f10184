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

// maxViolationCount bounds a Checker's violations. Further ones are dropped.
const maxViolationCount = 20

// Violation is evidence of a broken promise.
type Violation struct {
	Rule   Rule   `json:"rule"`
	Volume string `json:"volume"`
	Detail string `json:"detail"`
}

func (v Violation) Error() string { return fmt.Sprintf("%s on %s: %s", v.Rule, v.Volume, v.Detail) }

// ListViolations returns the violations so far.
func (c *Checker) ListViolations() []Violation {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.violations)
}

func (c *Checker) addViolation(rule Rule, format string, arguments ...any) {
	if len(c.violations) < maxViolationCount {
		detail := time.UnixMicro(c.time).UTC().Format("15:04:05.000000 ") + fmt.Sprintf(format, arguments...)
		c.violations = append(c.violations, Violation{rule, c.volume, detail})
	}
}
