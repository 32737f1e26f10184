package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"twindisk/internal/control/admin"
	"twindisk/internal/control/metadata"
)

const (
	manifestVersion = 1
	maxManifestSize = 16 << 20
	// timeLayout is the format of the time that names a backup and its files.
	timeLayout = "20060102T150405Z"
	// maxChainLength allows a full backup and 30 increments.
	maxChainLength = 31
)

// Manifest describes one backup. It names every file that a restore needs.
type Manifest struct {
	Version int `json:"version"`
	// Time names the backup. It is later than that of every earlier backup in the directory, whatever the clock shows.
	Time string `json:"time"`
	// Bitmap is the name under which the pair tracks the changes since this backup.
	Bitmap string `json:"bitmap"`
	// IsFrozen reports that the guest's file systems were frozen at the backup's instant.
	IsFrozen bool     `json:"frozen"`
	Volumes  []Volume `json:"volumes"`
	// Digest is that of the compact encoding of the other fields.
	Digest string `json:"xxh128,omitzero"`
}

// Volume is the backup of one volume.
type Volume struct {
	Name     string `json:"name"`
	ID       uint64 `json:"id,string"`
	IsSparse bool   `json:"sparse"`
	Serial   string `json:"serial,omitzero"`
	// FullReason says why the backup is a full one. It is empty for an increment.
	FullReason string `json:"full_reason,omitzero"`
	// Chain has a full backup and its increments, the last of which is this backup's.
	Chain []File `json:"chain"`
}

// File describes the image VOLUME/TIME.qcow2.
type File struct {
	Time     string `json:"time"`
	DiskSize int64  `json:"disk_size"`
	FileSize int64  `json:"file_size"`
	Digest   string `json:"xxh128"`
}

// image is a file with its position in a chain.
type image struct {
	File
	imageHeader
	path string
}

// GetLatest returns the file that this backup has added to the chain.
func (v Volume) GetLatest() File { return v.Chain[len(v.Chain)-1] }

// listImages returns the chain, newest first.
func (v Volume) listImages() (images []image) {
	var backingName string
	for _, file := range v.Chain {
		name := file.Time + imageSuffix
		images = append(images, image{file, imageHeader{file.DiskSize, backingName}, path.Join(v.Name, name)})
		backingName = name
	}
	slices.Reverse(images)
	return images
}

func (m Manifest) computeDigest() string {
	m.Digest = ""
	content, _ := json.Marshal(m) // Each field can be encoded.
	return fmt.Sprintf("%x", xxh3.Hash128(content).Bytes())
}

func (m Manifest) findVolume(name string) (Volume, bool) {
	if index := slices.IndexFunc(m.Volumes, func(volume Volume) bool { return volume.Name == name }); index >= 0 {
		return m.Volumes[index], true
	}
	return Volume{}, false
}

func isTime(text string) bool {
	parsed, err := time.Parse(timeLayout, text)
	return err == nil && parsed.Format(timeLayout) == text
}

// parseManifest decodes the manifest of the backup at backupTime, and checks whatever becomes a path or a size.
func parseManifest(content []byte, backupTime string) (m Manifest, err error) {
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(content, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	switch err := decoder.Decode(&m); {
	case err != nil:
		return Manifest{}, err
	case m.Version != manifestVersion || m.Time != backupTime || len(m.Volumes) == 0 || decoder.More():
		return Manifest{}, fmt.Errorf("expected one object with version %d, the time %s and a volume",
			manifestVersion, backupTime)
	}
	isListed := map[string]bool{}
	for _, volume := range m.Volumes {
		if err := volume.validate(backupTime); err != nil {
			return Manifest{}, err
		}
		if isListed[volume.Name] {
			return Manifest{}, fmt.Errorf("volume %s is listed twice", volume.Name)
		}
		isListed[volume.Name] = true
	}
	return m, nil
}

func (v Volume) validate(backupTime string) error {
	if len(v.Chain) == 0 || len(v.Chain) > maxChainLength || v.GetLatest().Time != backupTime {
		return fmt.Errorf("expected chains of 1 to %d files that end at %s", maxChainLength, backupTime)
	}
	var previous File
	for _, file := range v.Chain {
		spec := admin.VolumeSpec{Name: v.Name, Size: file.DiskSize, Provisioning: admin.Sparse}
		if err := (metadata.CatalogEntry{VolumeSpec: spec}).Validate(); err != nil {
			return err
		}
		if !isTime(file.Time) || file.Time <= previous.Time || file.DiskSize < previous.DiskSize {
			return errors.New("the times and disk sizes in the chain of volume " + v.Name + " are invalid or descend")
		}
		previous = file
	}
	return nil
}

func (m Manifest) listImages() (images []image) {
	for _, volume := range m.Volumes {
		images = append(images, volume.listImages()...)
	}
	return images
}
