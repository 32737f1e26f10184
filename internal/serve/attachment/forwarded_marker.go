package attachment

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// A forwarded client may run on another host, and so outlive the record. An empty, durable file therefore exists
// while the record's Forwarded is not zero. If a reboot leaves only that file, forwarded clients need a new token.
// Options.History has the same fact, which returns from the peer after a replacement or a restore of the disk.

func (r *Registry) getForwardedMarkerPath() string {
	return filepath.Join(r.options.ForwardedDirectory, r.options.Name)
}

// loadForwardedMarker returns the forwarded writers of a new record. After a read error, there may be one.
func (r *Registry) loadForwardedMarker() forwardedWriters {
	if history := r.options.History; history != nil && history.HasForwardedWriter(r.options.VolumeID) {
		return forwardedWriters{OpenCount: 1}
	}
	if r.options.ForwardedDirectory == "" {
		return forwardedWriters{}
	}
	if _, err := os.Stat(r.getForwardedMarkerPath()); errors.Is(err, os.ErrNotExist) || errors.Is(err, unix.ENOTDIR) {
		return forwardedWriters{}
	}
	return forwardedWriters{OpenCount: 1}
}

// updateForwardedHistory copies to the history whether Forwarded is zero. A record that could not be mapped says nothing.
func (r *Registry) updateForwardedHistory() {
	if r.options.History != nil && r.region != nil {
		r.options.History.SetForwardedWriter(r.options.VolumeID, r.record.Forwarded != forwardedWriters{})
	}
}

// createForwardedMarker precedes the grant to a forwarded client. It requires both mutexes, and releases mutex during its I/O.
func (r *Registry) createForwardedMarker() error {
	directory := r.options.ForwardedDirectory
	if directory == "" || r.record.Forwarded != (forwardedWriters{}) {
		return nil
	}
	r.mutex.Unlock()
	defer r.mutex.Lock()
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	path := r.getForwardedMarkerPath()
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return err
	}
	return errors.Join(syncPath(path), syncPath(directory), syncPath(filepath.Dir(directory)))
}

// removeUnusedForwardedMarker follows the end of a forwarded connection. A marker that remains only demands a token after the next reboot.
func (r *Registry) removeUnusedForwardedMarker() {
	r.markerMutex.Lock()
	defer r.markerMutex.Unlock()
	r.mutex.Lock()
	isUnused := r.record.Forwarded == (forwardedWriters{})
	r.mutex.Unlock()
	if r.options.ForwardedDirectory != "" && isUnused && os.Remove(r.getForwardedMarkerPath()) == nil {
		_ = syncPath(r.options.ForwardedDirectory)
	}
}

// syncPath makes the file or directory at path durable.
func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
