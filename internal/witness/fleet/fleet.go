// Package fleet judges the health of every pair from what its nodes publish at the witness.
package fleet

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/witness"
)

// silenceTimeout is the age at which a summary no longer counts. It allows for
// several missed publications and for clock skew.
const silenceTimeout = 6 * witness.StatusInterval

// Health is a pair's worst condition.
type Health string

// The values of Health.
const (
	Silent     Health = "silent"
	NotServing Health = "not-serving"
	Diverged   Health = "diverged"
	VMFault    Health = "vm-fault"
	Degraded   Health = "degraded"
	Resyncing  Health = "resyncing"
	Warning    Health = "warning"
	Healthy    Health = "healthy"
)

var worstFirst = []Health{Silent, NotServing, Diverged, VMFault, Degraded, Resyncing, Warning, Healthy}

// Pair is the state of one pair.
type Pair struct {
	Name   string `json:"pair"`
	Health Health `json:"health"`
	Term   uint64 `json:"term"`
	// Primary is nil if the witness has no record of the pair.
	Primary *block.NodeID `json:"primary"`
	// PrimaryAddress is the primary's host name or IP address, or empty if no node has reported it.
	PrimaryAddress string   `json:"primary_address"`
	Problems       []string `json:"problems"`
	// Warnings holds those of the nodes, which do not change Health.
	Warnings []string `json:"warnings"`
	Usage
	// Nodes holds the last summaries of a and b, or nil.
	Nodes [2]*witness.Summary `json:"nodes"`
}

// Report lists every pair, worst first.
type Report struct {
	Pairs []Pair `json:"pairs"`
	// PairCount and UnhealthyCount include the pairs that Select has removed.
	PairCount      int `json:"pair_count"`
	UnhealthyCount int `json:"unhealthy_count"`
	// IsWitnessFull means that the witness refuses writes, so the summaries are old and no pair can fail over.
	IsWitnessFull bool `json:"is_witness_full"`
	// WitnessProblem names the members of the witness that do not answer.
	WitnessProblem string `json:"witness_problem,omitzero"`
}

// BuildReport judges entries at the time now.
func BuildReport(entries []witness.PairEntry, now time.Time) Report {
	report := Report{Pairs: make([]Pair, len(entries)), PairCount: len(entries)}
	for index, entry := range entries {
		report.Pairs[index] = assessPair(entry, now)
		if report.Pairs[index].Health != Healthy {
			report.UnhealthyCount++
		}
	}
	slices.SortFunc(report.Pairs, func(left, right Pair) int {
		return cmp.Or(compareHealth(left.Health, right.Health), strings.Compare(left.Name, right.Name))
	})
	return report
}

func compareHealth(left, right Health) int {
	return slices.Index(worstFirst, left) - slices.Index(worstFirst, right)
}

func assessPair(entry witness.PairEntry, now time.Time) Pair {
	pair := Pair{
		Name: entry.Pair, Health: Healthy, Term: entry.Record.Term, Nodes: entry.Summaries,
		Problems: []string{}, Warnings: []string{},
	}
	if entry.Err != nil {
		pair.addProblem(Warning, entry.Err.Error())
	}
	var current []*witness.Summary
	for index, summary := range entry.Summaries {
		switch node := block.NodeID(index); {
		case summary == nil:
			pair.addProblem(Degraded, fmt.Sprintf("node %s has never reported", node))
		case now.Sub(summary.Time) > silenceTimeout:
			pair.addProblem(Degraded, fmt.Sprintf("node %s has been silent for %v", node, now.Sub(summary.Time).Round(time.Second)))
		case summary.Time.Sub(now) > silenceTimeout:
			pair.addProblem(Degraded, fmt.Sprintf("the clock of node %s is %v ahead", node, summary.Time.Sub(now).Round(time.Second)))
		default:
			current = append(current, summary)
		}
	}
	if entry.Record.Term != 0 {
		pair.Primary, pair.PrimaryAddress = &entry.Record.Primary, findHost(entry.Summaries, entry.Record.Primary)
	}
	pair.Usage = sumUsage(current)
	if len(current) == 0 {
		pair.Health = Silent
		return pair
	}
	if !slices.ContainsFunc(current, func(summary *witness.Summary) bool { return summary.Serving }) {
		pair.addProblem(NotServing, "no node serves guests")
	}
	switch {
	case slices.ContainsFunc(current, func(summary *witness.Summary) bool { return summary.State == admin.Resyncing }):
		pair.addProblem(Resyncing, "a resync is running")
	case entry.Record.Term == 0 && entry.Err != nil:
		pair.addProblem(Degraded, "the record is unknown")
	case entry.Record.Term == 0:
		pair.addProblem(Degraded, "the witness has no record")
	case entry.Record.Degraded:
		pair.addProblem(Degraded, fmt.Sprintf("node %s is excluded", entry.Record.Primary.Peer()))
	}
	for node, summary := range entry.Summaries {
		if slices.Contains(current, summary) {
			pair.assessSummary(block.NodeID(node), summary)
		}
	}
	return pair
}

// findHost returns the host at which node listens or, if it listens on every address, the one that its peer dials.
func findHost(summaries [2]*witness.Summary, node block.NodeID) string {
	if own := summaries[node]; own != nil {
		if host, _, _ := net.SplitHostPort(own.ListenAddress); host != "" && !net.ParseIP(host).IsUnspecified() {
			return host
		}
	}
	if peer := summaries[node.Peer()]; peer != nil {
		host, _, _ := net.SplitHostPort(peer.PeerAddress)
		return host
	}
	return ""
}

func (p *Pair) assessSummary(node block.NodeID, summary *witness.Summary) {
	nameNode := func(text string) string { return fmt.Sprintf("node %s: %s", node, text) }
	if summary.UnrepairedDivergences > 0 {
		p.addProblem(Diverged, fmt.Sprintf("unrepaired divergences: %d", summary.UnrepairedDivergences))
	}
	if summary.IsChecking {
		p.addProblem(Warning, "the images are being checked: keep both nodes running")
	}
	if summary.VerifyOverdue {
		p.addProblem(Warning, "verify is overdue")
	}
	if summary.CertificateWarning != "" {
		p.addProblem(Warning, nameNode(summary.CertificateWarning))
	}
	health := Warning
	if summary.HasVMProblem {
		health = VMFault
	}
	for _, problem := range append([]string{summary.Problem}, summary.Problems...) {
		if problem != "" {
			p.addProblem(health, nameNode(problem))
		}
	}
	if !summary.CanFailOver && p.Health == Healthy {
		p.addProblem(Warning, "cannot fail over")
	}
	for _, warning := range summary.Warnings {
		if warning != summary.CertificateWarning {
			p.Warnings = append(p.Warnings, nameNode(warning))
		}
	}
}

func (p *Pair) addProblem(health Health, problem string) {
	if compareHealth(health, p.Health) < 0 {
		p.Health = health
	}
	if !slices.Contains(p.Problems, problem) {
		p.Problems = append(p.Problems, problem)
	}
}

// WriteTable writes one line per pair, and a total.
func (r Report) WriteTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PAIR\tHEALTH\tPRIMARY\tADDRESS\tTERM\tVERSION\tFREE\tPROMISED\tVMS\tIOPS\tWRITE P99\tPROBLEMS")
	for _, pair := range r.Pairs {
		findings := slices.Clone(pair.Problems)
		for _, warning := range pair.Warnings {
			findings = append(findings, "warning on "+warning)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%s\t%s\n", pair.Name, pair.Health, formatNode(pair.Primary), escapeCell(pair.PrimaryAddress), pair.Term,
			pair.formatCells(), escapeCell(strings.Join(findings, "; ")))
	}
	fmt.Fprintf(table, "\n%d of %d pairs are healthy.\n", r.PairCount-r.UnhealthyCount, r.PairCount)
	return table.Flush()
}

func formatNode(node *block.NodeID) string {
	if node == nil {
		return "-"
	}
	return node.String()
}

// escapeCell escapes the control characters of a text that comes from another host. An empty text becomes "-".
func escapeCell(text string) string {
	quoted := strings.ReplaceAll(strconv.Quote(cmp.Or(text, "-")), `\"`, `"`)
	return quoted[1 : len(quoted)-1]
}
