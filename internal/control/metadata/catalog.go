package metadata

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"log/slog"
	"path/filepath"
	"regexp"
	"slices"
	"sort"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/platform/store"
)

const (
	catalogMagic = "TWDCATLG"
	// MaxVolumeCount bounds the volumes of a pair.
	MaxVolumeCount = 1024
	// MaxVolumeSize keeps a block index within 32 bits.
	MaxVolumeSize = 15 << 40
	// MaxTombstoneCount bounds the deletions that a catalog remembers. A volume whose
	// tombstone was dropped can return from an old backup, but none is lost.
	MaxTombstoneCount = 4096
)

var volumeNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,47}$`)

// Generation orders the changes of a pair's catalog. Only the primary of Term makes them. Format 1 has generation zero.
type Generation struct {
	Term    uint64 `json:"term"`
	Counter uint64 `json:"counter"`
}

// Compare returns a negative number if g precedes other, and a positive one if it follows.
func (g Generation) Compare(other Generation) int {
	return cmp.Or(cmp.Compare(g.Term, other.Term), cmp.Compare(g.Counter, other.Counter))
}

// Max returns the later of g and other.
func (g Generation) Max(other Generation) Generation {
	if g.Compare(other) < 0 {
		return other
	}
	return g
}

func (g Generation) String() string { return fmt.Sprintf("%d.%d", g.Term, g.Counter) }

// Catalog lists a pair's volumes. It is treated as immutable.
type Catalog struct {
	// Generation is that of the latest change that the catalog holds together with all earlier ones.
	Generation Generation `json:"generation"`
	// Volumes and Tombstones are sorted by ID, and share none.
	Volumes    []CatalogEntry `json:"volumes"`
	Tombstones []Tombstone    `json:"tombstones,omitempty"`
	// StoppedVMs has the sorted names of the VMs that stay off by an operator's command.
	StoppedVMs []string `json:"stopped_vms,omitempty"`
	// VMs has the definitions of `vms define`, in the order of their creation.
	VMs []admin.VMDefinition `json:"vms,omitempty"`
	// IsMigrated means that the catalog descends from one of format 1, which deleted volumes without tombstones.
	IsMigrated bool `json:"is_migrated,omitzero"`
}

// CatalogEntry describes one volume.
type CatalogEntry struct {
	// ID is random, so a volume is never mistaken for an earlier one of its name.
	ID uint64 `json:"id"`
	admin.VolumeSpec
	// ReadySize is the initialized part of Size, which guests see.
	ReadySize int64 `json:"ready_size"`
	// CreationTerm is the term in which the creation began, or 0 before format 4.
	CreationTerm uint64 `json:"creation_term,omitzero"`
	// CreationIncarnation is the witness incarnation of CreationTerm, or "" before format 4.
	CreationIncarnation string `json:"creation_incarnation,omitempty"`
	// Origin is the node whose image an adopted volume keeps.
	Origin block.NodeID `json:"origin"`
	// OriginToken is the store.Info.ChangeToken with which the adoption of a regular file has begun, and "" once the volume is ready.
	OriginToken string `json:"origin_token,omitempty"`
	// HasDigestSerial means that the serial number holds a digest of the name, whatever other volumes exist.
	HasDigestSerial bool `json:"has_digest_serial,omitzero"`
	// IsNameReused means that a VM may have been defined for a deleted volume of this name.
	IsNameReused bool         `json:"is_name_reused,omitzero"`
	Limits       admin.Limits `json:"limits,omitzero"`
	// IsRollingBack means that IsImporting is that of a restore in place, into a volume that was finished before.
	IsRollingBack bool `json:"is_rolling_back,omitzero"`
	// Generation is that of the latest change to the fields above.
	Generation Generation `json:"generation"`
	// Identities holds the store.Info.FormatStoredIdentity of each node's image, or "" if it is unknown. Only that node changes it.
	Identities [2]string `json:"identities"`
	// IsOriginReplaced means that Origin has found another image than the adopted one, or a blank or changed one. Only that node sets it, and none clears it.
	IsOriginReplaced bool `json:"is_origin_replaced,omitzero"`
}

// Tombstone deletes the entry with ID, unless that has a later generation.
type Tombstone struct {
	ID         uint64     `json:"id"`
	Generation Generation `json:"generation"`
	// KeepsImage means that no operator has deleted the volume's content, so its images are renamed instead of removed.
	KeepsImage bool `json:"keeps_image,omitzero"`
	// NameDigest is the DigestName of the volume, or 0 if no VM could attach it.
	NameDigest uint32 `json:"name,omitzero"`
}

// DigestName returns a non-zero digest of a volume name. Whole names would not fit the superblock.
func DigestName(name string) uint32 { return crc32.ChecksumIEEE([]byte(name)) | 1<<31 }

// HasDeletedName reports that a tombstone has the digest of name, or that such a tombstone may have been dropped.
func (c Catalog) HasDeletedName(name string) bool {
	digest := DigestName(name)
	return len(c.Tombstones) >= MaxTombstoneCount || slices.ContainsFunc(c.Tombstones, func(tombstone Tombstone) bool { return tombstone.NameDigest == digest })
}

// Validate checks what becomes a path or a size.
func (e CatalogEntry) Validate() error {
	if !volumeNamePattern.MatchString(e.Name) {
		return fmt.Errorf("volume name %.60q must have 1 to 48 letters, digits, dots, hyphens or underscores, and start with a letter or digit", e.Name)
	}
	if e.Size <= 0 || e.Size > MaxVolumeSize || e.Size%block.Size != 0 || e.ReadySize < 0 || e.ReadySize > e.Size {
		return fmt.Errorf("the size of volume %s must be a multiple of 4 KiB from 4 KiB to 15 TiB, got %d bytes", e.Name, e.Size)
	}
	if !slices.Contains([]admin.Provisioning{admin.Thick, admin.Sparse, admin.Adopted}, e.Provisioning) {
		return fmt.Errorf("provisioning must be thick, sparse or adopted, got %q", e.Provisioning)
	}
	if !serialPattern.MatchString(e.Serial) {
		return fmt.Errorf("serial number %.60q must have at most %d letters, digits, dots, hyphens, underscores or plus signs", e.Serial, maxSerialLength)
	}
	for _, path := range e.Paths {
		if path != "" && (!filepath.IsAbs(path) || e.Provisioning == admin.Sparse) {
			return fmt.Errorf("image path %q must be absolute, and its volume thick or adopted", path)
		}
	}
	return nil
}

// IsBeingAdopted reports that the volume's adoption is unfinished, so only the image on Origin has its content.
func (e CatalogEntry) IsBeingAdopted() bool {
	return e.Provisioning == admin.Adopted && e.ReadySize == 0
}

// IsBeingCreatedOnNamedImage reports an unfinished creation that erases a file or device of the operator's.
func (e CatalogEntry) IsBeingCreatedOnNamedImage() bool {
	return e.Provisioning == admin.Thick && e.ReadySize == 0 && e.Paths != [2]string{}
}

// IsUnfinishedOn reports that the image on node holds nothing that the volume needs.
func (e CatalogEntry) IsUnfinishedOn(node block.NodeID) bool {
	return e.ReadySize == 0 && (e.Provisioning != admin.Adopted || e.Origin != node)
}

// IsFinished reports that guests can use the volume.
func (e CatalogEntry) IsFinished() bool { return e.ReadySize > 0 && !e.IsImporting }

// WasFinished reports that guests may have used the volume.
func (e CatalogEntry) WasFinished() bool { return e.IsFinished() || e.IsRollingBack }

// HasNoSource reports an adoption that cannot finish, so neither image may overwrite the other.
func (e CatalogEntry) HasNoSource() bool { return e.IsBeingAdopted() && e.IsOriginReplaced }

// Validate checks every entry.
func (c Catalog) Validate() error {
	if len(c.Volumes) > MaxVolumeCount {
		return fmt.Errorf("a pair has at most %d volumes", MaxVolumeCount)
	}
	for index, entry := range c.Volumes {
		if err := entry.Validate(); err != nil {
			return err
		}
		if index > 0 && c.Volumes[index-1].ID >= entry.ID {
			return fmt.Errorf("the ID %x of volume %s is out of order", entry.ID, entry.Name)
		}
	}
	if !slices.IsSortedFunc(c.Tombstones, func(a, b Tombstone) int { return cmp.Compare(a.ID, b.ID) }) {
		return fmt.Errorf("the %d tombstones are out of order", len(c.Tombstones))
	}
	return nil
}

// Find returns the entry of the volume with name.
func (c Catalog) Find(name string) (CatalogEntry, bool) {
	if index := slices.IndexFunc(c.Volumes, func(entry CatalogEntry) bool { return entry.Name == name }); index >= 0 {
		return c.Volumes[index], true
	}
	return CatalogEntry{}, false
}

func (c Catalog) searchEntry(id uint64) (index int, found bool) {
	return sort.Find(len(c.Volumes), func(index int) int { return cmp.Compare(id, c.Volumes[index].ID) }) // It copies no entry.
}

func (c Catalog) searchTombstone(id uint64) (index int, found bool) {
	return slices.BinarySearchFunc(c.Tombstones, id, func(tombstone Tombstone, id uint64) int { return cmp.Compare(tombstone.ID, id) })
}

// FindByID returns the entry of the volume with id.
func (c Catalog) FindByID(id uint64) (CatalogEntry, bool) {
	if index, found := c.searchEntry(id); found {
		return c.Volumes[index], true
	}
	return CatalogEntry{}, false
}

// FindTombstone returns the tombstone of the volume with id.
func (c Catalog) FindTombstone(id uint64) (Tombstone, bool) {
	if index, found := c.searchTombstone(id); found {
		return c.Tombstones[index], true
	}
	return Tombstone{}, false
}

func (c Catalog) withoutID(id uint64) Catalog {
	if index, found := c.searchEntry(id); found {
		c.Volumes = slices.Concat(c.Volumes[:index], c.Volumes[index+1:])
	}
	if index, found := c.searchTombstone(id); found {
		c.Tombstones = slices.Concat(c.Tombstones[:index], c.Tombstones[index+1:])
	}
	return c
}

// With returns the catalog with entry in place of any entry or tombstone of its ID.
// It copies nothing if the catalog has entry, since a start and a merge call it for each volume.
func (c Catalog) With(entry CatalogEntry) Catalog {
	_, isDeleted := c.searchTombstone(entry.ID)
	if index, found := c.searchEntry(entry.ID); found && !isDeleted && c.Volumes[index] == entry {
		return c
	}
	c = c.withoutID(entry.ID)
	index, _ := c.searchEntry(entry.ID)
	c.Volumes = slices.Insert(slices.Clip(c.Volumes), index, entry)
	return c
}

// WithTombstone returns the catalog with tombstone in place of any entry or tombstone of its ID.
// At MaxTombstoneCount it drops the oldest one.
func (c Catalog) WithTombstone(tombstone Tombstone) Catalog {
	if c = c.withoutID(tombstone.ID); len(c.Tombstones) >= MaxTombstoneCount {
		c = c.withoutID(slices.MinFunc(c.Tombstones, func(a, b Tombstone) int { return a.Generation.Compare(b.Generation) }).ID)
	}
	index, _ := c.searchTombstone(tombstone.ID)
	c.Tombstones = slices.Insert(slices.Clip(c.Tombstones), index, tombstone)
	return c
}

// GetNextGeneration returns a generation of at least term that follows everything in the catalog.
func (c Catalog) GetNextGeneration(term uint64) Generation {
	latest := c.Generation
	for _, entry := range c.Volumes {
		latest = latest.Max(entry.Generation)
	}
	for _, tombstone := range c.Tombstones {
		latest = latest.Max(tombstone.Generation)
	}
	return Generation{Term: max(term, latest.Term), Counter: latest.Counter + 1}
}

// Equal reports whether the catalogs are the same.
func (c Catalog) Equal(other Catalog) bool {
	return c.Generation == other.Generation && c.IsMigrated == other.IsMigrated && c.HasSameVMs(other) &&
		slices.Equal(c.Volumes, other.Volumes) && slices.Equal(c.Tombstones, other.Tombstones)
}

// HasSameVMs compares StoppedVMs and VMs.
func (c Catalog) HasSameVMs(other Catalog) bool {
	return slices.Equal(c.StoppedVMs, other.StoppedVMs) && slices.EqualFunc(c.VMs, other.VMs, admin.VMDefinition.Equal)
}

// CatalogFile is one node's stored catalog, with what concerns only that node.
type CatalogFile struct {
	Catalog
	// StoreID tells the file from that of another data directory. It is 0 in format 1.
	StoreID uint64 `json:"store_id"`
	// Sequence counts the attempts to write the file.
	Sequence uint64 `json:"sequence"`
	// Removals holds the deleted volumes whose files may still exist.
	Removals []CatalogEntry `json:"removals,omitempty"`
	// RemovalTokens holds, by volume ID, the store.Info.ChangeToken that the image had when its removal first failed. It is "" if that is unknown.
	RemovalTokens map[uint64]string `json:"removal_tokens,omitempty"`
	// ImagePaths holds, by volume ID, each image that was found at another volume's path.
	ImagePaths map[uint64]string `json:"image_paths,omitempty"`
}

// ReadCatalog returns the newest valid copy of the file at path, as ReadMirrored does.
// Unless storeID is 0, a copy with another one is invalid.
func ReadCatalog(files store.FileSystem, readErrors *ReadErrors, logger *slog.Logger, path string, storeID uint64) (file CatalogFile, needsRewrite bool, err error) {
	return ReadMirrored(files, readErrors, logger, path, func(content []byte) (CatalogFile, uint64, error) {
		file, err := decodeCatalog(content)
		if err == nil && storeID != 0 && file.StoreID != 0 && file.StoreID != storeID {
			err = fmt.Errorf("it has store ID %x, expected %x", file.StoreID, storeID)
		}
		return file, file.Sequence, err
	})
}

func decodeCatalog(content []byte) (file CatalogFile, err error) {
	if err := decodeJSON(catalogMagic, content, &file); err != nil {
		return CatalogFile{}, err
	}
	for _, entry := range file.Removals {
		if err := entry.Validate(); err != nil {
			return file, err
		}
	}
	return file, file.Validate()
}

// Write atomically replaces the file at path, and then its mirror.
func (f CatalogFile) Write(files store.FileSystem, path string) error {
	return WriteMirrored(files, path, encodeJSON(catalogMagic, f))
}
