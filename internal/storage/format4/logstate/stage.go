package logstate

// Stage says whether guests could ever use a replica's volume. The values are stored.
type Stage uint8

// The values of Stage.
const (
	// UnknownStage is that of metadata that was lost, is of an earlier format, or was created for a copy of the peer's content.
	UnknownStage Stage = iota
	// Unfinished means that the replica was created for a creation, adoption or import, whose end it has not seen.
	Unfinished
	// Finished precedes the first write of a guest.
	Finished
)
