package node

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"twindisk/internal/base/task"
	"twindisk/internal/control/pair"
	"twindisk/internal/platform/store"
)

// overwrittenFilePatterns matches the files in the metadata directory without whose overwrites a node serves no volume.
var overwrittenFilePatterns = []string{"superblock", "superblock.mirror", pair.LogName, pair.LogName + ".mirror", "volumes/*.checkpoint", "volumes/*.checkpoint.mirror"}

// rewriteCopyOnWriteFiles precedes the opening of those files. It stops at the first that cannot be rewritten, so that at most one gets a new inode.
func rewriteCopyOnWriteFiles(t *task.Task, metadataDirectory string, logger *slog.Logger) error {
	for _, pattern := range overwrittenFilePatterns {
		var names []string
		if err := t.Offload(func() (err error) { names, err = fs.Glob(os.DirFS(metadataDirectory), pattern); return err }); err != nil {
			return err
		}
		for _, name := range names {
			path := filepath.Join(metadataDirectory, name)
			if err := store.RewriteWithoutCopyOnWrite(t, path); errors.Is(err, store.ErrNotRewritten) {
				logger.Error("a metadata file keeps copy-on-write until the next start, so a full file system would stop this node", "path", path, "error", err)
				return nil
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}
