package node

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"

	"twindisk/internal/platform/smallfile"
)

// maxHardwareIDSize holds a UUID and its line's end.
const maxHardwareIDSize = 64

// readHardwareID returns the firmware's UUID of this server, or an empty string if it has none. Only root may read it,
// so the service gets it from systemd as a credential.
func readHardwareID() string {
	directory := cmp.Or(os.Getenv("CREDENTIALS_DIRECTORY"), "/sys/class/dmi/id")
	text, _ := smallfile.Read(filepath.Join(directory, "product_uuid"), maxHardwareIDSize)
	return strings.ToLower(strings.TrimSpace(string(text)))
}
