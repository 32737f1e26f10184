package replication

import (
	"errors"
	"fmt"
	"slices"

	"twindisk/internal/mirror/recovery"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/replica"
)

// A listed node has every acknowledged write of every volume. So a node whose image alone fails is excluded.
// If both images fail, an exclusion would gain nothing, and only the request fails.

// errPeerImage marks a replica.ImageError of the peer.
var errPeerImage = errors.New("the peer's image cannot be written")

// errUnsyncedImage is the error of each side whose image cannot be synced.
var errUnsyncedImage = [2]error{
	local:  fmt.Errorf("%w: %w", errLocalWrite, &replica.ImageError{Cause: errors.New("the image cannot be synced")}),
	remote: convertStatus(wire.StatusImageError),
}

// isImageFailure reports that err, of either node, concerns only this volume.
func isImageFailure(err error) bool {
	return replica.IsImageError(err) || errors.Is(err, errPeerImage) || IsNoSpace(err)
}

// mayKeepRecordsOpen reports that the failure of an image may leave the open records of this job to a later one.
// Both nodes have them, so either can decide them alone. After an outage, neither may exclude the other until the resync has ended.
func (r *reconciliation) mayKeepRecordsOpen(isFull bool) bool {
	return (!r.volume.comparison.isFinished || isFull) && !r.job.isForGuest && r.roles == [2]recovery.PeerRole{recovery.PeerListed, recovery.PeerListed}
}

// excludeUnsyncedImage fails the node that alone cannot sync its copy, if the other is a source.
func (r *reconciliation) excludeUnsyncedImage() error {
	isFailed := func(s side) bool {
		isVolatile := func(s side) bool {
			return slices.ContainsFunc(r.copies[s], func(found replica.Copy) bool { return found.MayBeVolatile })
		}
		return isVolatile(s) && !isVolatile(s.getOpposite()) && r.roles[s.getOpposite()] == recovery.PeerListed
	}
	switch {
	case r.caller == nil || r.mayKeepRecordsOpen(false):
	case isFailed(remote):
		r.caller.fail(errUnsyncedImage[remote])
		return errLinkLost
	case isFailed(local) && !r.volume.policy.IsSoleAuthority:
		return r.volume.handleDiskError(errUnsyncedImage[local])
	}
	return nil
}
