package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// Prune deletes the chains that the newest keepCount backups of no volume need. It returns the times of the deleted
// backups. It deletes none unless the newest ones are intact. Manifests go first, so an interruption leaves only
// files that no backup needs.
func (d *Directory) Prune(ctx context.Context, keepCount int, pace Pace) (deletedTimes []string, err error) {
	if keepCount < 1 {
		return nil, fmt.Errorf("--keep must be at least 1, got %d", keepCount)
	}
	lock, err := d.lock()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	backups, err := d.List()
	if err != nil {
		return nil, err
	}
	var recent []Backup
	isKept, backupCounts := map[string]bool{}, map[string]int{}
	for _, backup := range slices.Backward(backups) {
		if backup.Problem != "" {
			return nil, fmt.Errorf("%s; restore or remove the files of that time first", backup.Problem)
		}
		isRecent := false
		for _, volume := range backup.Volumes {
			backupCounts[volume.Name]++
			isRecent = isRecent || backupCounts[volume.Name] <= keepCount
		}
		images := backup.listImages()
		if isRecent {
			recent = append(recent, backup)
		} else if slices.ContainsFunc(images, func(next image) bool { return !isKept[next.path] }) {
			deletedTimes = slices.Insert(deletedTimes, 0, backup.Time)
			continue
		}
		isKept[backup.Time+manifestSuffix] = true
		for _, next := range images {
			isKept[next.path] = true
		}
	}
	if len(deletedTimes) > 0 {
		err = d.requireIntact(ctx, recent, pace)
	}
	if err != nil {
		return nil, fmt.Errorf("nothing is deleted, because a backup to keep is unusable: %w", err)
	}
	if err := errors.Join(d.removeFiles(".", manifestSuffix, isKept), d.sync(".")); err != nil {
		return nil, err
	}
	for name := range backupCounts {
		err = errors.Join(err, d.removeFiles(name, imageSuffix, isKept))
	}
	return deletedTimes, err
}
