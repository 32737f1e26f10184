package convert

import (
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/metadata"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/envelope"
	"twindisk/internal/storage/volumestate"
	"twindisk/test/simulation/world"
)

const nodeA, nodeB = block.NodeA, block.NodeB

func listBlocks(indexes ...int64) (ranges []rangeset.Range) {
	for _, index := range indexes {
		ranges = append(ranges, rangeset.Range{First: index, Count: 1})
	}
	return ranges
}

// getExpectedVolume describes vm00 of a cleanly stopped archive, without its change token.
func getExpectedVolume(format uint32, state string, node block.NodeID) (expected convertedVolume) {
	switch {
	case format == 1 && node == nodeA: // It also stores the blocks of recent writes and repairs.
		expected.Dirty = append(listBlocks(2), lateBlocks)
	case format == 1 && state == "in-sync", state == "degraded" && node == nodeA:
		expected.Dirty = []rangeset.Range{lateBlocks}
	}
	if node == nodeA && format < 4 {
		expected.Bad, expected.Unknown = listBlocks(damagedBlock), listBlocks(damagedBlock)
	} else if node == nodeA {
		expected.Mismatched = listBlocks(damagedBlock)
	}
	return expected
}

func TestCleanDirectoriesAreConverted(t *testing.T) {
	forEachFormat(t, 1, 4, func(t *testing.T, format uint32) {
		for _, state := range []string{"in-sync", "degraded"} {
			for _, node := range []block.NodeID{nodeA, nodeB} {
				f := newFixture(t, format, state, node, 1)
				images := f.describeFiles()
				converted := f.requireConversion()
				actual, record := converted.volumes["vm00"], converted.superblock.Membership.Record
				require.Equal(t, format == 4, actual.ChangeToken != "")
				actual.ChangeToken = ""
				require.Equal(t, getExpectedVolume(format, state, node), actual, "%s, node %s", state, node)
				require.Empty(t, converted.volumes["vm01"].Mismatched)
				require.Equal(t, state == "degraded" && node == nodeA, record.Degraded)
				require.EqualValues(t, 1, record.PromotionTerm)
				require.Equal(t, record.Disks[node], converted.superblock.Membership.Disk)
				require.Equal(t, format == 1, converted.catalog.IsMigrated)

				files := f.describeFiles()
				require.Equal(t, images["/volumes/vm00.img"], files["/volumes/vm00.img"])
				format, err := f.convert()
				require.NoError(t, err)
				require.Zero(t, format)
				require.Equal(t, files, f.describeFiles())
			}
		}
	})
}

func TestFormat4NeedsNoImage(t *testing.T) {
	f := newFixture(t, 4, "degraded", nodeA, 1)
	f.disk.Faults = world.DiskFaults{PathSuffix: ".img", ReadErrorRate: 1}
	require.Empty(t, f.requireConversion().volumes["vm00"].Bad)
}

func TestNewDirectoryIsUnchanged(t *testing.T) {
	f := newEmptyFixture(t, nodeA, 1)
	format, err := f.convert()
	require.NoError(t, err)
	require.Zero(t, format)
	require.Empty(t, f.disk.ListPaths())
}

func TestCrashedDirectoriesAreRefused(t *testing.T) {
	forEachFormat(t, 1, 4, func(t *testing.T, format uint32) {
		for state, nodes := range map[string][]block.NodeID{
			"crashed": {nodeA, nodeB}, "unflushed": {nodeA, nodeB}, "resyncing": {nodeA, nodeB},
			"degraded-crashed": {nodeA},
		} {
			for _, node := range nodes {
				f := newFixture(t, format, state, node, 1)
				f.options.AllowsUnresolved = true
				f.requireRefusal(ErrCrashed, "")
			}
		}
	})
}

// TestWritesInGroupLogAreNoticed leaves only the group log to show a sole node's writes, as after a new state file.
func TestWritesInGroupLogAreNoticed(t *testing.T) {
	forEachFormat(t, 2, 4, func(t *testing.T, format uint32) {
		f := newFixture(t, format, "degraded-crashed", nodeA, 1)
		for _, path := range f.listPaths(".log") {
			f.disk.ZeroFile(path)
		}
		f.requireRefusal(ErrCrashed, "")
	})
}

func TestLostMetadataIsRefused(t *testing.T) {
	for part, text := range map[string]string{
		"superblock": "superblock is lost", "catalog": "catalog is lost", ".state": "metadata is lost",
		"group-log": "group log is lost",
	} {
		f := newFixture(t, 4, "degraded", nodeA, 1)
		for _, path := range f.listPaths(part) {
			f.disk.RemoveFile(path)
		}
		f.requireRefusal(ErrCrashed, text)
	}
	f := newFixture(t, 4, "degraded", nodeA, 1)
	require.True(t, f.editEnvelopes("superblock", superblockMagic, `("log_offsets":\{"\d+":)`, "${1}9"))
	f.requireRefusal(ErrCrashed, "has once reached")
}

func TestLossOfAnyOneFileIsHarmless(t *testing.T) {
	forEachFormat(t, 3, 4, func(t *testing.T, format uint32) {
		expected := newFixture(t, format, "degraded", nodeA, 1).requireConversion().volumes
		for _, path := range newFixture(t, format, "degraded", nodeA, 1).listPaths(metadataDirectory) {
			f := newFixture(t, format, "degraded", nodeA, 1)
			f.disk.RemoveFile(path)
			require.Equal(t, expected, f.requireConversion().volumes, path)
		}
	})
}

func TestDirectoryOfAnotherNodeIsRefused(t *testing.T) {
	f := newFixture(t, 4, "in-sync", nodeA, 1)
	f.options.Node = nodeB
	_, err := f.convert()
	require.ErrorIs(t, err, metadata.ErrForeign)
}

func TestFullDiskLeavesOldFormat(t *testing.T) {
	f := newFixture(t, 3, "in-sync", nodeA, 1)
	f.disk.Faults = world.DiskFaults{PathSuffix: ".checkpoint.mirror", IsFull: true}
	f.requireRefusal(unix.ENOSPC, "")
}

func TestOtherImageIsRefused(t *testing.T) {
	forEachFormat(t, 1, 3, func(t *testing.T, format uint32) {
		f := newFixture(t, format, "degraded", nodeA, 1)
		f.disk.ZeroFile("/volumes/vm01.img")
		f.requireRefusal(ErrUnresolved, "may be another image")
		f.disk.RemoveFile("/volumes/vm01.img")
		f.requireRefusal(ErrUnresolved, "is missing")
		f.options.AllowsUnresolved = true
		require.Equal(t, []rangeset.Range{{Count: 64}}, f.requireConversion().volumes["vm01"].Bad)
	})
	f := newFixture(t, 3, "degraded", nodeA, 1)
	require.True(t, f.editEnvelopes("catalog", catalogMagic, `"identities":\["`, `"identities":["inode:1`))
	f.requireRefusal(ErrUnresolved, "1 blocks of /volumes/vm00.img differ")
}

func TestUnreadableBlockLosesItsChecksum(t *testing.T) {
	f := newFixture(t, 2, "in-sync", nodeB, 1)
	f.disk.MarkUnreadable("/volumes/vm00.img", 2000)
	expected := convertedVolume{Bad: listBlocks(2000), Unknown: listBlocks(2000)}
	require.Equal(t, expected, f.requireConversion().volumes["vm00"])
}

func encodeSet(ranges ...rangeset.Range) string {
	var set rangeset.Set
	for _, added := range ranges {
		set.Add(added)
	}
	return base64.StdEncoding.EncodeToString(set.Encode())
}

// setBlockSets replaces all sets but the dirty one in the state files of format 3 or 4.
func (f *fixture) setBlockSets(unresolved, rejected []rangeset.Range, defects byte) {
	sets := fmt.Sprintf(`$1,%q,%q,%q,%q]`, encodeSet(unresolved...), encodeSet(), encodeSet(rejected...),
		base64.StdEncoding.EncodeToString([]byte{defects}))
	require.True(f, f.editEnvelopes(".state", stateMagic, `("sets":\["[^"]*"),.*?\]`, sets))
}

func (f *fixture) setEntries(entries ...logEntry) {
	var content []byte
	for _, e := range entries {
		content = littleEndian.AppendUint64(append(content, e.kind, e.flags), e.position)
		if e.kind <= lastRangeKind {
			content = littleEndian.AppendUint64(content, uint64(e.blocks.First|e.blocks.Count<<32))
			content = append(content, byte(len(e.sums)))
		}
		for _, sum := range e.sums {
			content = littleEndian.AppendUint32(content, uint32(sum))
		}
	}
	replacement := fmt.Sprintf(`"entries":%q`, base64.StdEncoding.EncodeToString(content))
	require.True(f, f.editEnvelopes(".state", stateMagic, `"entries":(null|"[^"]*")`, replacement))
}

func (f *fixture) editMembership(pattern, replacement string) {
	require.True(f, f.editEnvelopes("superblock", superblockMagic, pattern, replacement))
}

func TestOpenQuestions(t *testing.T) {
	whole, one := []rangeset.Range{{Count: 64}}, listBlocks(5)
	for text, test := range map[string]struct {
		edit     func(f *fixture)
		expected convertedVolume
	}{
		"1 blocks have no good copy": {
			func(f *fixture) {
				f.setBlockSets(nil, one, 0)
				f.setEntries(logEntry{kind: kindVersion, blocks: one[0]})
			},
			convertedVolume{Dirty: one, Bad: one},
		},
		"since a crash": {func(f *fixture) { f.setBlockSets(one, nil, 0) }, convertedVolume{Dirty: one}},
		"never-copied": {
			func(f *fixture) { f.setBlockSets(one, nil, defectOutdated) },
			convertedVolume{Condition: volumestate.NeverCopied, Dirty: whole},
		},
		"image-replaced": {
			func(f *fixture) { f.setBlockSets(one, nil, defectRestored) },
			convertedVolume{Condition: volumestate.ImageReplaced, Dirty: whole},
		},
		"rolled-back": {
			func(f *fixture) { f.setBlockSets(one, nil, defectOutdated|defectRestored) },
			convertedVolume{Condition: volumestate.RolledBack, Dirty: whole},
		},
		"is unfinished": {
			func(f *fixture) { f.editEnvelopes("catalog", catalogMagic, `"ready_size":\d+`, `"ready_size":0`) },
			convertedVolume{},
		},
	} {
		for _, end := range []func(f *fixture){
			func(f *fixture) { f.options.AllowsUnresolved = true },
			func(f *fixture) { f.editMembership(`"degraded":false`, `"degraded":true`) }, // The peer has excluded it.
		} {
			f := newFixture(t, 4, "in-sync", nodeB, 1)
			test.edit(f)
			f.requireRefusal(ErrUnresolved, text)
			end(f)
			actual := f.requireConversion().volumes["vm01"]
			actual.ChangeToken = ""
			require.Equal(t, test.expected, actual, text)
		}
	}
}

func TestBlockWithoutGoodCopyOnEitherNode(t *testing.T) {
	f := newFixture(t, 4, "in-sync", nodeB, 1)
	f.setBlockSets(nil, listBlocks(5), 0)
	require.Equal(t, listBlocks(5), f.requireConversion().volumes["vm01"].Bad)
	f = newFixture(t, 3, "in-sync", nodeB, 1) // Its CRC32C would be lost.
	f.setBlockSets(nil, listBlocks(5), 0)
	f.requireRefusal(ErrUnresolved, "no good copy")
}

func TestUnfinishedPromotionIsRefused(t *testing.T) {
	for _, test := range []struct {
		format               uint32
		pattern, replacement string
	}{
		{1, `"forced_term":0`, `"forced_term":1`}, {1, `"diverged":false`, `"diverged":true`},
		{4, `"forced_term":0`, `"forced_term":1,"is_forced":true`},
		{4, `"checkpoint"`, `"defect":"diverged","checkpoint"`},
	} {
		f := newFixture(t, test.format, "degraded", nodeA, 1)
		f.editMembership(test.pattern, test.replacement)
		f.requireRefusal(ErrUnresolved, "rejoin")
		f.options.AllowsUnresolved = true
		f.requireConversion()
	}
}

func TestInterruptedWritesAreDecided(t *testing.T) {
	const path, outcomeUncertain = "/volumes/vm01.img", 2
	content := []byte(strings.Repeat("new ", block.Size/4))
	for format, sum := range map[uint32]checksum.Sum{3: computeLegacySum(content), 4: checksum.Compute(content)} {
		newVersion := func(index int64, outcome uint8) logEntry {
			return logEntry{kind: kindVersion, flags: outcome, blocks: listBlocks(index)[0], sums: []checksum.Sum{sum}}
		}
		f := newFixture(t, format, "in-sync", nodeB, 1)
		f.setEntries(newVersion(1, outcomeUncertain))
		f.requireRefusal(ErrUnresolved, "since a crash")

		f.setEntries(newVersion(1, outcomeUnacknowledged), newVersion(3, outcomeUnacknowledged),
			logEntry{kind: kindWrite, position: 9, blocks: listBlocks(5)[0]},
			logEntry{kind: kindDone, flags: flagInSnapshot, position: 9})
		f.disk.SetBlock(path, 3, content[:block.SectorSize])
		f.requireRefusal(ErrUnresolved, "1 blocks that a crash has interrupted")
		f.disk.SetBlock(path, 3, content)
		actual := f.requireConversion().volumes["vm01"]
		actual.ChangeToken = ""
		require.Equal(t, convertedVolume{Dirty: listBlocks(1, 3, 5)}, actual)
	}
}

func TestPrimaryWithWriteThatItsListedPeerMayLackIsRefused(t *testing.T) {
	f := newFixture(t, 4, "in-sync", nodeA, 1)
	f.setEntries(logEntry{kind: kindWrite, position: 9, blocks: listBlocks(5)[0]},
		logEntry{kind: kindDone, flags: flagInSnapshot, position: 9})
	f.requireRefusal(ErrUnresolved, "the peer may lack its last writes")
}

// After a crash, format 1 drops the checksums of each marked region. Damage there must not replace the peer's copy.
func TestSuspectBlocksOfFormat1AreNotTrusted(t *testing.T) {
	f := newFixture(t, 1, "degraded", nodeA, 1)
	whole := rangeset.Range{Count: 64}
	suspect := fmt.Sprintf(`"suspect":%q`, encodeSet(whole))
	require.True(t, f.editEnvelopes(".state", stateMagic, `"suspect":"[^"]*"`, suspect))
	for _, path := range f.listPaths(".summary") {
		summary, _, err := envelope.Decode(summaryMagic, f.readFile(path))
		require.NoError(t, err)
		const unknownSegment = "\x00\x00\x00\x00\x00\x00\x01"
		f.writeFile(path, encodeEnvelope(summaryMagic, 1, append(summary[:16], unknownSegment...)))
	}
	f.requireRefusal(ErrUnresolved, "64 blocks that a crash has interrupted")
	f.options.AllowsUnresolved = true
	blocks := []rangeset.Range{whole}
	expected := convertedVolume{Dirty: blocks, Bad: blocks, Unknown: blocks}
	require.Equal(t, expected, f.requireConversion().volumes["vm01"])
}

func TestMembershipIsMigrated(t *testing.T) {
	for _, test := range []struct {
		format               uint32
		pattern, replacement string
		edit                 func(*membership.State)
	}{
		{1, `"pending":""`, `"pending":"lost"`, func(s *membership.State) { s.Pending = membership.Exclusion }},
		{1, `"inconsistent":false`, `"inconsistent":true`, func(s *membership.State) {
			s.Defect = membership.Inconsistent
		}},
		{1, `"is_old":false`, `"is_old":true,"restored_term":7`, func(s *membership.State) {
			s.Defect, s.IsRolledBack, s.ProposedTerm = membership.Outdated, true, 8
		}},
		{1, `"sealed"`, `"is_old_after_restart":true,"sealed"`, func(s *membership.State) {
			s.IsOutdatedAfterRestart = true
		}},
		{3, `"checkpoint"`, `"defect":"outdated","checkpoint"`, func(s *membership.State) {
			s.Defect, s.IsRolledBack = membership.Outdated, true
		}},
		{4, `"checkpoint"`, `"defect":"inconsistent","has_unexamined_images":true,"checkpoint"`,
			func(s *membership.State) { s.Defect = membership.Diverged }},
		{4, `"checkpoint"`, `"defect":"outdated","checkpoint"`, func(s *membership.State) {
			s.Defect = membership.Outdated
		}},
	} {
		expected := newFixture(t, test.format, "in-sync", nodeB, 1).requireConversion().superblock.Membership
		require.Positive(t, expected.Checkpoint)
		require.Positive(t, expected.PeerCheckpoint.Number)
		test.edit(&expected)
		f := newFixture(t, test.format, "in-sync", nodeB, 1)
		f.editMembership(test.pattern, test.replacement)
		f.options.AllowsUnresolved = true
		converted := f.requireConversion()
		require.Equal(t, expected, converted.superblock.Membership)
		require.Equal(t, expected.IsRolledBack, converted.volumes["vm00"].Condition == volumestate.RolledBack)
	}
}

func TestDeletionsOfFormat1AreMigrated(t *testing.T) {
	f := newFixture(t, 1, "in-sync", nodeB, 1)
	f.editMembership(`"verify_cursor"`, `"tombstones":[9],"verify_cursor"`)
	const deleting = `{"deleting":{"id":3,"name":"vm02","size":4096,"provisioning":"thick"},"volumes"`
	require.True(t, f.editEnvelopes("catalog", catalogMagic, `\{"volumes"`, deleting))
	converted := f.requireConversion()
	require.Equal(t, []metadata.Tombstone{newFormat1Tombstone(9)}, converted.superblock.Catalog.Tombstones)
	require.Equal(t, []metadata.Tombstone{newFormat1Tombstone(3)}, converted.catalog.Tombstones)
	require.Equal(t, "vm02", converted.catalog.Removals[0].Name)
}

func TestImportMarkerBecomesStateOfItsVolume(t *testing.T) {
	f := newFixture(t, 3, "in-sync", nodeB, 1)
	const marker = `"volumes":[{"id":1,"name":"vm01.importing","size":4096,"provisioning":"sparse","ready_size":4096},`
	require.True(t, f.editEnvelopes("catalog", catalogMagic, `"volumes":\[`, marker))
	f.requireRefusal(ErrUnresolved, "import is unfinished")
	f.options.AllowsUnresolved = true
	catalog := f.requireConversion().catalog
	states := map[string]bool{}
	for _, entry := range catalog.Volumes {
		states[entry.Name] = entry.IsImporting
	}
	require.Equal(t, map[string]bool{"vm00": false, "vm01": true}, states)
	require.Equal(t, []metadata.Tombstone{{ID: 1, Generation: metadata.Generation{Counter: 1}}}, catalog.Tombstones)
	require.Equal(t, "vm01.importing", catalog.Removals[0].Name)
}

func TestRestoredSuperblockFileIsNotConvertedAgain(t *testing.T) {
	forEachFormat(t, 1, 4, func(t *testing.T, format uint32) {
		f := newFixture(t, format, "in-sync", nodeB, 1)
		backup := f.disk.TakeSnapshot()
		expected := f.requireConversion()
		f.runProcess(nil, func(main *task.Task, scheduler *task.Scheduler) { // The daemon writes the superblock.
			files, err := metadata.OpenSuperblockStore(f.options.Files, "/metadata/superblock", scheduler.Executor)
			require.NoError(t, err)
			superblock, err := files.Read(main, f.options.Logger, "pair0", nodeB, 0)
			require.NoError(t, err)
			require.NoError(t, files.Write(main, superblock))
		})
		f.disk.RestoreFile(backup, "/metadata/superblock")
		require.Equal(t, expected.volumes, f.requireConversion().volumes)
	})
}

// convertUntilStep loses power at a step: before a blocking call, or after a change of an open file.
func (f *fixture) convertUntilStep(stepCount int) (hasReturned bool) {
	defer func() { f.disk.OnApply = nil }()
	step := func() {
		if stepCount--; stepCount == 0 {
			f.host.PowerOff()
		}
	}
	f.disk.OnApply = func(_ string, op *store.Op) {
		if op.Kind != store.Read && op.Kind != store.ListExtents {
			step()
		}
	}
	return f.runProcess(func(p *world.Process) { p.BeforeBlockingCall = step },
		func(t *task.Task, scheduler *task.Scheduler) { _, _ = Convert(t, scheduler, f.options) })
}

// isReadableBy reports whether a release would still accept the superblock.
func (f *fixture) isReadableBy(format uint32) bool {
	for _, path := range f.listPaths("superblock") {
		for _, offset := range []int64{0, block.Size, slotOffset, slotOffset + slotSize} {
			_, found, _ := envelope.Decode(superblockMagic, f.disk.GetCurrentBlock(path, offset/block.Size))
			if found > format && (format > 1 || offset < slotOffset && !strings.HasSuffix(path, ".mirror")) {
				return false
			}
		}
	}
	return true
}

func TestPowerLossAtEachStep(t *testing.T) {
	forEachFormat(t, 1, 4, func(t *testing.T, format uint32) {
		original := newFixture(t, format, "degraded", nodeA, 1)
		oldFiles := original.describeFiles()
		expected := original.requireConversion()
		for stepCount, hasReturned := 1, false; !hasReturned; stepCount++ {
			f := newFixture(t, format, "degraded", nodeA, uint64(stepCount))
			hasReturned = f.convertUntilStep(stepCount)
			if files := f.describeFiles(); f.isReadableBy(format) {
				for path, sum := range oldFiles {
					// A table of format 4 is extended, and a torn slot of the superblock is not the newest.
					mayChange := strings.Contains(path, "superblock") ||
						format == 4 && strings.Contains(path, ".checksums")
					require.True(t, mayChange || files[path] == sum, "step %d has changed %s", stepCount, path)
				}
			}
			f.convertUntilStep(1 + f.world.Random.IntN(stepCount))
			actual := f.requireConversion()
			require.Equal(t, expected.volumes, actual.volumes, "step %d", stepCount)
			require.Equal(t, expected.superblock.Membership, actual.superblock.Membership, "step %d", stepCount)
			require.Equal(t, expected.catalog.Catalog, actual.catalog.Catalog, "step %d", stepCount)
		}
	})
}
