package world

import "slices"

// A node reads a lane only once it has sent or expects a payload there. So the reset of an unused lane ends its link at the first payload, however late that is.

// mainLinkID identifies the main connection of a link. Its lanes have the higher IDs.
const mainLinkID = 1

// ResetLane is ResetRandomConnection for the first lane of the open link. It returns false if there is none.
func (n *Network) ResetLane() bool {
	endpoints := n.listOpenEndpoints()
	index := slices.IndexFunc(endpoints, func(end *endpoint) bool { return end.header.LinkID == mainLinkID+1 })
	if index >= 0 {
		n.resetConnection(endpoints[index])
	}
	return index >= 0
}

// EndLinksOfUnusedResetLanes resets the main connection of each open link with a lane that was reset, and to which neither node has ever written.
func (n *Network) EndLinksOfUnusedResetLanes() {
	lanes := n.resetLanes
	n.resetLanes = nil
	for _, lane := range lanes {
		endpoints := n.listOpenEndpoints()
		index := slices.IndexFunc(endpoints, func(end *endpoint) bool {
			return end.header.ControlID == lane.header.ControlID && end.header.LinkID == mainLinkID
		})
		if index >= 0 && !lane.hasWritten && !lane.peer.hasWritten {
			n.resetConnection(endpoints[index])
		}
	}
}
