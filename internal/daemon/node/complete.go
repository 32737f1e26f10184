package node

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"twindisk/internal/base/logging"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/pair"
	"twindisk/internal/daemon/config"
	"twindisk/internal/storage/format4/writelog"
	"twindisk/internal/witness"
)

// retryingWitness repeats a failed Read once. The first request of a witness.Client must connect
// and finish within witness.CallTimeout, and only the one after a timeout gets witness.SlowCallTimeout.
type retryingWitness struct{ membership.Witness }

func (w retryingWitness) Read() (membership.Snapshot, error) {
	if snapshot, err := w.Witness.Read(); err == nil {
		return snapshot, nil
	}
	return w.Witness.Read()
}

// CompleteImages gives the images of a node that is not running the writes that only its
// group log holds, and returns their number. The process gives up root, and should exit when it returns.
func CompleteImages(ctx context.Context, settings *config.Node) (writeCount int, err error) {
	directory := settings.MetadataDirectory()
	info, err := os.Stat(directory)
	if err != nil {
		return 0, fmt.Errorf("data_directory holds no node: %w", err)
	}
	exists := func(suffix string) bool {
		_, err := os.Lstat(filepath.Join(directory, pair.GroupLogName+suffix))
		return err == nil
	}
	if !slices.ContainsFunc(writelog.GroupSuffixes[:], exists) {
		return 0, nil // Opening the store could migrate it.
	}
	if err := becomeOwner(info); err != nil {
		return 0, err
	}
	n := &node{config: settings, logger: logging.New(os.Stderr, logging.Text, settings.LogLevel)}
	defer logging.Flush(n.logger)
	defer func() { err = n.close(err) }()
	if err := n.claimDirectories(ctx); err != nil {
		return 0, err
	}
	options, err := n.openStorage()
	if err != nil {
		return 0, err
	}
	if client, err := witness.Dial(settings.Witness, settings.Pair); err != nil {
		n.logger.Warn("cannot ask the witness whether the metadata was rolled back", "error", err)
	} else {
		options.Witness, n.closers = retryingWitness{client}, append(n.closers, client.Close)
	}
	p := pair.New(options)
	return runForResult(context.Background(), p, p.CompleteImages)
}
