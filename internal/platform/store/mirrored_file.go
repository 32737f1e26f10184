package store

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// WriteMirroredFile is WriteFile without the reserve, which loses space to other writers whenever it lends some.
// On a full file system it overwrites an existing file in place, so path needs a fixed size, a checksum and a mirror.
func (d *Disk) WriteMirroredFile(path string, content []byte) error {
	replaceErr := replaceFile(path, content)
	if !errors.Is(replaceErr, unix.ENOSPC) {
		return replaceErr
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return errors.Join(replaceErr, err)
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Truncate(int64(len(content))), file.Sync(), file.Close())
}
