package replica

import (
	"errors"

	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/volumestate"
)

// This file opens the replicas that 0.5.0 has left Outdated. That release did not log a change of the condition, and
// carried on after a failed store. So the state may say Outdated although the replica has later writes than its peer.

// checkStoredCondition follows the replay, and returns an error if the entries since the checkpoint contradict its condition.
func (r *Replica) checkStoredCondition(hasServedAlone, hasMissedWrite bool) error {
	switch condition := r.state.Condition; {
	case faultpoint.IsActive("log-contradicts-condition"):
	case condition == volumestate.Current && hasMissedWrite:
		return errors.New("the volume's checkpoint is that of a current replica, which has since missed a write")
	case condition == volumestate.Outdated && hasServedAlone && r.state.OwnSeriesStart == 0:
		return errors.New("the volume's checkpoint is that of an outdated replica, which has since served alone and connected")
	}
	return nil
}

// convertOutdated is a part of Open. It makes an Outdated replica the target of a full comparison, since 0.5.0 could lose its dirty marks.
func (r *Replica) convertOutdated(t *task.Task) error {
	if r.state.Condition != volumestate.Outdated {
		return nil
	}
	if r.state.OwnSeriesStart != 0 && !faultpoint.IsActive("stale-state-hides-service-alone") {
		return r.storeCondition(t, volumestate.Current) // Only a current replica serves alone, and only a connection ended that.
	}
	r.applyCondition(volumestate.Outdated)
	return nil
}
