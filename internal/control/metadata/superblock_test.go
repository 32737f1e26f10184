package metadata

import (
	"encoding/binary"
	"hash/crc32"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/envelope"
	"twindisk/test/simulation/world"
)

const superblockPath = "/superblock"

var (
	superblockPaths = []string{superblockPath, superblockPath + MirrorSuffix}
	discardLogger   = slog.New(slog.DiscardHandler)
	testSuperblock  = Superblock{Pair: "pair0", Node: block.NodeB}
)

// encodeVersion is envelope.Encode for another format version.
func encodeVersion(magic string, version uint32, payload string) []byte {
	content := envelope.Encode(magic, []byte(payload))
	content = content[:len(content)-4]
	binary.LittleEndian.PutUint32(content[8:], version)
	return binary.LittleEndian.AppendUint32(content, crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli)))
}

func (f *fixture) openSuperblock(t *task.Task) (*SuperblockStore, Superblock, error) {
	s, err := OpenSuperblockStore(f.files, superblockPath, f.scheduler.Executor)
	require.NoError(f, err)
	superblock, err := s.Read(t, discardLogger, testSuperblock.Pair, testSuperblock.Node, 0)
	return s, superblock, err
}

func (f *fixture) readSuperblock() (superblock Superblock, err error) {
	f.run(func(t *task.Task) { _, superblock, err = f.openSuperblock(t) })
	return superblock, err
}

// writeSuperblock formats blank files.
func (f *fixture) writeSuperblock(superblock Superblock) (err error) {
	f.run(func(t *task.Task) {
		s, _, readErr := f.openSuperblock(t)
		if readErr != nil {
			require.ErrorIs(f, readErr, ErrBlank)
			require.NoError(f, s.Format(t, testSuperblock))
		}
		err = s.Write(t, superblock)
	})
	return err
}

func (f *fixture) requireCheckpoint(expected uint64) {
	superblock, err := f.readSuperblock()
	require.NoError(f, err)
	require.Equal(f, expected, superblock.Membership.Checkpoint)
}

func withCheckpoint(number uint64) Superblock {
	superblock := testSuperblock
	superblock.Membership.Checkpoint = number
	return superblock
}

func (f *fixture) copyBlocks(path string) (blocks [][]byte) {
	for index := range int64(superblockFileSize / block.Size) {
		blocks = append(blocks, f.host.Disk.GetCurrentBlock(path, index))
	}
	return blocks
}

func (f *fixture) editBlocks(path string, edit func(path string, index int64)) {
	for index := range int64(superblockFileSize / block.Size) {
		edit(path, index)
	}
}

func (f *fixture) zeroBlock(path string, index int64) { f.host.Disk.SetBlock(path, index, nil) }

func TestSuperblockSurvivesPowerLossAndLossOfOneFile(t *testing.T) {
	for seed := range uint64(10) {
		f, durableNumber := newFixture(t, seed), uint64(0)
		require.NoError(t, f.writeSuperblock(testSuperblock))
		for range 100 {
			var isRepaired bool
			f.runFor(f.world.DrawDelay(world.Delay{Max: 30 * time.Millisecond}), func(main *task.Task) {
				s, superblock, err := f.openSuperblock(main)
				require.NoError(t, err)
				require.GreaterOrEqual(t, superblock.Membership.Checkpoint, durableNumber)
				for isRepaired = true; ; {
					durableNumber = superblock.Membership.Checkpoint
					superblock.Membership.Checkpoint++
					superblock.Catalog.Tombstones = nil
					for range f.world.Random.IntN(300) {
						superblock.Catalog.Tombstones = append(superblock.Catalog.Tombstones, Tombstone{ID: f.world.Random.Uint64()})
					}
					require.NoError(t, s.Write(main, superblock))
				}
			})
			if isRepaired && f.world.DrawBool(0.5) {
				f.editBlocks(superblockPaths[f.world.Random.IntN(2)], f.zeroBlock)
			}
		}
		require.Positive(t, durableNumber)
	}
}

// A process crashes between a write and its sync, and its successor relies on what it reads.
func TestSuperblockIsDurableOnceRead(t *testing.T) {
	for seed := range uint64(20) {
		f, unsynced := newFixture(t, seed), withCheckpoint(2)
		require.NoError(t, f.writeSuperblock(withCheckpoint(1)))
		f.run(func(main *task.Task) {
			s, superblock, err := f.openSuperblock(main)
			require.NoError(t, err)
			unsynced.Generation = superblock.Generation + 1
			for _, file := range s.files {
				write := store.Op{Kind: store.Write, Offset: getSlotOffset(unsynced.Generation), Data: padToBlocks(encodeJSON(superblockMagic, unsynced))}
				require.NoError(t, store.RunOp(main, file, &write))
			}
			_, superblock, err = f.openSuperblock(main)
			require.NoError(t, err)
			require.Equal(t, unsynced, superblock)
		})
		f.requireCheckpoint(2)
	}
}

// Each read repairs the damaged file, so the damage does not add up.
func TestDamagedSuperblockFileIsRepaired(t *testing.T) {
	f := newFixture(t, 1)
	require.NoError(t, f.writeSuperblock(withCheckpoint(1)))
	staleBlocks, foreignContent := f.copyBlocks(superblockPath), encodeJSON(superblockMagic, Superblock{Pair: "pair0", Node: block.NodeA, Generation: 1000})
	require.NoError(t, f.writeSuperblock(withCheckpoint(2)))
	for _, edit := range []func(string, int64){
		f.zeroBlock, f.host.Disk.MarkUnreadable,
		func(path string, index int64) { f.host.Disk.SetBlock(path, index, []byte("garbage")) },
		func(path string, index int64) { f.host.Disk.SetBlock(path, index, staleBlocks[index]) },
		func(path string, index int64) { f.host.Disk.SetBlock(path, index, foreignContent) },
	} {
		for _, path := range superblockPaths {
			f.editBlocks(path, edit)
			f.requireCheckpoint(2)
		}
	}
}

func TestSuperblockWithoutValidCopy(t *testing.T) {
	f := newFixture(t, 1)
	foreignContent := encodeJSON(superblockMagic, Superblock{Pair: "pair1"})
	for _, test := range []struct {
		content  []byte
		expected error
	}{{nil, ErrBlank}, {[]byte("garbage"), envelope.ErrDamaged}, {foreignContent, ErrForeign}, {encodeVersion(superblockMagic, envelope.FormatVersion+1, ""), envelope.ErrNewerFormat}} {
		f.editBlocks(superblockPath, func(path string, index int64) { f.host.Disk.SetBlock(path, index, test.content) })
		_, err := f.readSuperblock()
		require.ErrorIs(t, err, test.expected)
	}
	f.editBlocks(superblockPath, f.zeroBlock)
	f.editBlocks(superblockPath, f.host.Disk.MarkUnreadable)
	_, err := f.readSuperblock()
	require.Error(t, err)
	require.NotErrorIs(t, err, ErrBlank)
}

func TestLargestSuperblockFitsOnFullDisk(t *testing.T) {
	f := newFixture(t, 1)
	require.NoError(t, f.writeSuperblock(testSuperblock))
	f.host.Disk.Faults.IsFull = true
	expected := testSuperblock
	for index := range uint64(MaxVolumeCount) {
		expected.Catalog.Tombstones = append(expected.Catalog.Tombstones, Tombstone{ID: math.MaxUint64 - index, Generation: Generation{Term: 1 << 30, Counter: 1 << 30}, NameDigest: math.MaxUint32})
	}
	require.NoError(t, f.writeSuperblock(expected))
	tooLarge := expected
	tooLarge.Membership.Disk = string(make([]byte, slotSize))
	require.ErrorContains(t, f.writeSuperblock(tooLarge), "the limit is")
	superblock, err := f.readSuperblock()
	require.NoError(t, err)
	require.Equal(t, expected.Catalog, superblock.Catalog)
}

func TestSuperblockFileFromBeforeConversionIsRewritten(t *testing.T) {
	f := newFixture(t, 1)
	require.NoError(t, f.writeSuperblock(withCheckpoint(10)))
	const restored = `{"pair":"pair0","node":"b","generation":1000,"membership":{"checkpoint":7}}`
	f.host.Disk.SetBlock(superblockPath, getSlotOffset(1000)/block.Size, encodeVersion(superblockMagic, 4, restored))
	f.requireCheckpoint(10)
}

func TestCatalogOfAnotherStoreIsIgnored(t *testing.T) {
	files, expected := textFiles{contents: map[string]string{}}, CatalogFile{StoreID: 5, Sequence: 1}
	require.NoError(t, expected.Write(files, testPath))
	files.contents[testPath] = string(encodeJSON(catalogMagic, CatalogFile{StoreID: 7, Sequence: 2}))
	file, _, err := ReadCatalog(files, &ReadErrors{}, discardLogger, testPath, 5)
	require.NoError(t, err)
	require.Equal(t, expected, file)
}

func TestOldestTombstoneIsDropped(t *testing.T) {
	var catalog Catalog
	for index := range uint64(MaxTombstoneCount + 1) {
		catalog = catalog.WithTombstone(Tombstone{ID: 10000 - index, Generation: Generation{Counter: index}})
	}
	require.Len(t, catalog.Tombstones, MaxTombstoneCount)
	_, found := catalog.FindTombstone(10000)
	require.False(t, found)
}

func TestUnreadableSlotDoesNotBringBackEarlierSuperblock(t *testing.T) {
	f := newFixture(t, 1)
	require.NoError(t, f.writeSuperblock(withCheckpoint(1)))
	require.NoError(t, f.writeSuperblock(withCheckpoint(2)))
	intact := f.host.Disk.TakeSnapshot()
	for slot := range uint64(slotCount) {
		for _, path := range []string{superblockPath, superblockPath + MirrorSuffix} {
			f.host.Disk.RestoreFile(intact, path)
			f.host.Disk.MarkUnreadable(path, getSlotOffset(slot)/block.Size)
		}
		_, err := f.readSuperblock()
		require.Error(t, err, "slot %d", slot)
	}
}

func TestFileOfReplacedStoreDoesNotOutrankSuperblock(t *testing.T) {
	f := newFixture(t, 1)
	for number := range uint64(10) {
		require.NoError(t, f.writeSuperblock(withCheckpoint(number)))
	}
	backup := f.host.Disk.TakeSnapshot()
	f.host.Disk.Wipe()
	f.run(func(t *task.Task) {
		s, _, _ := f.openSuperblock(t)
		require.NoError(f, s.Create(t, withCheckpoint(1), time.Unix(1, 0)))
	})
	f.host.Disk.RestoreFile(backup, superblockPath)
	f.requireCheckpoint(1)
}

func TestBriefReadErrorDoesNotSelectStaleMirror(t *testing.T) {
	for seed := range uint64(40) {
		f := newFixture(t, seed)
		require.NoError(t, f.writeSuperblock(withCheckpoint(1)))
		stale := f.host.Disk.TakeSnapshot()
		require.NoError(t, f.writeSuperblock(withCheckpoint(2)))
		f.host.Disk.RestoreFile(stale, superblockPath+MirrorSuffix)
		f.host.Disk.Faults.ReadErrorRate = 0.1
		f.requireCheckpoint(2)
	}
}
