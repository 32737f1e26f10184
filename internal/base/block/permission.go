package block

// Permission is what a node may do for guests.
type Permission struct {
	// Serve allows guest requests.
	Serve bool
	// IsStandalone allows them without the peer.
	IsStandalone bool
	// IsSoleAuthority means that the peer could not take over, so each write is closed before it is acknowledged.
	IsSoleAuthority bool
}
