package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/envelope"
	"twindisk/test/simulation/world"
)

const testPath = "/file"

// fixture is a simulated host with one metadata file.
type fixture struct {
	*testing.T
	world     *world.World
	host      *world.Host
	scheduler *task.Scheduler
	files     store.FileSystem
	file      store.File
}

func newFixture(t *testing.T, seed uint64) *fixture {
	config := world.DefaultConfig()
	config.TornWriteRate = 0.9
	f := &fixture{T: t, world: world.New(seed, config)}
	f.host = f.world.Hosts[0]
	return f
}

// runFor starts a process that runs body, cuts its power when body ends or after timeout, and reports whether body ended.
func (f *fixture) runFor(timeout time.Duration, body func(t *task.Task)) (isDone bool) {
	process := f.host.StartProcess()
	f.scheduler = task.NewScheduler(process.NewExecutor())
	var err error
	f.files = process.FileSystem()
	f.file, err = f.files.Open(testPath, true, f.scheduler.Executor)
	require.NoError(f, err)
	f.scheduler.Post(func() { f.scheduler.Go(func(t *task.Task) { body(t); isDone = true }) })
	f.world.RunUntil(timeout, func() bool { return isDone })
	f.host.PowerOff()
	f.scheduler.Abandon()
	return isDone
}

func (f *fixture) run(body func(t *task.Task)) { require.True(f, f.runFor(time.Hour, body)) }

var validEntry = CatalogEntry{ID: 1, VolumeSpec: admin.VolumeSpec{Name: "vm00", Size: block.Size, Provisioning: admin.Thick}}

func TestCatalogRejectsBadEntries(t *testing.T) {
	require.NoError(t, validEntry.Validate())
	for name, edit := range map[string]func(*CatalogEntry){
		"path in name":   func(e *CatalogEntry) { e.Name = "../vm00" },
		"newline":        func(e *CatalogEntry) { e.Name = "vm00\n" },
		"unaligned size": func(e *CatalogEntry) { e.Size++ },
		"huge size":      func(e *CatalogEntry) { e.Size = MaxVolumeSize + block.Size },
		"ready size":     func(e *CatalogEntry) { e.ReadySize = 2 * e.Size },
		"provisioning":   func(e *CatalogEntry) { e.Provisioning = "" },
		"relative path":  func(e *CatalogEntry) { e.Paths[1] = "image" },
	} {
		entry := validEntry
		edit(&entry)
		require.Error(t, Catalog{}.With(entry).Validate(), name)
	}
}

// FuzzParsers puts its input into an envelope, so that it reaches the parsers behind the checksum.
func FuzzParsers(f *testing.F) {
	for _, value := range []any{Catalog{}.With(validEntry), testSuperblock} {
		payload, _, err := envelope.Decode(catalogMagic, encodeJSON(catalogMagic, value))
		require.NoError(f, err)
		f.Add(payload)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		fixture := newFixture(t, 1)
		files := fixture.host.StartProcess().FileSystem()
		require.NoError(t, files.WriteFile(testPath, envelope.Encode(catalogMagic, payload)))
		if catalog, _, err := ReadCatalog(files, &ReadErrors{}, discardLogger, testPath, 0); err == nil {
			require.NoError(t, catalog.Write(files, testPath))
			again, _, err := ReadCatalog(files, &ReadErrors{}, discardLogger, testPath, 0)
			require.NoError(t, err)
			require.True(t, catalog.Equal(again.Catalog))
		}
		fixture.host.PowerOff()
		fixture.host.Disk.SetBlock(superblockPath, 0, envelope.Encode(superblockMagic, payload))
		if superblock, err := fixture.readSuperblock(); err == nil {
			require.Equal(t, block.NodeB, superblock.Node)
		}
	})
}
