package node

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"twindisk/internal/control/pair"
	"twindisk/internal/daemon/config"
)

// CompleteImages gives the images of a node that is not running the blocks that only its log holds, and returns
// their number. The process gives up root, and should exit when it returns.
func CompleteImages(ctx context.Context, settings *config.Node) (blockCount int64, err error) {
	err = runWithoutDaemon(ctx, settings, func(n *node) error {
		// Opening a store without a log would convert or format it.
		if _, err := os.Stat(filepath.Join(settings.MetadataDirectory(), pair.LogName)); err != nil {
			return fmt.Errorf("the images may lack writes, since the log cannot be read: %w", err)
		}
		options, err := n.openStorage()
		if err != nil {
			return err
		}
		p := pair.New(options)
		blockCount, err = runForResult(context.Background(), p, p.CompleteImages)
		return err
	})
	return blockCount, err
}
