package pairtest

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/storage/envelope"
)

// This file edits extracted metadata as the earlier releases wrote it, and so uses no encoder of this one.

// RecordExtractedImages makes both catalogs name the current images of volume, which then stand for the originals.
func (p *Pair) RecordExtractedImages(volume string) {
	identities := regexp.MustCompile(`("name":"` + volume + `".*?"identities":)\[.*?\]`)
	replacement := fmt.Appendf(nil, `$1[%q,%q]`,
		formatIdentity(p.t, p.GetImagePath(A, volume)), formatIdentity(p.t, p.GetImagePath(B, volume)))
	for _, node := range Nodes {
		EditEnvelopes(p.t, p.GetPath(node, "metadata/catalog*"), "TWDCATLG", func(payload []byte) []byte {
			return identities.ReplaceAll(payload, replacement)
		})
	}
}

// EditEnvelopes replaces the payload of each envelope that starts a block of the files, and keeps its format version.
func EditEnvelopes(t *testing.T, pattern, magic string, edit func(payload []byte) []byte) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	for _, path := range paths {
		content := []byte(ReadText(path))
		for offset := 0; offset < len(content); offset += block.Size {
			payload, version, err := envelope.Decode(magic, content[offset:])
			if err != nil {
				continue
			}
			payload = edit(payload)
			encoded := binary.LittleEndian.AppendUint32([]byte(magic), version)
			encoded = append(binary.LittleEndian.AppendUint32(encoded, uint32(len(payload))), payload...)
			encoded = binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(encoded, crc32.MakeTable(crc32.Castagnoli)))
			content = slices.Concat(content[:offset], encoded, content[min(offset+len(encoded), len(content)):])
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
}

// formatIdentity returns the identity of the file at path in format 2.
func formatIdentity(t *testing.T, path string) string {
	var status unix.Statx_t
	require.NoError(t, unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &status))
	if status.Mask&unix.STATX_BTIME != 0 {
		return fmt.Sprintf("inode:%d,birth:%d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec)
	}
	var fileSystem unix.Statfs_t
	require.NoError(t, unix.Statfs(path, &fileSystem))
	return fmt.Sprintf("inode:%d,fsid:%08x%08x", status.Ino, uint32(fileSystem.Fsid.Val[0]), uint32(fileSystem.Fsid.Val[1]))
}
