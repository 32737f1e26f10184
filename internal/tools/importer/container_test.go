package importer

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/imageformat"
)

// containerKinds lists each format with its options for qemu-img.
var containerKinds = []string{
	"qcow2", "qcow", "qed", "vdi", "vdi static=on", "parallels", "vhdx block_size=1M", "vhdx subformat=fixed,block_size=1M",
	"vmdk", "vmdk subformat=streamOptimized", "vpc force_size=on", "vpc subformat=fixed,force_size=on",
}

// writeRandomDisk makes the source a raw disk of size bytes. Each MiB starts with data.
func (f *fixture) writeRandomDisk(t *testing.T, size int) []byte {
	disk, random := make([]byte, size), rand.NewChaCha8([32]byte{})
	for offset := 0; offset < size; offset += 1 << 20 {
		_, _ = random.Read(disk[offset:][:128<<10])
	}
	_, _ = random.Read(disk[size-4096:])
	require.NoError(t, os.WriteFile(f.options.Source, disk, 0o600))
	return disk
}

// convertSource replaces the source with an image of one of containerKinds.
func (f *fixture) convertSource(t *testing.T, kind string) {
	format, options, hasOptions := strings.Cut(kind, " ")
	path := filepath.Join(t.TempDir(), "disk")
	arguments := []string{"convert", "-f", "raw", "-O", format, f.options.Source, path}
	if hasOptions {
		arguments = append(arguments, "-o", options)
	}
	runQEMUImg(t, arguments...)
	f.options.Source, f.options.Format = path, imageformat.Format(format)
}

func (f *fixture) requireRefusal(t *testing.T, expected string) {
	t.Helper()
	require.ErrorContains(t, Import(t.Context(), f.service.ListMethods(), f.options), expected)
	require.Empty(t, f.service.ListCalls())
}

func TestContainerIsConvertedOnlyIfNamed(t *testing.T) {
	for _, kind := range containerKinds {
		t.Run(strings.ReplaceAll(kind, ",", " "), func(t *testing.T) { // The name becomes a part of QEMU's options.
			t.Parallel()
			f := newFixture(t)
			disk := f.writeRandomDisk(t, volumeSize)
			f.convertSource(t, kind)
			format := f.options.Format
			f.options.Format = imageformat.Raw
			f.requireRefusal(t, fmt.Sprintf("volume import --format %s`", format))
			f.options.Format = imageformat.VDI
			if format != imageformat.VDI {
				f.requireRefusal(t, fmt.Sprintf("the header of --format %s", format))
			}
			f.options.Format = format
			require.NoError(t, Import(t.Context(), f.service.ListMethods(), f.options))
			f.requireContent(t, disk)
		})
	}
}

func TestCompressedImageIsRefused(t *testing.T) {
	for command, expected := range map[string]string{
		"gzip -c": "gzip header: decompress", "xz -c": "xz header: decompress", "tar -cf -": "tar or OVA header: extract",
	} {
		f := newFixture(t)
		output, err := exec.Command("sh", "-c", command+` "$0"`, f.options.Source).Output()
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(f.options.Source, output, 0o600))
		f.options.AllowsQCOW2Header = true
		f.requireRefusal(t, expected)
		f.options.Format = imageformat.QCOW2
		f.requireRefusal(t, strings.Replace(expected, ":", ", so", 1))
	}
}

func TestContainerBehindNBDIsRefusedUnlessAllowed(t *testing.T) {
	for _, offset := range []int{0, volumeSize - imageformat.SampleSize} {
		f := newFixture(t)
		disk := f.writeRandomDisk(t, volumeSize)
		copy(disk[offset:], "conectix")
		require.NoError(t, os.WriteFile(f.options.Source, disk, 0o600))
		f.serveSource(t)
		f.requireRefusal(t, "has a vpc header")
		f.options.AllowsAnyHeader = true
		require.NoError(t, Import(t.Context(), f.service.ListMethods(), f.options))
		f.requireContent(t, disk)
	}
}

// A cut image must be refused, fail to convert, or still have the whole content.
func TestTruncatedContainerYieldsNoOtherContent(t *testing.T) {
	for _, kind := range containerKinds {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			f := fixture{options: Options{Source: filepath.Join(t.TempDir(), "raw")}}
			disk, outputPath := f.writeRandomDisk(t, 5<<20), filepath.Join(t.TempDir(), "output")
			f.convertSource(t, kind)
			info, err := os.Stat(f.options.Source)
			require.NoError(t, err)
			for size := info.Size() - 1; size > 0; size = min(size*3/4, size-1) &^ 511 {
				require.NoError(t, os.Truncate(f.options.Source, size))
				image, err := openSource(t.Context(), f.options.Source, f.options.Format)
				if err != nil {
					continue
				}
				if err = image.checkIntegrity(t.Context()); err == nil {
					err = runTool(t.Context(), image, nil, "qemu-img", "convert", "-O", "raw", image.name, outputPath)
				}
				if image.close(); err == nil {
					actual, err := os.ReadFile(outputPath)
					require.NoError(t, err)
					require.True(t, bytes.Equal(disk, actual), "the first %d of %d bytes yield other content", size, info.Size())
				}
			}
		})
	}
}

func TestContainerWithOtherFilesIsRefused(t *testing.T) {
	for _, format := range formatsWithBackingFile {
		f := newFixture(t)
		f.convertSource(t, string(format))
		parentPath := f.options.Source
		f.options.Source += ".child"
		runQEMUImg(t, "create", "-f", string(format), "-F", string(format), "-b", parentPath, f.options.Source)
		f.requireRefusal(t, "backing file or an external data file")
	}
	for _, subformat := range []string{"monolithicFlat", "twoGbMaxExtentSparse"} {
		f := newFixture(t)
		f.convertSource(t, "vmdk subformat="+subformat)
		f.requireRefusal(t, "vmdk descriptor header")
		if subformat == "twoGbMaxExtentSparse" {
			f.options.Source += "-s001"
			f.requireRefusal(t, "qemu-img")
		}
	}
}

func TestHeaderThatRefersToOtherDataIsRefused(t *testing.T) {
	for kind, test := range map[string]struct {
		offset   int
		value    []byte
		expected string
	}{
		"vmdk": {vmdkCapacityOffset, make([]byte, 8), "external data file"},
		"vpc":  {vhdTypeOffset, binary.BigEndian.AppendUint32(nil, vhdDynamic+1), "differences from a parent"},
	} {
		f := newFixture(t)
		f.convertSource(t, kind)
		image, err := os.ReadFile(f.options.Source)
		require.NoError(t, err)
		copy(image[test.offset:], test.value)
		require.NoError(t, os.WriteFile(f.options.Source, image, 0o600))
		f.requireRefusal(t, test.expected)
	}
}

func FuzzHeader(f *testing.F) {
	for _, magic := range []string{"QFI\xfb\x00\x00\x00\x03", "KDMV", "conectix"} {
		f.Add([]byte(magic + strings.Repeat("\x00", imageformat.SampleSize)))
	}
	f.Fuzz(func(t *testing.T, image []byte) {
		length := min(len(image), imageformat.SampleSize)
		head, tail, acceptedCount := image[:length], image[len(image)-length:], 0
		for _, format := range Formats {
			if (&source{format: format}).checkHeader(head, tail) == nil {
				acceptedCount++
			}
		}
		require.LessOrEqual(t, acceptedCount, 1)
	})
}
