package volumes_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
	"twindisk/test/pairtest"
)

func TestEachCreationTakesSizeLimitsAndSerialNumber(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 0, 1<<20)
	data, imagePath := pairtest.GenerateData(1, 1<<20), filepath.Join(t.TempDir(), "image.raw")
	require.NoError(t, os.WriteFile(imagePath, data, 0o600))
	require.NoError(t, os.WriteFile(p.GetImagePath(pairtest.A, "adopt"), data, 0o600))
	p.RequireRefusal(pairtest.A, "exceeds the requested size", "volume", "import", "import", imagePath, "--format", "raw", "--size", "4K")
	for index, arguments := range [][]string{{"adopt", "--if-not-exists"}, {"create", "--if-not-exists"}, {"import", imagePath, "--format", "raw"}} {
		name := arguments[0]
		command := slices.Concat([]string{"volume", name}, arguments, []string{"--size", "3M"})
		p.RequireRefusal(pairtest.A, "iops must be 0", append(command, "--iops", "1")...)
		p.RequireRefusal(pairtest.A, "serial number", append(command, "--serial", "a b")...)
		p.RequireRefusal(pairtest.A, "serial number", append(command, "--serial", "123456789012345678901")...)
		require.Len(t, p.GetStatus(pairtest.A).Volumes, index)
		for range 2 {
			p.RunCommand(pairtest.A, 0, append(command, "--serial", "disk+1", "--iops", "50000", "--bandwidth", "1G", "--burst", "5s")...)
		}
		expected := make([]byte, 3<<20)
		if name != "create" {
			copy(expected, data)
		}
		p.RequireContent(pairtest.A, name, 0, expected)
		p.RequireIdentical(name)
		volume := p.GetStatus(pairtest.B).Volumes[index]
		require.EqualValues(t, 3<<20, volume.ReadySize)
		require.Equal(t, "disk+1", volume.Serial)
		require.Equal(t, admin.Limits{IOPS: 50000, Bandwidth: 1 << 30, BurstSeconds: 5}, volume.Limits)
	}
}
