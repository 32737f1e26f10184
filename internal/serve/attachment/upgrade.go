package attachment

import (
	"crypto/sha256"
	"fmt"
	"os"
)

// A VM keeps running while its daemon is upgraded from format 1. That format had one
// stamp per term, which stands for counter 0, and named the VM in a file beside its socket.

func (r *Registry) computeFormat1Stamp() Stamp {
	digest := sha256.Sum256(fmt.Appendf(nil, "%s/%d", r.options.PairID, r.options.Term))
	return Stamp(digest[:])
}

// ImportFormat1Record makes the VM that the file at path names the owner, and removes the file.
func (r *Registry) ImportFormat1Record(path string) {
	content, err := os.ReadFile(path)
	if err != nil {
		return
	}
	defer os.Remove(path)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var pid int
	stamp := r.computeFormat1Stamp()
	if _, err := fmt.Sscanf(string(content), fmt.Sprintf("tenure=%x pid=%%d", stamp[:]), &pid); err == nil && r.record.Generation.Counter == 0 {
		// The file has no start time. Without IsHypervisor, a reused process ID reserves the volume only briefly.
		r.record.Owner, r.record.StaysOff = &owner{Process: IdentifyClient(pid).Process}, true
		r.storeOrWarn()
	}
}
