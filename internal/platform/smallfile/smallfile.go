// Package smallfile reads the files that an operator names, such as configuration and certificates.
package smallfile

import (
	"fmt"
	"io"
	"os"
	"syscall"
)

// Read returns the content of the regular file at path, which may have up to maxSizeBytes. It refuses a FIFO or a device at once.
func Read(path string, maxSizeBytes int) ([]byte, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a regular file", path)
	}
	content, err := io.ReadAll(io.LimitReader(file, int64(maxSizeBytes)+1))
	if len(content) > maxSizeBytes {
		return nil, fmt.Errorf("%s is larger than %d bytes", path, maxSizeBytes)
	}
	return content, err
}
