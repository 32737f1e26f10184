package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// ErrNotFound means that no backup matches a selection.
var ErrNotFound = errors.New("the directory has no such backup: see `twindisk backup list`")

// Verify reads each file of backups once, and sets the Problem of every backup that cannot be restored.
func (d *Directory) Verify(ctx context.Context, backups []Backup, pace Pace) error {
	var images []image
	for _, backup := range backups {
		images = append(images, backup.listImages()...)
	}
	meter, results := pace.startMeter(ctx, "verifying", countBytes(images)), map[image]error{}
	for index, backup := range backups {
		for _, next := range backup.listImages() {
			if _, isKnown := results[next]; !isKnown {
				results[next] = d.scanImage(next, meter, func(int64, []byte) {})
			}
			if err := results[next]; err != nil {
				backups[index].Problem = err.Error()
			}
		}
	}
	return ctx.Err()
}

// requireIntact returns the first problem that Verify finds.
func (d *Directory) requireIntact(ctx context.Context, backups []Backup, pace Pace) error {
	err := d.Verify(ctx, backups, pace)
	for _, backup := range backups {
		if err == nil && backup.Problem != "" {
			err = errors.New(backup.Problem)
		}
	}
	return err
}

// countBytes returns the size of the distinct elements of images.
func countBytes(images []image) (byteCount int64) {
	isCounted := map[image]bool{}
	for _, next := range images {
		if !isCounted[next] {
			isCounted[next], byteCount = true, byteCount+next.FileSize
		}
	}
	return byteCount
}

// Select returns the backup at backupTime, or if that is empty the newest one. With names, it has only those volumes.
func (d *Directory) Select(backupTime string, names []string) (Backup, error) {
	backups, err := d.List()
	if err != nil {
		return Backup{}, err
	}
	for _, backup := range slices.Backward(backups) {
		if backupTime != "" && backup.Time != backupTime {
			continue
		}
		backup.Volumes = slices.DeleteFunc(backup.Volumes, func(volume Volume) bool {
			return len(names) > 0 && !slices.Contains(names, volume.Name)
		})
		switch allNames := listVolumeNames(backups); {
		case backup.Problem != "":
			return backup, errors.New(backup.Problem)
		case backupTime == "" && len(names) == 0 && len(backup.Volumes) < len(allNames):
			return backup, fmt.Errorf("the newest backup has only some of the volumes %s: pass a TIME or --volume",
				strings.Join(allNames, ", "))
		case len(backup.Volumes) >= len(names):
			return backup, nil
		}
	}
	return Backup{}, ErrNotFound
}
