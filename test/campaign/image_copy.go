package campaign

import (
	"bytes"
	"errors"
	"os"

	"twindisk/test/history"
)

// imageCopy holds the blocks of an image outside its holes.
type imageCopy struct {
	path   string
	blocks map[int64][]byte
}

func copyImage(path string) (*imageCopy, error) {
	copied := &imageCopy{path: path, blocks: map[int64][]byte{}}
	return copied, history.VisitBlocks(path, func(index int64, content []byte) {
		copied.blocks[index] = bytes.Clone(content)
	})
}

// restore durably undoes the overwrites since copyImage.
func (c *imageCopy) restore() error {
	file, err := os.OpenFile(c.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	visitErr := history.VisitBlocks(c.path, func(index int64, content []byte) {
		if previous := c.blocks[index]; previous != nil && !bytes.Equal(previous, content) {
			_, writeErr := file.WriteAt(previous, index*history.BlockSize)
			err = errors.Join(err, writeErr)
		}
	})
	return errors.Join(err, visitErr, file.Sync(), file.Close())
}
