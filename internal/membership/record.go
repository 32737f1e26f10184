// Package membership decides which node of a pair may serve. It is a pure state
// machine: events and time go in, and actions come out.
package membership

import "fmt"

// Node identifies one of the two nodes of a pair.
type Node uint8

// The two nodes of a pair.
const (
	NodeA Node = iota
	NodeB
)

// Peer returns the other node.
func (n Node) Peer() Node { return 1 - n }

func (n Node) String() string { return string(rune('a' + n)) }

// MarshalText encodes the node as "a" or "b".
func (n Node) MarshalText() ([]byte, error) { return []byte(n.String()), nil }

// UnmarshalText decodes "a" or "b".
func (n *Node) UnmarshalText(text []byte) error {
	switch string(text) {
	case "a":
		*n = NodeA
	case "b":
		*n = NodeB
	default:
		return fmt.Errorf(`node must be "a" or "b", got %q`, text)
	}
	return nil
}

// Record is the witness's view of a pair. The zero Record means that none exists.
type Record struct {
	// PairID is drawn when the record is first created, and tells a foreign disk or record from an old one.
	PairID string `json:"pair_id"`
	// Term increases with every change.
	Term    uint64 `json:"term"`
	Primary Node   `json:"primary"`
	// Degraded means that only the primary is in sync. Otherwise both nodes are.
	Degraded bool `json:"degraded"`
	// Disks holds the UUID of each node's disk when it was last in sync.
	Disks [2]string `json:"disks"`
	// Tenure is the term in which Primary last became primary.
	Tenure uint64 `json:"tenure"`
	// ForcedTerm is the term of the latest forced promotion, or 0.
	ForcedTerm uint64 `json:"forced_term"`
}

// Checkpoint states that a disk has durably reached a checkpoint number.
type Checkpoint struct {
	Disk   string `json:"disk"`
	Number uint64 `json:"number"`
}

// ReportCounts holds how many status reports the witness has received from each node.
// The counts fall only if the witness loses data.
type ReportCounts [2]int64

// Covers reports whether no count is below that in other.
func (c ReportCounts) Covers(other ReportCounts) bool {
	return c[NodeA] >= other[NodeA] && c[NodeB] >= other[NodeB]
}

// Snapshot is one linearizable read of a pair's keys at the witness.
type Snapshot struct {
	Record Record
	// Checkpoints holds what each node last published.
	Checkpoints  [2]Checkpoint
	ReportCounts ReportCounts
}

// Witness is the tiebreaker of one pair. Its methods block for a bounded time,
// and any goroutine may call them.
type Witness interface {
	// Read returns the current snapshot.
	Read() (Snapshot, error)
	// Swap replaces the record with next if it equals expected and the report counts cover
	// minCounts, and returns the snapshot after the attempt. After an error the swap may still take effect.
	Swap(expected, next Record, minCounts ReportCounts) (Snapshot, error)
	// PublishCheckpoint stores node's checkpoint under that node's own key.
	PublishCheckpoint(node Node, checkpoint Checkpoint) error
}
