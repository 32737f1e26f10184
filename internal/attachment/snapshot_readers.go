package attachment

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"

	"twindisk/internal/faultpoint"
)

// SnapshotReaders keeps a client that reconnects by itself from continuing its copy of one snapshot
// with a later snapshot of the same name. Any goroutine may use it.
type SnapshotReaders struct {
	// Path is a file in the run directory, so that the list outlives the daemon.
	Path string

	mutex sync.Mutex
}

type snapshotReader struct {
	Process
	ExportName string `json:"export_name"`
	SnapshotID string `json:"snapshot_id"`
}

// AdmitClient refuses a reconnecting client that has opened another snapshot than snapshotID as exportName.
func (r *SnapshotReaders) AdmitClient(client Client, exportName, snapshotID string) error {
	if !client.Reconnects || faultpoint.IsActive("reconnect-to-later-snapshot") {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var readers []snapshotReader
	content, err := os.ReadFile(r.Path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	_ = json.Unmarshal(content, &readers) // Only a power loss leaves a partial file, and no client outlives that.
	readers = slices.DeleteFunc(readers, func(reader snapshotReader) bool { return !reader.isRunning() })
	for _, reader := range readers {
		if reader.Process != client.Process || reader.ExportName != exportName {
			continue
		}
		if reader.SnapshotID != snapshotID {
			return fmt.Errorf("process %d has read an earlier snapshot called %s, and must be restarted", client.PID, exportName)
		}
		return nil
	}
	if content, err = json.Marshal(append(readers, snapshotReader{client.Process, exportName, snapshotID})); err != nil {
		return err
	}
	if err = os.WriteFile(r.Path+".new", content, 0o600); err != nil {
		return err
	}
	return os.Rename(r.Path+".new", r.Path)
}
