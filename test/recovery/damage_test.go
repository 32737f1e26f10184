package recovery

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/metadata"
)

// damage is what happens to a file of a stopped node.
type damage string

const (
	flipped   damage = "flipped"
	truncated damage = "truncated"
	zeroed    damage = "zeroed"
	missing   damage = "missing"
	// stale is the version of the previous clean stop, and lagging that from just before the last writes.
	stale   damage = "stale"
	lagging damage = "lagging"
	// exchanged swaps the content of a volume's file with the other volume's, and replaces any other file with the peer's.
	exchanged damage = "exchanged"
)

var damages = []damage{flipped, truncated, zeroed, missing, stale, lagging, exchanged}

// A target is a path in a node's directory, in which idPlaceholder stands for the ID of the first volume.
// With the suffix bothCopies it also includes the file's mirror.
const (
	idPlaceholder      = "ID"
	bothCopies         = "+mirror"
	defaultImageTarget = "volumes/vm00.img"
	namedImageTarget   = "named.img"
)

func isImage(target string) bool { return filepath.Ext(target) == ".img" }

// listTargets returns the images, and the metadata files that node a has.
func (s *scenario) listTargets() []string {
	targets, root := []string{defaultImageTarget, namedImageTarget}, s.GetPath(nodeA, "")
	require.NoError(s.t, filepath.WalkDir(s.GetPath(nodeA, "metadata"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		target := strings.Replace(strings.TrimPrefix(path, root+"/"), s.volumeIDs[0], idPlaceholder, 1)
		switch {
		case entry.Name() == "quarantine":
			return fs.SkipDir // It holds copies of data, which no node reads.
		case entry.IsDir() || entry.Name() == "lock" || strings.Contains(entry.Name(), s.volumeIDs[1]):
		case strings.HasSuffix(target, metadata.MirrorSuffix):
			targets = append(targets, target, strings.TrimSuffix(target, metadata.MirrorSuffix)+bothCopies)
		default:
			targets = append(targets, target)
		}
		return nil
	}))
	return targets
}

// findNewVolumeID returns the ID that the names of the newest volume's metadata files start with.
func (s *scenario) findNewVolumeID() string {
	entries, err := os.ReadDir(s.GetPath(nodeA, "metadata/volumes"))
	require.NoError(s.t, err)
	for _, entry := range entries {
		if id, _, _ := strings.Cut(entry.Name(), "."); id != "" && !slices.Contains(s.volumeIDs, id) {
			return id
		}
	}
	require.FailNow(s.t, "the new volume has no metadata file")
	return ""
}

func (s *scenario) listTargetPaths(node block.NodeID, target string) []string {
	name, hasMirror := strings.CutSuffix(strings.Replace(target, idPlaceholder, s.volumeIDs[0], 1), bothCopies)
	if hasMirror {
		return []string{s.GetPath(node, name), s.GetPath(node, name+metadata.MirrorSuffix)}
	}
	return []string{s.GetPath(node, name)}
}

// readFile returns nil for a missing file.
func readFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	if !errors.Is(err, fs.ErrNotExist) {
		require.NoError(t, err)
	}
	return content
}

// readFiles returns the concatenated content of the files that match pattern.
func readFiles(t *testing.T, pattern string) (content []byte) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	for _, path := range paths {
		content = append(content, readFile(t, path)...)
	}
	return content
}

func (s *scenario) readTarget(node block.NodeID) (contents [][]byte) {
	for _, path := range s.listTargetPaths(node, s.target) {
		contents = append(contents, readFile(s.t, path))
	}
	return contents
}

// damageTarget keeps a file's inode, so that only its content can expose the damage.
func (s *scenario) damageTarget() {
	for index, path := range s.listTargetPaths(s.faultyNode, s.target) {
		content := readFile(s.t, path)
		switch s.damage {
		case flipped:
			s.flipBits(content)
		case truncated:
			content = content[:len(content)/2]
		case zeroed:
			clear(content)
		case missing:
			content = nil
		case stale, lagging:
			content = s.backup[index]
		case exchanged:
			if otherPath := s.findOtherVolumeFile(path); otherPath != path {
				otherContent := readFile(s.t, otherPath)
				require.NoError(s.t, os.WriteFile(otherPath, content, 0o600))
				content = otherContent
			} else {
				content = s.readTarget(s.faultyNode.Peer())[index]
			}
		}
		if content == nil {
			require.NoError(s.t, os.RemoveAll(path))
		} else {
			require.NoError(s.t, os.WriteFile(path, content, 0o600))
		}
	}
}

// flipBits flips one bit of a random block of content that is in use, and one bit of the last such block.
// Much of a preallocated file is zeros, and its newest records come last.
func (s *scenario) flipBits(content []byte) {
	var usedBlocks [][]byte
	for data := range slices.Chunk(content, block.Size) {
		if used := bytes.TrimRight(data, "\x00"); len(used) > 0 {
			usedBlocks = append(usedBlocks, used)
		}
	}
	if len(usedBlocks) == 0 {
		return
	}
	for _, index := range slices.Compact([]int{s.random.IntN(len(usedBlocks)), len(usedBlocks) - 1}) {
		usedBlocks[index][s.random.IntN(len(usedBlocks[index]))] ^= 1 << s.random.IntN(8)
	}
}

// findOtherVolumeFile returns path unless that belongs to a volume.
func (s *scenario) findOtherVolumeFile(path string) string {
	switch s.target {
	case defaultImageTarget:
		return s.GetPath(s.faultyNode, namedImageTarget)
	case namedImageTarget:
		return s.GetPath(s.faultyNode, defaultImageTarget)
	}
	return filepath.Join(filepath.Dir(path), strings.Replace(filepath.Base(path), s.volumeIDs[0], s.volumeIDs[1], 1))
}
