package powerloss

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
)

// Loss describes the result of Apply.
type Loss struct {
	// Bytes counts the bytes that got an earlier content.
	Bytes int
	// TearsBlocks means that sectors were lost independently, so a block may mix two writes.
	TearsBlocks bool
}

// Apply loses all or a random part of the unsynced changes of a stopped node, by block or
// by sector, and all its volatile state.
func Apply(node *config.Node, random *rand.Rand) (loss Loss, err error) {
	if err := os.RemoveAll(node.VolatileDirectory()); err != nil {
		return loss, err
	}
	directory := GetDirectory(node)
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return loss, nil
	} else if err != nil {
		return loss, err
	}
	probability, unit := []float64{0.3, 0.7, 1}[random.IntN(3)], []int{512, 4096, 4096}[random.IntN(3)]
	durableBlocks := blockSet{}
	for _, entry := range slices.Backward(entries) {
		escaped, _, _ := strings.Cut(entry.Name(), "@")
		relativePath, err := url.QueryUnescape(escaped)
		if err != nil {
			return loss, err
		}
		segment := filepath.Join(directory, entry.Name())
		err = restoreSegment(segment, filepath.Join(node.DataDirectory, relativePath), unit, durableBlocks, func(int64) bool {
			isLost := random.Float64() < probability
			if isLost {
				loss = Loss{loss.Bytes + unit, unit < block.Size && probability < 1}
			}
			return isLost
		})
		if err = errors.Join(err, os.Remove(segment)); err != nil {
			return loss, err
		}
	}
	return loss, nil
}

// blockSet holds blocks by the path of their file and their index.
type blockSet map[blockKey]bool

type blockKey struct {
	path  string
	index int64
}

// restoreSegment goes from the newest change to the oldest, so each unit ends up with one of its versions.
// It adds the blocks of durable writes to durableBlocks, and restores no older content of those.
func restoreSegment(segment, path string, unit int, durableBlocks blockSet, drawIsLost func(offset int64) bool) error {
	content, err := os.ReadFile(segment)
	if err != nil {
		return err
	}
	target, err := os.OpenFile(path, os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer target.Close()
	var records [][]byte
	// The change of a truncated record was never submitted.
	for len(content) >= headerLength {
		length := headerLength + max(int(binary.LittleEndian.Uint64(content[8:])), 0)
		if length > len(content) {
			break
		}
		records, content = append(records, content[:length]), content[length:]
	}
	for _, record := range slices.Backward(records) {
		offset := int64(binary.LittleEndian.Uint64(record))
		durableLength := -int64(binary.LittleEndian.Uint64(record[8:]))
		for index := range durableLength / block.Size {
			durableBlocks[blockKey{path, offset/block.Size + index}] = true
		}
		for data := range slices.Chunk(record[headerLength:], unit) {
			if !durableBlocks[blockKey{path, offset / block.Size}] && drawIsLost(offset) {
				if _, err := target.WriteAt(data, offset); err != nil {
					return err
				}
			}
			offset += int64(unit)
		}
	}
	return nil
}
