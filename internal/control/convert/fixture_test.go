package convert

import (
	"archive/tar"
	"compress/gzip"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/control/metadata"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/envelope"
	"twindisk/internal/storage/replica"
	"twindisk/internal/storage/volumestate"
	"twindisk/internal/storage/wal"
	"twindisk/test/simulation/world"
)

// The tests load the frozen archives of test/upgrade, which describes their content, into a simulated disk.
const (
	metadataDirectory, volumeDirectory = "/metadata", "/volumes"
	// damagedBlock of vm00 is damaged on node a after a clean stop.
	damagedBlock = 100
)

var (
	releases = []string{1: "0.2.1", 2: "format-2", 3: "format-3", 4: "format-4"}
	// lateBlocks are the last writes to each volume.
	lateBlocks = rangeset.Range{First: 20, Count: 8}
	// archives maps the names of an archive and a node to a world.DiskSnapshot.
	archives sync.Map
)

func forEachFormat(t *testing.T, first, last uint32, body func(t *testing.T, format uint32)) {
	for format := first; format <= last; format++ {
		t.Run(releases[format], func(t *testing.T) {
			t.Parallel()
			body(t, format)
		})
	}
}

type fixture struct {
	testing.TB
	world   *world.World
	host    *world.Host
	disk    *world.Disk
	options Options
}

func newEmptyFixture(t testing.TB, node block.NodeID, seed uint64) *fixture {
	w := world.New(seed, world.DefaultConfig())
	f := &fixture{TB: t, world: w, host: w.Hosts[node], disk: w.Hosts[node].Disk}
	f.options = Options{MetadataDirectory: metadataDirectory, VolumeDirectory: volumeDirectory}
	f.options.Pair, f.options.Node = "pair0", node
	f.options.LogPath, f.options.LogSize = metadataDirectory+"/log", wal.MinSize
	f.options.Logger, f.options.Random = slog.New(slog.DiscardHandler), w.NewProcessRandom().Uint64
	return f
}

func newFixture(t testing.TB, format uint32, state string, node block.NodeID, seed uint64) *fixture {
	f := newEmptyFixture(t, node, seed)
	path := fmt.Sprintf("../../../test/upgrade/testdata/%s/%s.tar.gz", releases[format], state)
	snapshot, isLoaded := archives.Load(path + node.String())
	if !isLoaded {
		f.extractArchive(path, "pair0/"+node.String())
		// The simulated files have other identities.
		f.editEnvelopes("catalog", catalogMagic, `"identities":\[.*?\]`, `"identities":["",""]`)
		snapshot, _ = archives.LoadOrStore(path+node.String(), f.disk.TakeSnapshot())
	}
	f.disk.Restore(snapshot.(world.DiskSnapshot))
	return f
}

func (f *fixture) extractArchive(archivePath, prefix string) {
	file, err := os.Open(archivePath)
	require.NoError(f, err)
	defer file.Close()
	decompressed, err := gzip.NewReader(file)
	require.NoError(f, err)
	for archive := tar.NewReader(decompressed); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return
		}
		require.NoError(f, err)
		path, isOwn := strings.CutPrefix(header.Name, prefix)
		if isOwn && !header.FileInfo().IsDir() && !strings.HasPrefix(path, "/volatile") {
			content, err := io.ReadAll(archive)
			require.NoError(f, err)
			f.writeFile(path, content)
		}
	}
}

func (f *fixture) writeFile(path string, content []byte) {
	f.disk.TruncateFile(path, 0)
	for offset := 0; offset < len(content); offset += block.Size {
		if part := content[offset:min(offset+block.Size, len(content))]; slices.Max(part) > 0 {
			f.disk.SetBlock(path, int64(offset/block.Size), part)
		}
	}
	f.disk.TruncateFile(path, int64(len(content)))
}

func (f *fixture) readFile(path string) (content []byte) {
	size := f.disk.GetSize(path)
	for index := int64(0); index*block.Size < size; index++ {
		content = append(content, f.disk.GetCurrentBlock(path, index)...)
	}
	return content[:size]
}

// listPaths returns the paths that contain part.
func (f *fixture) listPaths(part string) []string {
	return slices.DeleteFunc(f.disk.ListPaths(), func(path string) bool { return !strings.Contains(path, part) })
}

func encodeEnvelope(magic string, format uint32, payload []byte) []byte {
	encoded := littleEndian.AppendUint32([]byte(magic), format)
	encoded = append(littleEndian.AppendUint32(encoded, uint32(len(payload))), payload...)
	return littleEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoli))
}

// editEnvelopes replaces pattern in each envelope that starts a block of the files whose paths contain part.
func (f *fixture) editEnvelopes(part, magic, pattern, replacement string) (hasChanged bool) {
	for _, path := range f.listPaths(part) {
		content := f.readFile(path)
		for offset := 0; offset < len(content); offset += block.Size {
			old, format, err := envelope.Decode(magic, content[offset:])
			if err != nil {
				continue
			}
			payload := regexp.MustCompile(pattern).ReplaceAll(old, []byte(replacement))
			hasChanged = hasChanged || !slices.Equal(payload, old)
			encoded := encodeEnvelope(magic, format, payload)
			content = slices.Concat(content[:offset], encoded, content[min(offset+len(encoded), len(content)):])
		}
		f.writeFile(path, content)
	}
	return hasChanged
}

// describeFiles returns a CRC of the size and the content of each file.
func (f *fixture) describeFiles() map[string]uint32 {
	sums := map[string]uint32{}
	for _, path := range f.disk.ListPaths() {
		sums[path] = uint32(f.disk.GetSize(path))
		for _, index := range f.disk.ListDataBlocks(path) {
			sums[path] = crc32.Update(sums[path]+uint32(index), castagnoli, f.disk.GetCurrentBlock(path, index))
		}
	}
	return sums
}

// runProcess runs body in a new process, until it returns or the process crashes. prepare may be nil.
func (f *fixture) runProcess(prepare func(*world.Process), body func(*task.Task, *task.Scheduler)) (hasReturned bool) {
	process := f.host.StartProcess()
	scheduler := task.NewScheduler(process.NewExecutor())
	f.options.Files, f.options.Volatile = process.FileSystem(), process.VolatileStore()
	f.options.Checksums = checksum.NewCache(1 << 20)
	if prepare != nil {
		prepare(process)
	}
	scheduler.Post(func() {
		scheduler.Go(func(t *task.Task) {
			body(t, scheduler)
			hasReturned = true
		})
	})
	require.True(f, f.world.RunUntil(time.Hour, func() bool { return hasReturned || !process.IsAlive() }), "timeout")
	process.Crash()
	scheduler.Abandon()
	return hasReturned
}

func (f *fixture) convert() (format uint32, err error) {
	f.runProcess(nil, func(t *task.Task, scheduler *task.Scheduler) { format, err = Convert(t, scheduler, f.options) })
	return format, err
}

// requireRefusal also requires that no file has changed.
func (f *fixture) requireRefusal(expected error, text string) {
	f.Helper()
	before := f.describeFiles()
	_, err := f.convert()
	require.ErrorIs(f, err, ErrNotConverted)
	require.ErrorIs(f, err, expected)
	require.ErrorContains(f, err, text)
	require.Equal(f, before, f.describeFiles())
}

// convertedVolume is a volume's state in format 5.
type convertedVolume struct {
	Condition  volumestate.Condition
	Dirty, Bad []rangeset.Range
	// Mismatched holds the blocks whose checksum is not that of the image, and Unknown those without one.
	Mismatched, Unknown []rangeset.Range
	ChangeToken         string
}

type convertedNode struct {
	superblock metadata.Superblock
	catalog    metadata.CatalogFile
	volumes    map[string]convertedVolume
}

// requireConversion converts the directory, loses power, and reads it as the daemon would.
func (f *fixture) requireConversion() (node convertedNode) {
	f.Helper()
	_, err := f.convert()
	require.NoError(f, err)
	f.host.PowerOff()
	for _, path := range f.disk.ListPaths() {
		require.NotRegexp(f, `group-log|\.(log|state|summary|intent|converted)`, path)
	}
	f.runProcess(nil, func(t *task.Task, scheduler *task.Scheduler) { node, err = f.loadNode(t, scheduler) })
	require.NoError(f, err)
	return node
}

func (f *fixture) loadNode(t *task.Task, scheduler *task.Scheduler) (node convertedNode, err error) {
	o := f.options
	superblocks, err := metadata.OpenSuperblockStore(o.Files, metadataDirectory+"/superblock", scheduler.Executor)
	if err != nil {
		return node, err
	}
	if node.superblock, err = superblocks.Read(t, o.Logger, o.Pair, o.Node, 0); err != nil {
		return node, err
	}
	const catalogPath = metadataDirectory + "/catalog"
	node.catalog, _, err = metadata.ReadCatalog(o.Files, &metadata.ReadErrors{}, o.Logger, catalogPath, 0)
	if err != nil {
		return node, err
	}
	o.DiskID, node.volumes = node.superblock.Membership.Disk, map[string]convertedVolume{}
	log, err := replica.OpenStore(t, scheduler, o.Options)
	if err != nil || log.GetLogLoss() != nil {
		return node, errors.Join(err, log.GetLogLoss())
	}
	for _, entry := range node.catalog.Volumes {
		prefix := fmt.Sprintf("%s/volumes/%016x", metadataDirectory, entry.ID)
		state, err := volumestate.Open(t, log.GetStateOptions(scheduler, entry.ID, prefix))
		if err != nil {
			return node, err
		}
		if !log.HasLogPosition(wal.Position{Run: state.LogRun, Offset: wal.Offset(state.LogOffset)}) {
			return node, fmt.Errorf("the state of %s belongs to another log", entry.Name)
		}
		if node.volumes[entry.Name], err = f.describeVolume(t, state, entry); err != nil {
			return node, err
		}
	}
	return node, nil
}

func (f *fixture) describeVolume(
	t *task.Task, state *volumestate.State, entry metadata.CatalogEntry,
) (convertedVolume, error) {
	var mismatched, unknown rangeset.Set
	sums := make([]checksum.Sum, entry.Size/block.Size)
	err := lookUpSums(t, state.Table, 0, sums)
	for index, sum := range sums {
		content := f.disk.GetCurrentBlock(volumeDirectory+"/"+entry.Name+".img", int64(index))
		if one := (rangeset.Range{First: int64(index), Count: 1}); sum == checksum.Unknown {
			unknown.Add(one)
		} else if sum != checksum.Compute(content) {
			mismatched.Add(one)
		}
	}
	list := func(set *rangeset.Set) []rangeset.Range {
		return slices.Collect(set.Runs(rangeset.Range{Count: 1 << 32}))
	}
	return convertedVolume{
		Condition: state.Condition, Dirty: list(&state.Dirty.Set), Bad: list(&state.Bad.Set),
		Mismatched: list(&mismatched), Unknown: list(&unknown), ChangeToken: state.CleanStop.ChangeToken,
	}, err
}
