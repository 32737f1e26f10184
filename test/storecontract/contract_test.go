// Package storecontract_test checks the contract of store.File on the simulated disk and on the kernel's.
// The simulator replaces package store, so its results hold for the product only while both agree.
package storecontract_test

import (
	"bytes"
	"maps"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/platform/store"
)

const fileSize = 1 << 20

// subject is an open file of fileSize bytes, without unsynced writes.
type subject struct {
	// execute runs op, and returns its result.
	execute func(op *store.Op) error
	// setSyncError makes the next sync, or the next durable write's, fail and drop the unsynced writes. 0 ends that.
	setSyncError func(errno unix.Errno)
}

var faultySubjects = map[string]func(t *testing.T) subject{
	"simulated":           openSimulatedFile,
	"FUSE":                openFUSEFile,
	"loop device on FUSE": openFUSELoopDevice,
}

func newWrite(index int64, value byte, isDurable bool) *store.Op {
	data := bufferpool.AllocateAligned(block.Size)
	copy(data, bytes.Repeat([]byte{value}, block.Size))
	return &store.Op{Kind: store.Write, Offset: index * block.Size, Data: data, IsDurable: isDurable}
}

func (s subject) requireContent(t *testing.T, index int64, expected byte) {
	read := &store.Op{Kind: store.Read, Offset: index * block.Size, Data: bufferpool.AllocateAligned(block.Size)}
	require.NoError(t, s.execute(read))
	require.Equal(t, block.Size, bytes.Count(read.Data, []byte{expected}), "block %d", index)
}

func (s subject) sync() error { return s.execute(&store.Op{Kind: store.Sync}) }

func TestSuccessfulChangesAreRead(t *testing.T) {
	subjects := maps.Clone(faultySubjects)
	subjects["loop device"] = func(t *testing.T) subject { return openKernelFile(t, attachLoopDevice(t, createBackingFile(t))) }
	for name, open := range subjects {
		t.Run(name, func(t *testing.T) {
			s := open(t)
			for index, kind := range []store.Kind{store.Discard, store.WriteZeros} {
				require.NoError(t, s.execute(newWrite(int64(index), 1, index == 0)))
				s.requireContent(t, int64(index), 1)
				require.NoError(t, s.execute(&store.Op{Kind: kind, Offset: int64(index) * block.Size, Length: block.Size}))
				s.requireContent(t, int64(index), 0)
			}
		})
	}
}

func forEachSyncError(t *testing.T, check func(t *testing.T, s subject, errno unix.Errno)) {
	for name, open := range faultySubjects {
		for _, errno := range []unix.Errno{unix.EIO, unix.ENOSPC, unix.EDQUOT, unix.EROFS} {
			t.Run(name+"/"+unix.ErrnoName(errno), func(t *testing.T) { check(t, open(t), errno) })
		}
	}
}

func TestLostWriteFailsOneLaterSync(t *testing.T) {
	forEachSyncError(t, func(t *testing.T, s subject, errno unix.Errno) {
		require.NoError(t, s.execute(newWrite(0, 1, false)))
		s.setSyncError(errno)
		if s.execute(newWrite(1, 2, true)) == nil { // A retry may complete it.
			s.requireContent(t, 1, 2)
		}
		s.setSyncError(0)
		require.ErrorIs(t, s.sync(), unix.EIO)
		require.NoError(t, s.sync())
	})
}

func TestFailedDurableWritesAloneFailNoLaterSync(t *testing.T) {
	forEachSyncError(t, func(t *testing.T, s subject, errno unix.Errno) {
		for index := range int64(3) {
			s.setSyncError(errno)
			if s.execute(newWrite(index, 1, true)) == nil {
				s.requireContent(t, index, 1)
			}
		}
		s.setSyncError(0)
		require.NoError(t, s.execute(&store.Op{Kind: store.WriteZeros, Length: block.Size}))
		require.NoError(t, s.sync())
	})
}

func TestRangeBeyondCapacityOfDeviceFails(t *testing.T) {
	for name, capacity := range map[string]int64{"dead": 0, "shrunk": fileSize / 2} {
		t.Run(name, func(t *testing.T) {
			backingPath := createBackingFile(t)
			device := attachLoopDevice(t, backingPath)
			s := openKernelFile(t, device)
			require.NoError(t, unix.Truncate(backingPath, capacity))
			runCommand(t, "losetup", "--set-capacity", device)
			data := bufferpool.AllocateAligned(fileSize)
			for _, offset := range []int64{0, fileSize / 2} {
				length := fileSize - offset
				for _, op := range []store.Op{
					{Kind: store.Read, Data: data[:length]}, {Kind: store.Read, Data: data[:length], Process: func() {}},
					{Kind: store.Write, Data: data[:length]}, {Kind: store.Write, Data: data[:length], IsDurable: true},
					{Kind: store.Discard, Length: length}, {Kind: store.Discard, Length: length, KeepAllocated: true},
					{Kind: store.WriteZeros, Length: length},
				} {
					op.Offset = offset
					err := s.execute(&op)
					require.ErrorIs(t, err, unix.EIO, "kind %d at offset %d", op.Kind, offset)
					require.False(t, store.IsNoSpace(err), "kind %d at offset %d", op.Kind, offset)
				}
			}
			if capacity == 0 {
				require.ErrorIs(t, s.execute(&store.Op{Kind: store.GetSize}), unix.EIO)
			}
		})
	}
}

func TestWriteToFullThinDeviceFailsNoSync(t *testing.T) {
	pool := t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", pool, "tmpfs", 0, "size=4k"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(pool, unix.MNT_DETACH)) })
	runCommand(t, "truncate", "--size", strconv.Itoa(fileSize), pool+"/backing")
	s := openKernelFile(t, attachLoopDevice(t, pool+"/backing"))
	require.NoError(t, s.execute(newWrite(0, 1, false)))
	require.ErrorIs(t, s.execute(newWrite(1, 2, true)), unix.ENOSPC)
	require.NoError(t, s.sync())
	s.requireContent(t, 0, 1)
}
