package replica

import "twindisk/internal/base/task"

// PermitOverwrite follows the Recover of a replaced image that an operator has accepted.
// It durably records that the next resync need not keep that image's bytes.
func (r *Replica) PermitOverwrite(t *task.Task) error {
	r.state.IsOverwritePermitted = true
	return r.StoreSnapshot(t)
}
