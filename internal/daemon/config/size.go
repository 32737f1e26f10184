package config

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/docker/go-units"
)

// maxSize keeps sizes within the integers that the parser's float64 holds exactly.
const maxSize = 8 * units.PiB

// ParseSize reads a number of bytes. Units are binary: 100G, 100GB and 100GiB are equal.
func ParseSize(text string) (int64, error) {
	size, err := units.RAMInBytes(strings.TrimSpace(text))
	if err != nil || size < 0 || size > maxSize {
		return 0, fmt.Errorf("invalid size %q: expected 0 to 8PiB, as bytes or with a unit such as 512K, 64MiB or 100G", text)
	}
	return size, nil
}

// Size is a number of bytes in a file or in a flag, written as ParseSize reads it.
type Size int64

// Set implements pflag.Value.
func (s *Size) Set(text string) error {
	size, err := ParseSize(text)
	*s = Size(size)
	return err
}

// Type implements pflag.Value.
func (Size) Type() string { return "SIZE" }

// String has a unit if that is exact, and is otherwise in bytes.
func (s Size) String() string {
	text := units.BytesSize(float64(s))
	if size, err := ParseSize(text); err != nil || size != int64(s) || s == 0 {
		return strconv.FormatInt(int64(s), 10)
	}
	return text
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error { return s.Set(string(text)) }

// MarshalText implements encoding.TextMarshaler.
func (s Size) MarshalText() ([]byte, error) { return []byte(s.String()), nil }
