package metadata

import (
	"crypto/sha256"
	"encoding/base32"
	"regexp"
)

const (
	// maxSerialLength is the size of a virtio-blk serial number.
	maxSerialLength = 20
	// serialDigestSize bytes take serialDigestLength characters.
	serialDigestSize, serialDigestLength = 5, 8
	// serialSeparator occurs in no volume name, and udev keeps it.
	serialSeparator = "+"
)

var serialPattern = regexp.MustCompile(`^[A-Za-z0-9._+-]{0,20}$`)

func truncateName(name string) string { return name[:min(len(name), maxSerialLength)] }

// ListAmbiguous returns the other volumes that would have the same serial number as entry, if that were the start of the name.
func (c Catalog) ListAmbiguous(entry CatalogEntry) (others []CatalogEntry) {
	if entry.HasDigestSerial || len(entry.Name) < maxSerialLength { // Names are unique.
		return nil
	}
	for _, other := range c.Volumes {
		if other.ID != entry.ID && !other.HasDigestSerial && truncateName(other.Name) == truncateName(entry.Name) {
			others = append(others, other)
		}
	}
	return others
}

// NeedsDigestSerial returns HasDigestSerial for a new entry.
func (c Catalog) NeedsDigestSerial(entry CatalogEntry) bool {
	return len(entry.Name) > maxSerialLength || len(c.ListAmbiguous(entry)) > 0
}

// GetSerial returns the serial number that guests see. It depends on no ID.
func (c Catalog) GetSerial(entry CatalogEntry) string {
	if entry.Serial != "" {
		return entry.Serial
	}
	if !entry.HasDigestSerial && len(c.ListAmbiguous(entry)) == 0 {
		return truncateName(entry.Name)
	}
	digest := sha256.Sum256([]byte(entry.Name))
	prefix := entry.Name[:min(len(entry.Name), maxSerialLength-len(serialSeparator)-serialDigestLength)]
	return prefix + serialSeparator + base32.StdEncoding.EncodeToString(digest[:serialDigestSize])
}
