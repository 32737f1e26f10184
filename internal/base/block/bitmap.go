package block

import (
	"time"

	"twindisk/internal/base/rangeset"
)

// ExtentSize is the unit in which a Bitmap records changes, in bytes. It is the cluster size of qcow2.
const ExtentSize = 64 << 10

// FindExtents returns the units of ExtentSize that a range of bytes touches, wholly or partly.
func FindExtents(offset, length int64) rangeset.Range {
	return rangeset.Between(offset/ExtentSize, (offset+length+ExtentSize-1)/ExtentSize)
}

// Bitmap holds every extent of a volume that has changed since CreationTime, and possibly others.
type Bitmap struct {
	Name         string
	CreationTime time.Time
	Extents      *rangeset.Set
}

// BitmapStore keeps the bitmaps of an exported volume. It runs on the volume's event loop.
type BitmapStore interface {
	// ListBitmaps returns copies. A bitmap that may lack a change is deleted, so it is never listed.
	ListBitmaps() []Bitmap
	// StartBitmap adds an empty bitmap. It is a base for the content that is read after done, once a flush has followed
	// that content.
	StartBitmap(name string, done func(error))
	// DeleteBitmap does nothing unless the bitmap exists.
	DeleteBitmap(name string, done func(error))
}
