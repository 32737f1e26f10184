package attachment

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"

	"twindisk/internal/base/faultpoint"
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
	// ForwardedCount is not 0 if the reader stands for the connections of forwarded clients that have not ended with NBD_CMD_DISC. It then has no Process.
	ForwardedCount int `json:"forwarded_count,omitzero"`
}

// AdmitClient refuses a client that may reconnect by itself, and may have opened another snapshot than snapshotID as exportName.
func (r *SnapshotReaders) AdmitClient(client Client, exportName, snapshotID string) error {
	token := snapshotID[:tokenLength]
	switch {
	case client.Token != "" && client.Token != token:
		return fmt.Errorf("the token %.20q names an earlier snapshot called %s", client.Token, exportName)
	case !isTrackedReader(client):
		return nil
	}
	return r.updateReader(client, exportName, snapshotID, func(reader *snapshotReader) error {
		switch {
		case reader.SnapshotID != snapshotID && client.IsForwarded:
			return fmt.Errorf("a client behind a proxy may still be copying an earlier snapshot called %s, so a new copy must open this one as %s", exportName, exportName+tokenSeparator+token)
		case reader.SnapshotID != snapshotID:
			return fmt.Errorf("process %d has read an earlier snapshot called %s, and must be restarted", client.PID, exportName)
		case client.IsForwarded:
			reader.ForwardedCount++
		}
		return nil
	})
}

// DetachClient says that a connection which AdmitClient has admitted has ended with NBD_CMD_DISC.
func (r *SnapshotReaders) DetachClient(client Client, exportName, snapshotID string) error {
	if !client.IsForwarded || !isTrackedReader(client) {
		return nil
	}
	return r.updateReader(client, exportName, snapshotID, func(reader *snapshotReader) error {
		reader.ForwardedCount = max(0, reader.ForwardedCount-1)
		return nil
	})
}

func isTrackedReader(client Client) bool {
	return (client.Reconnects || client.IsForwarded) && client.Token == "" && !faultpoint.IsActive("reconnect-to-later-snapshot")
}

// updateReader applies update to the client's entry for exportName, which it creates for snapshotID if there is none.
func (r *SnapshotReaders) updateReader(client Client, exportName, snapshotID string, update func(*snapshotReader) error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var readers []snapshotReader
	content, err := os.ReadFile(r.Path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	_ = json.Unmarshal(content, &readers) // Only a power loss leaves a partial file.
	readers = slices.DeleteFunc(readers, func(reader snapshotReader) bool { return reader.ForwardedCount == 0 && !reader.isRunning() })
	process := client.Process
	if client.IsForwarded {
		process = Process{}
	}
	index := slices.IndexFunc(readers, func(reader snapshotReader) bool { return reader.Process == process && reader.ExportName == exportName })
	if index < 0 {
		index, readers = len(readers), append(readers, snapshotReader{Process: process, ExportName: exportName, SnapshotID: snapshotID})
	}
	if err := update(&readers[index]); err != nil {
		return err
	}
	updated, err := json.Marshal(readers)
	if err != nil || bytes.Equal(updated, content) {
		return err
	}
	if err = os.WriteFile(r.Path+".new", updated, 0o600); err != nil {
		return err
	}
	return os.Rename(r.Path+".new", r.Path)
}
