package node

import (
	"fmt"

	"twindisk/internal/attachment"
	"twindisk/internal/export"
)

// QEMU's user needs the NBD socket's group, and one socket serves all volumes. So for every user
// but root and the node's own, a volume's qualified name is the secret that gives access to it.

// restrictedOpenRate bounds the guesses at a qualified name per second. restrictedOpenBurst lets all disks of a node reconnect at once.
const restrictedOpenRate, restrictedOpenBurst = 50, 4096

// checkPlainName decides whether a restricted user may open volume by its plain name. The definition
// of a VM may have that name for a volume of an earlier format. It then gets what the plain vhost-user socket gives.
func checkPlainName(volume export.Volume, client attachment.Client, isSnapshot bool) error {
	if volume.PrecedesFormat4 && client.IsHypervisor && !isSnapshot {
		return nil
	}
	return fmt.Errorf("only root and the node's user may open volume %s by its plain name: use the qualified name from `twindisk volume list --json`", volume.Name)
}
