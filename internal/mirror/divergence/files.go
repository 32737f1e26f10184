package divergence

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"

	"twindisk/internal/platform/store"
	"twindisk/internal/storage/envelope"
)

// errDamaged marks a file that readRecord has logged and copied.
var errDamaged = errors.New("file is damaged")

// writeRecord durably replaces path with record as JSON in an envelope.
func writeRecord(files store.FileSystem, path, magic string, record any) error {
	payload, err := json.Marshal(record)
	if err == nil {
		err = files.WriteFile(path, envelope.Encode(magic, payload))
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

// readRecord is the inverse of writeRecord. If the file is damaged or unreadable,
// it logs the cause, saves a copy if possible, and returns errDamaged. A missing
// file and a newer format are returned as errors.
func readRecord(files store.FileSystem, path, magic string, record any) error {
	content, err := files.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err != nil {
		slog.Error("file is unreadable, and its content is ignored", "path", path, "error", err)
		return errDamaged
	}
	payload, _, err := envelope.Decode(magic, content)
	if errors.Is(err, envelope.ErrNewerFormat) {
		return fmt.Errorf("read %s: %w", path, err)
	}
	if err == nil {
		if err = json.Unmarshal(payload, record); err == nil {
			return nil
		}
	}
	copyPath := fmt.Sprintf("%s.damaged-%08x", path, crc32.ChecksumIEEE(content))
	err = errors.Join(err, files.WriteFile(copyPath, content))
	slog.Error("file is damaged, and its content is ignored", "path", path, "copy", copyPath, "error", err)
	return errDamaged
}
