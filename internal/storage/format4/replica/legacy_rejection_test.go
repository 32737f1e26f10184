package replica

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/writelog"
)

const soleRejectionFlags = soleFlags | writelog.Repair | writelog.ChecksumsOnly | writelog.Rejects

// makeContentWithZeroLegacySum returns a block of stamp whose last four bytes give it the CRC32C of a block of zeros.
func makeContentWithZeroLegacySum(t *testing.T, stamp uint64) []byte {
	body, table := makeContent(stamp, 1)[:block.Size-4], crc32.MakeTable(crc32.Castagnoli)
	content := binary.LittleEndian.AppendUint32(body, crc32.Checksum(body, table)^crc32.Checksum(make([]byte, len(body)), table))
	require.Equal(t, checksum.Zero, checksum.ComputeLegacy(content))
	return content
}

// newLegacySoleFixture returns a sole replica whose block 1 awaits its conversion.
func newLegacySoleFixture(t *testing.T) *fixture {
	f := newSoleFixture(t)
	f.replica.state.LegacySums.Add(getBlock(1))
	f.requireSuccess(f.replica.StoreSnapshot)
	return f
}

func TestPayloadIsReplayedOverVersionWithZeroLegacySum(t *testing.T) {
	for name, isExamined := range map[string]bool{"not examined": false, "examined before the write-back": true} {
		t.Run(name, func(t *testing.T) {
			f := newLegacySoleFixture(t)
			stamp := f.writeAlone(getBlock(1))
			if isExamined {
				f.examine(1)
				require.True(t, f.replica.HasPayload(getBlock(1)))
				f.requireSuccess(f.replica.StoreSnapshot)
			}
			f.host.PowerOff()
			f.disk.SetBlock(testPaths.Image, 1, makeContentWithZeroLegacySum(t, 99))
			f.restart()
			f.confirmLog()
			f.requireRecoveredBlock(1, stamp)
		})
	}
}

func TestZeroSumOfConvertedBlockMatchesOnlyZeros(t *testing.T) {
	f := newSoleFixture(t)
	f.writeAlone(getBlock(1))
	f.host.PowerOff()
	f.disk.SetBlock(testPaths.Image, 1, makeContentWithZeroLegacySum(t, 99))
	f.restart()
	f.confirmLog()
	f.requireFailedRead(1)
}

func TestRejectionRecordsUnmirroredWriteOfLegacyBlock(t *testing.T) {
	for name, test := range map[string]struct {
		reject           func(f *fixture)
		hasRejectedWrite bool
	}{
		"withheld payload": {func(f *fixture) {
			f.writeAlone(getBlock(1))
			f.host.PowerOff()
			f.disk.SetBlock(testPaths.Image, 1, makeContent(99, 1))
			f.restart()
			f.confirmLog()
		}, true},
		"entry after a write":     {func(f *fixture) { f.write(soleFlags, 1); f.write(soleRejectionFlags, 1) }, true},
		"entries without a write": {func(f *fixture) { f.write(soleRejectionFlags, 1); f.write(soleRejectionFlags, 1) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLegacySoleFixture(t)
			test.reject(f)
			for range 2 {
				found := f.examine(1)
				require.True(t, found.Sets.HasAll(blockset.Dirty|blockset.Rejected))
				require.Equal(t, test.hasRejectedWrite, found.HasRejectedWrite)
				f.requireSuccess(f.replica.StoreSnapshot)
				f.reboot()
			}
			f.writeAlone(getBlock(1))
			require.False(t, f.examine(1).HasRejectedWrite)
		})
	}
}
