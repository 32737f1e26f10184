package metadata

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc64"
	"log/slog"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/task"
	"twindisk/internal/control/membership"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/envelope"
)

// Each of the two superblock files holds two header blocks and two slots. Generation g is written to slot g%2
// of both files at once. So a crash tears only the new generation, and either file alone survives that.
// The header blocks are where format 1 stored its copies: they make an earlier twindisk refuse the file.
const (
	headerBlockCount, slotCount = 2, 2
	// slotSize holds a tombstone for each of MaxVolumeCount volumes.
	slotSize           = 160 << 10
	superblockFileSize = headerBlockCount*block.Size + slotCount*slotSize
)

var (
	// ErrBlank reports that no superblock has ever been written, or that both files are lost.
	ErrBlank = errors.New("the superblock is blank")
	// ErrForeign reports the superblock of another pair or node.
	ErrForeign = errors.New("the superblock is another node's")

	superblockHeader = padToBlocks(envelope.Encode(superblockMagic, nil))
)

// SuperblockStore overwrites a superblock and its mirror in place, so that a full disk cannot block a change
// of membership. Only one task at a time may use it.
type SuperblockStore struct {
	paths [2]string
	files [2]store.File
	// generation is the highest one that is known to be durable.
	generation uint64
}

// OpenSuperblockStore opens or creates path and its mirror for executor. It blocks.
func OpenSuperblockStore(files store.FileSystem, path string, executor eventloop.Executor) (*SuperblockStore, error) {
	s := &SuperblockStore{paths: [2]string{path, path + MirrorSuffix}}
	for index, path := range s.paths {
		var err error
		if s.files[index], err = files.Open(path, true, executor); err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	return s, nil
}

// Close closes the files. It blocks.
func (s *SuperblockStore) Close() (err error) {
	for _, file := range s.files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}

// IdentifyFiles returns what tells the two files from copies of them. It blocks.
func (s *SuperblockStore) IdentifyFiles(files store.FileSystem) (ids membership.FileIDs, err error) {
	for index, path := range s.paths {
		info, err := files.Stat(path)
		if err != nil {
			return ids, err
		}
		if store.SurvivesReboot(info.Identity) {
			ids[index] = crc64.Checksum([]byte(info.Identity), crc64.MakeTable(crc64.ECMA))
		}
	}
	return ids, nil
}

// superblockFile is what Read has found in one file.
type superblockFile struct {
	slots []storedCopy[Superblock]
	// slotErrors is indexed like slots.
	slotErrors [slotCount]ReadErrors
	// isFormatted means that the headers are of the current format and that the file is allocated.
	isFormatted bool
	// isBlank means that the last header, which is written last, holds zeros.
	isBlank bool
}

// Read returns the newest valid superblock of node in pair. It rewrites a file that is damaged or stale,
// or of an earlier format, after which that format's release refuses the directory.
// It fails if an unreadable copy may be the only one that has minRevision.
func (s *SuperblockStore) Read(t *task.Task, logger *slog.Logger, pair string, node block.NodeID, minRevision uint64) (Superblock, error) {
	decode := func(content []byte) (Superblock, uint64, error) {
		superblock, err := decodeSuperblock(content)
		if err == nil && (superblock.Pair != pair || superblock.Node != node) {
			err = fmt.Errorf("%w: it belongs to node %s of pair %s, but the configuration is for node %s of pair %s", ErrForeign, superblock.Node, superblock.Pair, node, pair)
		}
		return superblock, superblock.Generation, err
	}
	files := []superblockFile{s.readFile(t, 0, decode), s.readFile(t, 1, decode)}
	newest, err := selectNewestCopy(slices.Concat(files[0].slots, files[1].slots))
	if errors.Is(err, envelope.ErrDamaged) && !errors.Is(err, ErrForeign) && files[0].isBlank && files[1].isBlank {
		return Superblock{}, ErrBlank
	} else if err != nil {
		return Superblock{}, err
	}
	// The other slot may hold the next generation.
	if next := (newest.generation + 1) % slotCount; files[0].slots[next].err != nil && files[1].slots[next].err != nil {
		const loss = "the superblock's other slot is unusable"
		if err := errors.Join(files[0].slotErrors[next].CheckLoss(loss), files[1].slotErrors[next].CheckLoss(loss)); err != nil {
			return Superblock{}, err
		}
	}
	for _, readErrors := range slices.Concat(files[0].slotErrors[:], files[1].slotErrors[:]) {
		err := readErrors.CheckLoss("the readable superblock is stale")
		if err != nil && newest.value.Revision < minRevision {
			return Superblock{}, err
		}
	}
	s.generation = newest.generation
	needsRewrite := false
	for index, file := range files {
		reason := file.slots[newest.generation%slotCount].compareWith(newest)
		if reason == nil && !file.isFormatted {
			reason = errors.New("its header is damaged or of an earlier format, or it is not allocated")
		}
		if reason != nil {
			logger.Warn("a copy of a metadata file is unusable and will be rewritten", "path", s.paths[index], "error", reason)
			needsRewrite = true
		}
	}
	if needsRewrite {
		return newest.value, s.Format(t, newest.value)
	}
	return newest.value, nil
}

// readFile syncs first, because the caller relies on what it reads being durable, and a crashed process may have left a write that is not.
func (s *SuperblockStore) readFile(t *task.Task, index int, decode func([]byte) (Superblock, uint64, error)) superblockFile {
	file, path := s.files[index], s.paths[index]
	var otherErrors ReadErrors
	syncErr := otherErrors.Retry(func() error { return store.RunOp(t, file, &store.Op{Kind: store.Sync}) })
	read := func(readErrors *ReadErrors, offset int64, length int) ([]byte, error) {
		buffer := bufferpool.AllocateAligned(length)
		return buffer, readErrors.Retry(func() error {
			return errors.Join(syncErr, store.RunOp(t, file, &store.Op{Kind: store.Read, Offset: offset, Data: buffer}))
		})
	}
	extents := store.Op{Kind: store.ListExtents, Length: superblockFileSize}
	result := superblockFile{isFormatted: store.RunOp(t, file, &extents) == nil && slices.Equal(extents.Extents, []block.Extent{{Length: superblockFileSize}})}
	for header := range int64(headerBlockCount) {
		content, err := read(&otherErrors, header*block.Size, block.Size)
		result.isFormatted = result.isFormatted && err == nil && bytes.Equal(content, superblockHeader)
		result.isBlank = err == nil && slices.Max(content) == 0
	}
	for slot := range uint64(slotCount) {
		content, err := read(&result.slotErrors[slot], getSlotOffset(slot), block.Size)
		size := min(envelope.GetSize(content), slotSize)
		if err == nil && size > block.Size {
			content, err = read(&result.slotErrors[slot], getSlotOffset(slot), roundUpToBlocks(size))
		}
		result.slots = append(result.slots, decodeCopy(path, content[:size], err, decode))
	}
	return result
}

func getSlotOffset(generation uint64) int64 {
	return headerBlockCount*block.Size + int64(generation%slotCount)*slotSize
}

// Create formats a blank store. Its generations start at createdAt in microseconds, so that
// a restored file of an earlier store in the same directory does not outrank them.
func (s *SuperblockStore) Create(t *task.Task, superblock Superblock, createdAt time.Time) error {
	s.generation = uint64(max(createdAt.UnixMicro(), 0))
	return s.Format(t, superblock)
}

// Format allocates both files, and stores superblock in every slot. A crash leaves the previous superblock or this one.
func (s *SuperblockStore) Format(t *task.Task, superblock Superblock) error {
	for range slotCount {
		if err := s.writeSlot(t, superblock, slotSize); err != nil {
			return err
		}
	}
	for header := range int64(headerBlockCount) {
		if err := s.writeBoth(t, header*block.Size, superblockHeader); err != nil {
			return err
		}
	}
	return nil
}

// Write stores superblock with the next generation. After it has returned nil, the loss of either file cannot bring back an earlier one.
func (s *SuperblockStore) Write(t *task.Task, superblock Superblock) error {
	return s.writeSlot(t, superblock, 0)
}

func (s *SuperblockStore) writeSlot(t *task.Task, superblock Superblock, minSize int) error {
	superblock.Generation = s.generation + 1
	content := encodeJSON(superblockMagic, superblock)
	if len(content) > slotSize {
		return fmt.Errorf("the superblock has %d bytes, and the limit is %d", len(content), slotSize)
	}
	content = append(content, make([]byte, max(0, minSize-len(content)))...)
	// A failed write is repeated in the same slot, because the other holds the only durable generation.
	err := s.writeBoth(t, getSlotOffset(superblock.Generation), padToBlocks(content))
	if err == nil {
		s.generation++
	}
	return err
}

func (s *SuperblockStore) writeBoth(t *task.Task, offset int64, content []byte) error {
	indexes := []int{0, 1}
	return task.ForEach(t, indexes, len(indexes), func(t *task.Task, index int) error {
		if err := writeDurably(t, s.files[index], offset, content); err != nil {
			return fmt.Errorf("write the superblock %s: %w", s.paths[index], err)
		}
		return nil
	})
}
