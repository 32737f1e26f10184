// Package chains_test runs the `backup` commands on real pairs, and reads their files with qemu-img.
package chains_test

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/backup"
	"twindisk/test/pairtest"
	"twindisk/test/program"
)

const nodeA, nodeB = pairtest.A, pairtest.B

// volumeSize ends within a cluster.
const volumeSize = 16<<20 + block.Size

func TestMain(m *testing.M) { pairtest.RunTests(m, program.PowerLoss) }

// fixture is a pair with the volumes vm00 and vm01, and a directory for their backups.
type fixture struct {
	*pairtest.Pair
	t         *testing.T
	random    *rand.Rand
	primary   block.NodeID
	directory string
	// contents has what each volume must hold.
	contents map[string][]byte
}

func startFixture(t *testing.T, seed uint64, configure ...func(*config.Node)) *fixture {
	t.Parallel()
	f := &fixture{
		Pair: pairtest.Start(t, 1, volumeSize, configure...), t: t, random: rand.New(rand.NewPCG(seed, 0)),
		directory: filepath.Join(t.TempDir(), "-back ups,:"),
		contents:  map[string][]byte{"vm00": make([]byte, volumeSize), "vm01": make([]byte, 1<<20)},
	}
	f.RunCommand(nodeA, 0, "volume", "create", "vm01", "--size", "1M")
	f.write("vm00", 0, pairtest.GenerateData(seed, 8<<20))
	return f
}

func (f *fixture) write(name string, offset int64, data []byte) {
	f.WriteVolume(f.primary, name, offset, data)
	copy(f.contents[name][offset:], data)
}

// changeVolumes sends writes, zeroings and discards of 512 bytes to 1 MiB.
func (f *fixture) changeVolumes() {
	for _, name := range []string{"vm00", "vm01"} {
		disk, content, ctx := f.OpenDisk(f.primary, name), f.contents[name], f.t.Context()
		for range 12 {
			offset := f.random.IntN(len(content)/512) * 512
			data := content[offset:min(len(content), offset+512<<f.random.IntN(12))]
			switch f.random.IntN(5) {
			case 0:
				clear(data)
				require.NoError(f.t, disk.WriteZeroes(ctx, int64(offset), int64(len(data))))
			case 1:
				require.NoError(f.t, disk.Discard(ctx, int64(offset), int64(len(data))))
				require.NoError(f.t, disk.Read(ctx, int64(offset), data))
			default:
				copy(data, pairtest.GenerateData(f.random.Uint64(), len(data)))
				require.NoError(f.t, disk.Write(ctx, int64(offset), data))
			}
		}
		require.NoError(f.t, disk.Flush(ctx))
		disk.Close()
	}
}

// listCreateArguments has a --max-delay that a busy machine does not reach.
func (f *fixture) listCreateArguments(flags ...string) []string {
	return append([]string{"backup", "create", f.directory, "vm00", "vm01", "--max-delay", "25s"}, flags...)
}

func (f *fixture) parseBackups(output []byte) []backup.Backup {
	var result struct{ Backups []backup.Backup }
	require.NoError(f.t, json.Unmarshal(output, &result))
	return result.Backups
}

func (f *fixture) listBackups() []backup.Backup {
	return f.parseBackups(f.RunCommand(f.primary, 0, "backup", "list", f.directory, "--json"))
}

func (f *fixture) getImagePath(name, backupTime string) string {
	return filepath.Join(f.directory, name, backupTime+".qcow2")
}

func (f *fixture) runTool(name string, arguments ...string) string {
	f.t.Helper()
	output, err := exec.CommandContext(f.t.Context(), name, arguments...).CombinedOutput()
	require.NoError(f.t, err, "%s %q: %s", name, arguments, output)
	return string(output)
}

// createBackup requires that qemu-img reads each new file as the volume's content, with its size.
func (f *fixture) createBackup(flags ...string) backup.Backup {
	f.t.Helper()
	created := f.parseBackups(f.RunCommand(f.primary, 0, f.listCreateArguments(append(flags, "--json")...)...))[0]
	f.requireImages(created, f.contents)
	return created
}

func (f *fixture) requireImages(created backup.Backup, contents map[string][]byte) {
	f.t.Helper()
	expectedPath := filepath.Join(f.directory, "..", "expected.raw")
	for name, content := range contents {
		require.NoError(f.t, os.WriteFile(expectedPath, content, 0o600))
		path := f.getImagePath(name, created.Time)
		require.Equal(f.t, "Images are identical.\n", f.runTool("qemu-img", "compare", "-F", "raw", path, expectedPath))
		f.runTool("qemu-img", "check", path)
	}
}

func (f *fixture) copyContents() map[string][]byte {
	contents := map[string][]byte{}
	for name, content := range f.contents {
		contents[name] = append([]byte(nil), content...)
	}
	return contents
}

func (f *fixture) requireVolumes(suffix string, contents map[string][]byte) {
	f.t.Helper()
	for name, content := range contents {
		f.RequireContent(f.primary, name+suffix, 0, content)
	}
}

// startSlowBackup returns once a backup is writing its first file, which takes it minutes.
func (f *fixture) startSlowBackup() *pairtest.Command {
	command := f.StartCommand(f.primary, f.listCreateArguments("--full", "--rate", "16K")...)
	f.WaitUntil("the backup copies", func() bool {
		entries, _ := os.ReadDir(filepath.Join(f.directory, "vm00"))
		return len(entries) > 0 && strings.HasSuffix(entries[len(entries)-1].Name(), ".partial")
	})
	return command
}

// requireNoLeftovers requires that the pair and the directory hold only what the complete backups need.
func (f *fixture) requireNoLeftovers() {
	f.t.Helper()
	require.Empty(f.t, f.GetStatus(f.primary).Snapshots)
	require.Empty(f.t, f.runTool("find", f.directory, "-name", "*.partial", "-o", "-perm", "/077"))
	bitmaps, err := f.GetService(f.primary).ListBitmaps(f.t.Context())
	require.NoError(f.t, err)
	backups := f.listBackups()
	for _, bitmap := range bitmaps {
		require.Equal(f.t, backups[len(backups)-1].Bitmap, bitmap.Name)
	}
}
