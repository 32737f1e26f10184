package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"

	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/logging"
	"twindisk/internal/base/task"
	"twindisk/internal/control/convert"
	"twindisk/internal/control/pair"
	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/replica"
	"twindisk/internal/witness"
)

// This file works on the data directory while no daemon serves it.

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

// CompleteImages gives the images of a node that is not running the blocks that only its log holds, and returns
// their number. The process gives up root, and should exit when it returns.
func CompleteImages(ctx context.Context, settings *config.Node, isForced bool) (blockCount int64, err error) {
	err = runWithoutDaemon(ctx, settings, func(n *node) error {
		// Opening a store without a log would convert or format it.
		if _, err := os.Stat(filepath.Join(settings.MetadataDirectory(), pair.LogName)); err != nil {
			return fmt.Errorf("the images may lack writes, since the log cannot be read: %w", err)
		}
		options, err := n.openStorage()
		if err != nil {
			return err
		}
		if client, err := witness.Dial(settings.Witness, settings.Pair); err != nil {
			n.logger.Warn("cannot ask the witness whether the metadata was restored", "error", err)
		} else {
			options.Witness, n.closers = client, append(n.closers, client.Close)
		}
		p := pair.New(options)
		blockCount, err = runForResult(context.Background(), p, func(t *task.Task) (int64, error) {
			return p.CompleteImages(t, isForced)
		})
		return err
	})
	return blockCount, err
}

// becomeOwner makes a process of root run as the owner of directory, with that user's groups. The files
// that it then creates are those that the daemon would create. It does nothing for any other user.
func becomeOwner(directory fs.FileInfo) error {
	owner := directory.Sys().(*syscall.Stat_t)
	if os.Geteuid() != 0 || owner.Uid == 0 {
		return nil
	}
	userID := int(owner.Uid)
	groupIDs, err := listGroupIDs(userID)
	if err == nil {
		err = errors.Join(syscall.Setgroups(groupIDs), syscall.Setgid(int(owner.Gid)), syscall.Setuid(userID))
	}
	if err != nil {
		return fmt.Errorf("run as user %d, the owner of %s: %w", userID, directory.Name(), err)
	}
	return nil
}

// listGroupIDs returns no group for a userID without an account.
func listGroupIDs(userID int) (groupIDs []int, err error) {
	account, err := user.LookupId(strconv.Itoa(userID))
	if errors.As(err, new(user.UnknownUserIdError)) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	texts, err := account.GroupIds()
	for _, text := range texts {
		groupID, parseErr := strconv.Atoi(text)
		groupIDs, err = append(groupIDs, groupID), errors.Join(err, parseErr)
	}
	return groupIDs, err
}
