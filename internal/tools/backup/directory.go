// Package backup copies snapshots of volumes into chains of qcow2 files, and restores them.
//
// A directory holds TIME.json, the manifest of a backup, and VOLUME/TIME.qcow2. Its content is untrusted. A backup
// exists once its manifest does. Changes take a lock, and readers need none, because no complete file ever changes.
package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

const manifestSuffix, imageSuffix, partialSuffix, lockName = ".json", ".qcow2", ".partial", ".lock"

// Directory is an open directory of backups. No name or symbolic link leads outside it.
type Directory struct {
	root *os.Root
	// path is absolute, and has no symbolic links.
	path string
}

// Backup is an element of a Directory. With a Problem, its Manifest may have only a Time.
type Backup struct {
	Manifest
	Problem string `json:"problem,omitzero"`
}

// Open opens an existing directory.
func Open(name string) (*Directory, error) {
	name, absoluteErr := filepath.Abs(name)
	name, linkErr := filepath.EvalSymlinks(name)
	root, openErr := os.OpenRoot(name)
	return &Directory{root, name}, cmp.Or(absoluteErr, linkErr, openErr)
}

// Close releases the directory.
func (d *Directory) Close() error { return d.root.Close() }

// lock excludes other changes until the result is closed.
func (d *Directory) lock() (*os.File, error) {
	file, err := d.openFile(lockName, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		file.Close()
		return nil, fmt.Errorf("another `backup create` or `backup prune` uses %s: %w", d.path, err)
	}
	return file, nil
}

// openFile opens a regular file, or with O_DIRECTORY a directory. It refuses a symbolic link even within the directory,
// because that gives a file a second name, which Prune would delete.
func (d *Directory) openFile(name string, flags int) (*os.File, error) {
	expectedTypes := map[string]fs.FileMode{path.Dir(name): fs.ModeDir, name: 0}
	if flags&unix.O_DIRECTORY != 0 {
		expectedTypes[name] = fs.ModeDir
	}
	for part, expectedType := range expectedTypes {
		if info, err := d.root.Lstat(part); err == nil && info.Mode().Type() != expectedType {
			return nil, fmt.Errorf("%s is a symbolic link or has the wrong file type: %v", part, info.Mode())
		}
	}
	return d.root.OpenFile(name, flags|unix.O_NONBLOCK, 0o600)
}

// sync makes the entries of a subdirectory, or of ".", durable.
func (d *Directory) sync(name string) error {
	file, err := d.openFile(name, unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// listTimes returns, in ascending order, the TIME of each file TIME+suffix in a subdirectory, which may be missing.
func (d *Directory) listTimes(subdirectory, suffix string) (times []string, err error) {
	file, err := d.openFile(subdirectory, unix.O_DIRECTORY)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	names, err := file.Readdirnames(0)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if fileTime, hasSuffix := strings.CutSuffix(name, suffix); hasSuffix && isTime(fileTime) {
			times = append(times, fileTime)
		}
	}
	return times, err
}

// removeFiles removes each file TIME+suffix of a subdirectory whose path is not in kept.
func (d *Directory) removeFiles(subdirectory, suffix string, kept map[string]bool) error {
	times, err := d.listTimes(subdirectory, suffix)
	for _, fileTime := range times {
		if name := path.Join(subdirectory, fileTime+suffix); !kept[name] {
			err = errors.Join(err, d.root.Remove(name))
		}
	}
	return err
}

// List returns the backups, oldest first. It reads only the manifests.
func (d *Directory) List() (backups []Backup, err error) {
	times, err := d.listTimes(".", manifestSuffix)
	for _, backupTime := range times {
		backups = append(backups, d.readBackup(backupTime))
	}
	if len(backups) == 0 {
		return nil, err
	}
	// Without this, the loss of the newest manifest would pass the previous backup off as the newest.
	var newestImageTime string
	for _, name := range listVolumeNames(backups) {
		imageTimes, _ := d.listTimes(name, imageSuffix) // Whatever opens an image reports the error.
		newestImageTime = slices.Max(append(imageTimes, newestImageTime))
	}
	if newestImageTime > times[len(times)-1] {
		backups = append(backups, d.readBackup(newestImageTime))
	}
	return backups, err
}

func listVolumeNames(backups []Backup) (names []string) {
	for _, backup := range backups {
		for _, volume := range backup.Volumes {
			names = append(names, volume.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (d *Directory) readBackup(backupTime string) Backup {
	manifest, err := d.readManifest(backupTime)
	if err != nil {
		problem := fmt.Sprintf("the manifest %s%s is missing or damaged: %v", backupTime, manifestSuffix, err)
		return Backup{Manifest{Time: backupTime, Volumes: []Volume{}}, problem}
	}
	return Backup{Manifest: manifest}
}

func (d *Directory) readManifest(backupTime string) (Manifest, error) {
	file, err := d.openFile(backupTime+manifestSuffix, os.O_RDONLY)
	if err != nil {
		return Manifest{}, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxManifestSize))
	if err != nil {
		return Manifest{}, err
	}
	manifest, err := parseManifest(content, backupTime)
	if err == nil && manifest.Digest != manifest.computeDigest() {
		err = errors.New("it does not match its digest")
	}
	return manifest, err
}

// openImage fails unless the file has the size in the manifest.
func (d *Directory) openImage(expected image) (*os.File, error) {
	file, err := d.openFile(expected.path, os.O_RDONLY)
	if err != nil {
		return nil, fmt.Errorf("%s is missing or unreadable: %w", expected.path, err)
	}
	if size, err := file.Seek(0, io.SeekEnd); err != nil || size != expected.FileSize {
		file.Close()
		return nil, fmt.Errorf("%s is damaged: it has %d bytes, expected %d", expected.path, size, expected.FileSize)
	}
	return file, nil
}

// checkSizes is the check of a chain that reads no file.
func (d *Directory) checkSizes(volume Volume) error {
	for _, expected := range volume.listImages() {
		file, err := d.openImage(expected)
		if err != nil {
			return err
		}
		file.Close()
	}
	return nil
}

// scanImage visits the clusters of a file. They are known to be intact only once it has returned nil.
func (d *Directory) scanImage(expected image, meter *meter, visit clusterVisitor) error {
	file, err := d.openImage(expected)
	if err != nil {
		return err
	}
	defer file.Close()
	digest, err := scanFile(file, expected, meter, visit)
	if err == nil && digest != expected.Digest {
		err = fmt.Errorf("its digest is %s, expected %.32q", digest, expected.Digest)
	}
	if err != nil {
		return cmp.Or(meter.ctx.Err(), fmt.Errorf("%s is damaged: %w", expected.path, err))
	}
	return nil
}

// scanFile visits the clusters of file as its storage has them, and returns the digest of the bytes that it decoded.
func scanFile(file *os.File, expected image, meter *meter, visit clusterVisitor) (digest string, err error) {
	if err := unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
		return "", err
	}
	hasher := xxh3.New()
	input := io.TeeReader(io.NewSectionReader(uncachedFile{file}, 0, expected.FileSize), io.MultiWriter(hasher, meter))
	if err = readImage(input, expected.imageHeader, visit); err == nil {
		_, err = io.Copy(io.Discard, input)
	}
	return fmt.Sprintf("%x", hasher.Sum128().Bytes()), err
}

// uncachedFile keeps a sequential pass from filling the page cache of a server whose memory belongs to its VMs.
type uncachedFile struct{ *os.File }

func (f uncachedFile) ReadAt(data []byte, offset int64) (int, error) {
	f.evictBefore(offset)
	return f.File.ReadAt(data, offset)
}

func (f uncachedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.evictBefore(offset)
	return f.File.WriteAt(data, offset)
}

// evictBefore drops the clean pages, and starts to write the dirty ones.
func (f uncachedFile) evictBefore(offset int64) {
	const interval = 8 << 20
	if offset%interval == 0 {
		_ = unix.Fadvise(int(f.Fd()), 0, offset, unix.FADV_DONTNEED) // A failure costs only memory.
	}
}
