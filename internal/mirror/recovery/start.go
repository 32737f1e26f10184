// Package recovery holds the three decision tables of docs/internals/architecture.md as pure functions.
//
// Each function has one case for each row of its table, in the table's order. The first matching row applies, and
// nothing revises its result. The model in spec/recoverymodel calls these functions, so run it after each change.
package recovery

// Image is what a node knows about one replica's image when it starts.
type Image struct {
	IsPresent           bool
	HasRecordedIdentity bool
}

// HasImageFailed is row 1 of table A, which applies to each replica. Nothing is written to an image that has failed.
func HasImageFailed(image Image) bool { return !image.IsPresent || !image.HasRecordedIdentity }

// Start is what a node knows at its start, or when its peer connects.
type Start struct {
	// IsPeerPromoted means that the peer was forcibly promoted, and that this node has not rejoined it.
	IsPeerPromoted bool
	// HasWitnessRecord is false if the witness is known to have no record of the pair.
	HasWitnessRecord bool

	// IsLogIntact is false if the log is lost, has a gap, shows a later condition than the state files, or has already
	// been found to be rolled back.
	IsLogIntact bool
	// HasKnownPositions is false if the log ends before a position that the run directory, the connected peer or the
	// witness knows to be durable.
	HasKnownPositions bool

	// IsListed and IsPeerListed describe the witness's record.
	IsListed, IsPeerListed bool
	IsConnected            bool
	// IsPeerRolledBack means that the connected peer's own result is RollBack.
	IsPeerRolledBack bool
	// MayExcludePeer is false from a reboot until table B has decided all open records of both nodes.
	MayExcludePeer bool
}

// StartAction is a result of table A for a node.
type StartAction uint8

const (
	// Wait applies if no row does. The node changes nothing.
	Wait StartAction = iota
	// AwaitAuthority overwrites nothing until a rejoin, or until the witness has a record again.
	AwaitAuthority
	// RollBack replays nothing, and makes the node no source. A listed peer compares everything with it.
	RollBack
	// Resync replays the log, and resyncs both dirty sets and the blocks of both logs' unretired records.
	Resync
	// Adopt replays the log, and adopts the records that only the peer has as open ones. Table B then decides each
	// block's newest record, unless both nodes have closed it.
	Adopt
	// DecideAlone replays the log, and applies table B to this node's copy, once the witness lists it alone.
	DecideAlone
)

// DecideStart is table A, from row 2.
func DecideStart(node Start) StartAction {
	switch {
	case node.IsPeerPromoted || !node.HasWitnessRecord: // Row 2.
		return AwaitAuthority
	case !node.IsLogIntact || !node.HasKnownPositions: // Row 3.
		return RollBack
	case !node.IsListed: // Row 4.
		return Resync
	case node.IsPeerListed && node.IsConnected && !node.IsPeerRolledBack: // Row 5.
		return Adopt
	case !node.IsPeerListed || node.MayExcludePeer || node.IsPeerRolledBack: // Row 6.
		return DecideAlone
	default:
		return Wait
	}
}
