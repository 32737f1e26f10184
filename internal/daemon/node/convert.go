package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/logging"
	"twindisk/internal/base/task"
	"twindisk/internal/control/convert"
	"twindisk/internal/control/pair"
	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/replica"
)

// Convert converts the data directory of a node that is not running, and returns its earlier format, or 0.
// The process gives up root, and should exit when it returns.
func Convert(ctx context.Context, settings *config.Node, allowsUnresolved bool) (format uint32, err error) {
	err = runWithoutDaemon(ctx, settings, func(n *node) (err error) {
		format, err = n.convertStore(ctx, allowsUnresolved)
		return err
	})
	return format, err
}

// runWithoutDaemon gives up root, and runs body with the locks of the node's directories.
func runWithoutDaemon(ctx context.Context, settings *config.Node, body func(*node) error) error {
	info, err := os.Stat(settings.MetadataDirectory())
	if err != nil {
		return fmt.Errorf("data_directory holds no node: %w", err)
	}
	if err := becomeOwner(info); err != nil {
		return err
	}
	n := &node{config: settings, logger: logging.New(os.Stderr, logging.Text, settings.LogLevel)}
	defer logging.Flush(n.logger)
	if err = n.claimDataDirectory(ctx); err == nil {
		err = n.claimRunDirectory(ctx)
	}
	if err == nil {
		err = body(n)
	}
	return n.close(err)
}

// convertStore follows the claims of both directories. At the end of ctx it abandons the conversion, and the process must exit.
func (n *node) convertStore(ctx context.Context, allowsUnresolved bool) (format uint32, err error) {
	settings := n.config
	if err := prepareLogFiles(settings); err != nil {
		return 0, err
	}
	runDirectory, runErr := n.openRunDirectory()
	loops, loopsErr := eventloop.NewGroup()
	disk, diskErr := store.NewDisk()
	if err := errors.Join(runErr, loopsErr, diskErr); err != nil {
		return 0, err
	}
	loop := loops.NewLoop()
	disk.ControlLoop = loop // An AIO context would make each start wait for its destruction.
	options := convert.Options{
		Options: replica.Options{
			Files: disk, Volatile: runDirectory, Checksums: newChecksumCache(settings),
			Logger: n.logger, Random: newRandom().Uint64,
			LogPath: filepath.Join(settings.MetadataDirectory(), pair.LogName), LogSize: chooseLogSize(settings),
		},
		MetadataDirectory: settings.MetadataDirectory(), VolumeDirectory: settings.VolumeDirectory(),
		Pair: settings.Pair, Node: settings.Node, AllowsUnresolved: allowsUnresolved,
	}
	type outcome struct {
		format uint32
		err    error
	}
	scheduler, finished := task.NewScheduler(loop), make(chan outcome, 1)
	loop.Post(func() {
		scheduler.Go(func(t *task.Task) {
			format, err := convert.Convert(t, scheduler, options)
			finished <- outcome{format, err}
		})
	})
	select {
	case result := <-finished:
		loop.Close()
		loops.Close()
		scheduler.Abandon()
		if result.format != 0 && result.err == nil {
			n.logger.Info("converted the data directory", "format", result.format)
		}
		return result.format, errors.Join(result.err, disk.Close())
	case <-ctx.Done():
		n.closers = nil // The locks must outlast the conversion's writes.
		return 0, errStartAbandoned
	}
}
