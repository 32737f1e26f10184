package campaign

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/cluster"
	"twindisk/test/campaign/powerloss"
	"twindisk/test/history"
)

// This file empties, backs up and restores the files of stopped processes.

func (p *pair) listDiskDirectories(server *node) []string {
	directories := []string{server.config.VolumeDirectory(), server.config.MetadataDirectory()}
	if p.options.PowerLoss {
		directories = append(directories, powerloss.GetDirectory(server.config))
	}
	return directories
}

func (p *pair) listNamedImages(server *node) (paths []string) {
	for index := range p.options.VolumeCount {
		if p.options.hasNamedImage(index) {
			paths = append(paths, server.config.ImagePath(cluster.FormatVolumeName(index)))
		}
	}
	return paths
}

func (p *pair) createNamedImages(server *node) {
	for _, path := range p.listNamedImages(server) {
		p.runStep("create "+path, func(context.Context) error {
			return errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600), os.Truncate(path, p.options.Layout.VolumeSize))
		})
	}
}

func (p *pair) removePaths(paths ...string) {
	for _, path := range paths {
		p.runStep("remove "+path, func(context.Context) error { return os.RemoveAll(path) })
	}
}

func (p *pair) emptyDisk(server *node) {
	p.removePaths(p.listDiskDirectories(server)...)
	p.createNamedImages(server)
}

func (p *pair) getBackupPath(path string) string {
	return filepath.Join(p.directory, "backup-"+filepath.Base(path))
}

func (p *pair) backUpPaths(paths ...string) {
	for _, path := range paths {
		p.runStep("back up "+path, func(ctx context.Context) error {
			output, err := exec.CommandContext(ctx, "cp", "-a", "--", path, p.getBackupPath(path)).CombinedOutput()
			if err != nil {
				return fmt.Errorf("%w: %s", err, output)
			}
			return nil
		})
	}
}

func (p *pair) restorePaths(paths ...string) {
	for _, path := range paths {
		p.runStep("restore "+path, func(ctx context.Context) error {
			backupPath := p.getBackupPath(path)
			if filepath.Ext(path) != ".img" && filepath.Base(path) != "volumes" {
				return errors.Join(os.RemoveAll(path), os.Rename(backupPath, path))
			}
			// An image keeps its inode, as a restored device keeps its identity. A node would refuse another file.
			return restoreInPlace(ctx, backupPath, path)
		})
	}
}

// restoreInPlace keeps the inodes below path, as a restore of the block device does, and removes backupPath.
func restoreInPlace(ctx context.Context, backupPath, path string) error {
	err := filepath.WalkDir(path, func(current string, _ fs.DirEntry, err error) error {
		if _, statErr := os.Lstat(backupPath + strings.TrimPrefix(current, path)); errors.Is(statErr, fs.ErrNotExist) {
			return os.RemoveAll(current)
		}
		return err
	})
	return errors.Join(err, exec.CommandContext(ctx, "cp", "-aT", "--", backupPath, path).Run(), os.RemoveAll(backupPath))
}

// overwritePaths is restorePaths without new inodes, which would expose the restore by themselves.
func (p *pair) overwritePaths(paths ...string) {
	for _, path := range paths {
		p.runStep("restore "+path+" in place", func(ctx context.Context) error { return restoreInPlace(ctx, p.getBackupPath(path), path) })
	}
}

// restoreNodePaths restores paths of the stopped server, and records the blocks of its images that this changes.
func (p *pair) restoreNodePaths(server *node, paths []string, restore func(paths ...string)) {
	latest := p.readImages(server)
	restore(paths...)
	p.expected.Outdated = map[history.Damage]bool{}
	for volume, restored := range p.readImages(server) {
		outdated := history.ListDifferentBlocks(latest[volume], restored)
		// The backup lacks the writes that were in flight, which the peer may have applied.
		if unflushed := p.unflushedAtStop.Load(); unflushed != nil {
			maps.Copy(outdated, (*unflushed)[volume])
		}
		if p.hasLostPower {
			// The backup also lacks the writes that the power loss had already undone.
			maps.Copy(outdated, history.ListDifferentBlocks(p.imagesBeforePowerLoss[volume], restored))
			maps.Copy(outdated, p.listZeroedWorkingSet(restored))
		}
		for index := range outdated {
			p.expected.Outdated[history.Damage{Volume: volume, Node: server.name, Offset: index * history.BlockSize}] = true
		}
	}
	p.logger.Info("restored an earlier state", "outdated_block_count", len(p.expected.Outdated))
}

// listZeroedWorkingSet returns the blocks of the guests' extents that are zeros in image. If a power loss has taken
// the record of a discard, a node cannot tell that discard from a restored block of zeros.
func (p *pair) listZeroedWorkingSet(image history.Image) history.BlockSet {
	blocks := history.BlockSet{}
	for extent := range p.options.Layout.ExtentCount {
		for offset := range int64(history.ExtentSize / history.BlockSize) {
			index := p.options.Layout.GetExtentOffset(extent)/history.BlockSize + offset
			if _, hasData := image[index]; !hasData {
				blocks[index] = true
			}
		}
	}
	return blocks
}

// readImages returns the images of server by volume name. A node that has lost its disk may not have created each one yet.
func (p *pair) readImages(server *node) map[string]history.Image {
	images := map[string]history.Image{}
	p.runStep("read the images of "+server.name, func(context.Context) error {
		for _, volume := range p.load.volumes {
			if image, err := history.ReadImage(server.config.ImagePath(volume.name), volume.name); err == nil {
				images[volume.name] = image
			} else if !errors.Is(err, os.ErrNotExist) {
				return err
			}
		}
		return nil
	})
	return images
}

// restartWitness kills the witness, and passes its etcd data directory to change before the restart.
func (p *pair) restartWitness(change func(paths ...string)) {
	p.stopProcess(&p.witness, syscall.SIGKILL)
	p.accessWitnessData(change)
	p.startProcess(&p.witness)
	p.waitForWitnessRecord()
}

// backUpWitness pauses the witness for the copy. After a restart, the nodes would hold a newer term than the backup.
func (p *pair) backUpWitness() {
	p.signalProcess(&p.witness, syscall.SIGSTOP)
	p.accessWitnessData(p.backUpPaths)
	p.signalProcess(&p.witness, syscall.SIGCONT)
}

func (p *pair) accessWitnessData(access func(paths ...string)) {
	p.runStep("access the data of the witness", func(context.Context) error {
		settings, err := config.LoadWitness(p.witness.configPath)
		if err != nil {
			return err
		}
		// etcd keeps all its state in a directory called member.
		paths, _ := filepath.Glob(filepath.Join(settings.DataDirectory, "*", "member"))
		if len(paths) != 1 {
			return fmt.Errorf("found %d etcd data directories in %s, expected 1", len(paths), settings.DataDirectory)
		}
		access(filepath.Dir(paths[0]))
		return nil
	})
}

// confirmLostRecord runs `twindisk confirm-pair`, which a sole node needs once its record is lost and its lease has expired.
func (p *pair) confirmLostRecord(sole *node) {
	p.waitUntil("the sole node accepts confirm-pair", sole.admin.ConfirmPair)
}
