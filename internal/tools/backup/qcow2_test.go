package backup

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/metadata"
)

func TestQEMUReadsRandomChains(t *testing.T) {
	diskSizes := []int64{block.Size, clusterSize, 1<<20 + block.Size, 512 << 20, 3 << 30, 100<<30 + block.Size}
	for seed, diskSize := range diskSizes {
		f, source := newFixture(t), rand.NewChaCha8([32]byte{byte(seed)})
		random := rand.New(source)
		expected, err := os.Create(filepath.Join(t.TempDir(), "expected.raw"))
		require.NoError(t, err)
		defer expected.Close()
		indexes := []int64{0}
		for ; f.backupCount < 4; f.backupCount++ {
			clusterCount, clusters := divideUp(diskSize, clusterSize), map[int64][]byte{}
			indexes = append(indexes, clusterCount-1, random.Int64N(clusterCount), random.Int64N(clusterCount))
			for range random.IntN(12) {
				index, data := indexes[random.IntN(len(indexes))], make([]byte, clusterSize)
				if clusters[index] = nil; random.IntN(3) > 0 {
					_, _ = source.Read(data[:min(clusterSize, diskSize-index*clusterSize)])
					clusters[index] = data
				}
				_, err = expected.WriteAt(data, index*clusterSize)
				require.NoError(t, err)
			}
			require.NoError(t, expected.Truncate(diskSize))
			path := f.getPath(f.addFile("vm", diskSize, clusters).listImages()[0].path)
			require.Contains(t, runTool(t, "qemu-img", "check", path), "No errors")
			output := runTool(t, "qemu-img", "compare", "-F", "raw", path, expected.Name())
			require.Equal(t, "Images are identical.\n", output)
			diskSize += random.Int64N(20) * block.Size
		}
	}
}

func TestQEMUReadsTheLargestDisk(t *testing.T) {
	f := newFixture(t)
	clusters := map[int64][]byte{metadata.MaxVolumeSize/clusterSize - 1: bytes.Repeat([]byte{7}, clusterSize)}
	path := f.getPath(f.addFile("vm", metadata.MaxVolumeSize, clusters).listImages()[0].path)
	runTool(t, "qemu-img", "check", path)
	runTool(t, "qemu-io", "-r", "-c", "read -P 7 16492674351104 64k", path)
}

// sparseFile omits the writes of data, whose first byte is 7.
type sparseFile struct{ *os.File }

func (f sparseFile) WriteAt(data []byte, offset int64) (int, error) {
	if data[0] == 7 {
		return len(data), nil
	}
	return f.File.WriteAt(data, offset)
}

// A refcount block covers 32,768 clusters, and these files have 7 of tables and the header.
func TestRefcountsAtTheEndOfABlock(t *testing.T) {
	data := bytes.Repeat([]byte{7}, clusterSize)
	for clusterCount := int64(32758); clusterCount < 32764; clusterCount++ {
		file, err := os.Create(filepath.Join(t.TempDir(), "image"))
		require.NoError(t, err)
		require.NoError(t, writeImage(sparseFile{file}, imageHeader{2 << 30, ""}, func(write clusterWriter) error {
			for index := range clusterCount {
				_ = write(index, data) // writeImage returns the error too.
			}
			return nil
		}))
		require.NoError(t, file.Close())
		require.Contains(t, runTool(t, "qemu-img", "check", file.Name()), "No errors")
	}
}

// FuzzReadImage overwrites parts of the L1 and the L2 table.
func FuzzReadImage(f *testing.F) {
	header := imageHeader{diskSize: 1<<20 + block.Size}
	file, err := os.Create(filepath.Join(f.TempDir(), "image"))
	require.NoError(f, err)
	defer file.Close()
	require.NoError(f, writeImage(file, header, func(write clusterWriter) error { return write(3, zeroCluster) }))
	original, err := os.ReadFile(file.Name())
	require.NoError(f, err)
	f.Add([]byte{}, bytes.Repeat(encode(uint64(zeroEntry)), 40))
	f.Add(encode(uint64(copiedBit|1<<40)), encode(uint64(copiedBit|4*clusterSize)))
	f.Fuzz(func(t *testing.T, l1Table, l2Table []byte) {
		content, previousIndex := bytes.Clone(original), int64(-1)
		copy(content[l1TableOffset:], l1Table)
		copy(content[l1TableOffset+clusterSize:], l2Table)
		_ = readImage(bytes.NewReader(content), header, func(index int64, _ []byte) {
			require.True(t, previousIndex < index && index*clusterSize < header.diskSize, "cluster %d", index)
			previousIndex = index
		})
	})
}
