// Package imageformat recognizes the files that hold a disk in another form than raw.
//
// The result only serves to refuse such a file where a raw image is expected. It must never select a parser,
// since a guest can write any signature into its raw disk.
package imageformat

import "fmt"

// Format names a disk image format as qemu-img does, or a kind of archive or compression.
type Format string

// The formats that `volume import` reads.
const (
	Raw       Format = "raw"
	QCOW2     Format = "qcow2"
	VMDK      Format = "vmdk"
	VHDX      Format = "vhdx"
	VHD       Format = "vpc"
	VDI       Format = "vdi"
	QCOW      Format = "qcow"
	QED       Format = "qed"
	Parallels Format = "parallels"
)

// SampleSize is the length of the start and of the end of a file that Detect examines.
const SampleSize = 512

// Container is a recognized file.
type Container struct {
	Format Format
	// Unpacking tells how to get a raw image. It is empty if `volume import` reads Format.
	Unpacking string
}

const (
	decompression = "decompress it first"
	extraction    = "extract the disk from it first"
	conversion    = "convert it with `qemu-img convert -O raw` first"
	// descriptorRemedy applies to a VMDK file that has its data in other files.
	descriptorRemedy = "use its -flat.vmdk file, which is raw, or if you trust it, " + conversion
)

type signature struct {
	// offset counts from the start of the file, or if it is negative, from its end.
	offset int
	magic  string
	Container
}

// The first matching signature applies. LUKS and ISO 9660 are absent, since they are the content of a raw disk.
var signatures = []signature{
	{0, "QFI\xfb\x00\x00\x00\x01", Container{Format: QCOW}},
	{0, "QFI\xfb", Container{Format: QCOW2}},
	{0, "QED\x00", Container{Format: QED}},
	{0, "KDMV", Container{Format: VMDK}},
	{0, "vhdxfile", Container{Format: VHDX}},
	{0, "conectix", Container{Format: VHD}},
	{0x40, "\x7f\x10\xda\xbe", Container{Format: VDI}},
	{0, "WithoutFreeSpace", Container{Format: Parallels}},
	{0, "WithouFreSpacExt", Container{Format: Parallels}},
	{0, "# Disk DescriptorFile", Container{"vmdk descriptor", descriptorRemedy}},
	{0, "\xef\xbb\xbf# Disk DescriptorFile", Container{"vmdk descriptor", descriptorRemedy}},
	{0, "COWD", Container{"vmdk snapshot", conversion}},
	{0, "\xbe\xba\xfe\xca\x00\x00\x00\x00", Container{"vmdk snapshot", conversion}},
	{0, "Bochs Virtual HD Image", Container{"bochs", conversion}},
	{0, "#!/bin/sh\n#V2.0 Format", Container{"cloop", conversion}},
	{0, "\x1f\x8b\x08", Container{"gzip", decompression}},
	{0, "\xfd7zXZ\x00", Container{"xz", decompression}},
	{0, "\x28\xb5\x2f\xfd", Container{"zstd", decompression}},
	{0, "\x50\x2a\x4d\x18", Container{"zstd", decompression}}, // pzstd starts with a skippable frame.
	{4, "1AY&SY", Container{"bzip2", decompression}},
	{0, "\x04\x22\x4d\x18", Container{"lz4", decompression}},
	{0, "\x89LZO\x00", Container{"lzop", decompression}},
	{0, "LZIP\x01", Container{"lzip", decompression}},
	{0, "PK\x03\x04", Container{"zip", extraction}},
	{0, "7z\xbc\xaf\x27\x1c", Container{"7z", extraction}},
	{0, "Rar!\x1a\x07", Container{"rar", extraction}},
	{0, "VMA\x00", Container{"vma", extraction}},
	{257, "ustar", Container{"tar or OVA", extraction}},
	{-SampleSize, "conectix", Container{Format: VHD}},
	{-SampleSize, "koly\x00\x00\x00\x04", Container{"dmg", conversion}},
}

// Detect examines the first and the last SampleSize bytes of a file. Both are the whole file if that is shorter.
func Detect(head, tail []byte) (container Container, isRecognized bool) {
	for _, s := range signatures {
		sample, offset := head, s.offset
		if offset < 0 {
			sample, offset = tail, len(tail)+offset
		}
		if end := offset + len(s.magic); offset >= 0 && end <= len(sample) && string(sample[offset:end]) == s.magic {
			return s.Container, true
		}
	}
	return Container{}, false
}

// Refuse returns the error for c at path, where a raw image is expected.
func (c Container) Refuse(path string) error {
	remedy := c.Unpacking
	if remedy == "" {
		remedy = fmt.Sprintf("use `twindisk volume import --format %s`", c.Format)
	}
	return fmt.Errorf("%s is not a raw image, since it has a %s header: %s, "+
		"or add --allow-any-header if it is a guest's raw disk", path, c.Format, remedy)
}
