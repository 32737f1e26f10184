package content

import (
	"bytes"
	"fmt"
	"iter"
	"os"
)

// Checker chooses the data of one volume's writes, and checks that of its reads. Model describes the methods.
type Checker interface {
	FillNextWrite(data []byte, offset int64)
	BeginWrite(r Range, maxVersion uint8) WriteID
	EndWrite(id WriteID, maxVersion uint8, isAcknowledged bool)
	IsWritten(r Range) bool
	BeginRead(read *Read, r Range)
	EndRead(read *Read, data []byte) (mismatch error)
}

// Pattern is the Checker of a volume that consists of repetitions of these bytes. Each write stores the bytes
// that its range already holds. So the touched set needs no memory, but a lost write goes unnoticed.
type Pattern []byte

// LoadPattern reads the file at path.
func LoadPattern(path string) (Pattern, error) {
	pattern, err := os.ReadFile(path) //nolint:gosec // The user names the file.
	if err == nil && len(pattern) == 0 {
		err = fmt.Errorf("pattern file %s is empty", path)
	}
	return pattern, err
}

// splitData divides data, which belongs at offset, at the ends of the repetitions. It yields each part with its expected bytes.
func (p Pattern) splitData(data []byte, offset int64) iter.Seq2[[]byte, []byte] {
	return func(yield func(part, expected []byte) bool) {
		for expected := p[offset%int64(len(p)):]; len(data) > 0; expected = p {
			length := min(len(data), len(expected))
			if !yield(data[:length], expected[:length]) {
				return
			}
			data = data[length:]
		}
	}
}

// FillNextWrite implements Checker.
func (p Pattern) FillNextWrite(data []byte, offset int64) {
	for part, expected := range p.splitData(data, offset) {
		copy(part, expected)
	}
}

// BeginWrite implements Checker. Writes have no ID, since reads cannot distinguish them.
func (Pattern) BeginWrite(Range, uint8) WriteID { return 0 }

// EndWrite implements Checker.
func (Pattern) EndWrite(WriteID, uint8, bool) {}

// IsWritten implements Checker. No write changes a range, so none needs to be read back.
func (Pattern) IsWritten(Range) bool { return false }

// BeginRead implements Checker.
func (Pattern) BeginRead(read *Read, r Range) { read.extent = r }

// EndRead implements Checker.
func (p Pattern) EndRead(read *Read, data []byte) error {
	for part, expected := range p.splitData(data, read.extent.Offset) {
		if !bytes.Equal(part, expected) {
			return fmt.Errorf("%d bytes at offset %d differ from the pattern", len(data), read.extent.Offset)
		}
	}
	return nil
}
