package node

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"

	"twindisk/internal/control/admin"
	"twindisk/internal/platform/smallfile"
)

// host implements pair.Host.
type host struct {
	vms   *vmManager
	space *spaceMonitor
}

func (h host) DescribeHost() admin.Host {
	description := h.vms.describeHost()
	description.Space = h.space.getSpace()
	return description
}

// SetQuorum leaves per-VM hooks to the holder.Supervisor, which also knows a secondary's quorum.
func (h host) SetQuorum(hasQuorum bool) {
	if !h.vms.isPerVM.Load() {
		h.vms.hooks.SetQuorum(hasQuorum)
	}
}

func (h host) AreGuestsSuspended() bool { return h.vms.hooks.AreGuestsSuspended() }

// maxHardwareIDSize holds a UUID and its line's end.
const maxHardwareIDSize = 64

// readHardwareID returns the firmware's UUID of this server, or an empty string if it has none. Only root may read it,
// so the service gets it from systemd as a credential.
func readHardwareID() string {
	directory := cmp.Or(os.Getenv("CREDENTIALS_DIRECTORY"), "/sys/class/dmi/id")
	text, _ := smallfile.Read(filepath.Join(directory, "product_uuid"), maxHardwareIDSize)
	return strings.ToLower(strings.TrimSpace(string(text)))
}
