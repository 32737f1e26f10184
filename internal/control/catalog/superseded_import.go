package catalog

import (
	"fmt"

	"twindisk/internal/base/task"
	"twindisk/internal/storage/format4/logstate"
)

// checkSupersededImport refuses to replace a sole node's import with the peer's copy, unless the replica confirms that it is unfinished.
// Otherwise the node's entry local may be from a stale catalog, and the image may hold guests' writes that the peer lacks.
func (c *Catalog) checkSupersededImport(t *task.Task, volume Volume, local Entry) error {
	if !c.isSoleReplica || !local.IsImporting || !volume.IsOffline() && volume.GetStage(t) == logstate.Unfinished {
		return nil
	}
	path := c.getImagePath(local)
	info, err := c.statFile(t, path)
	if err != nil {
		return err
	}
	if isAccepted, err := c.useAcceptance(t, info); err != nil || isAccepted {
		return err
	}
	return fmt.Errorf("volume %s: %s on node %s is listed as an unfinished import, but may hold later writes that the peer lacks: "+
		"save it, then let the peer's copy replace it with `twindisk volume accept-image %[2]s` on that node", local.Name, path, c.Self)
}
