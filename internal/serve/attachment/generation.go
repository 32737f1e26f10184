package attachment

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// Generation numbers the grants of one volume. A generation ends when the next begins, and is never revived.
type Generation struct {
	// Term is the term in which this node became the volume's host.
	Term    uint64 `json:"term"`
	Counter uint64 `json:"counter"`
}

// Stamp proves a generation. A vhost-user front end keeps it in its in-flight region.
// It holds a digest of the pair, the volume and the term, and then the counter.
type Stamp [16]byte

const stampDigestSize = 8

func (r *Registry) encodeStamp(generation Generation) Stamp {
	digest := sha256.Sum256(fmt.Appendf(nil, "%s/%d/%d", r.options.PairID, r.options.VolumeID, generation.Term))
	return Stamp(binary.BigEndian.AppendUint64(digest[:stampDigestSize], generation.Counter))
}

// decodeStamp returns the counter of a stamp of this volume and of the current term.
func (r *Registry) decodeStamp(stamp Stamp) (counter uint64, isValid bool) {
	if stamp == r.computeFormat1Stamp() {
		return 0, !r.options.IsNameReused
	}
	current := r.encodeStamp(r.record.Generation)
	return binary.BigEndian.Uint64(stamp[stampDigestSize:]), bytes.HasPrefix(stamp[:], current[:stampDigestSize])
}
