package block

import "fmt"

// NodeID identifies one of the two nodes of a pair.
type NodeID uint8

// The two nodes of a pair.
const (
	NodeA NodeID = iota
	NodeB
)

// Peer returns the other node.
func (n NodeID) Peer() NodeID { return 1 - n }

func (n NodeID) String() string { return string(rune('a' + n)) }

// MarshalText encodes the node as "a" or "b".
func (n NodeID) MarshalText() ([]byte, error) { return []byte(n.String()), nil }

// UnmarshalText decodes "a" or "b".
func (n *NodeID) UnmarshalText(text []byte) error {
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
