package libvirt

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNBDDiskMatchesTheSchemaOfTheInstalledLibvirt(t *testing.T) {
	disk, err := FormatNBDDisk("/run/twindisk/nbd.sock", "vm00+1f2e3d4c", "vda")
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "domain.xml")
	domain := `<domain type="qemu"><name>web</name><memory>65536</memory><os><type>hvm</type></os><devices>` + disk + "</devices></domain>"
	require.NoError(t, os.WriteFile(path, []byte(domain), 0o600))
	output, err := exec.Command("virt-xml-validate", path, "domain").CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestNBDReconnectNeedsLibvirt92(t *testing.T) {
	for version, expected := range map[string]bool{"8.10.0\n": false, "9.0.0\n": false, "9.2.0\n": true, "11.0.0\n": true, "": true} {
		require.Equal(t, expected, acceptsNBDReconnect(version), version)
	}
}
