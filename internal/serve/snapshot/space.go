package snapshot

import (
	"cmp"
	"fmt"

	"github.com/dustin/go-humanize"

	"twindisk/internal/platform/store"
)

const (
	minSpaceBytes = 1 << 20
	// The default space is 1/defaultSpaceDivisor of the volume, but at least minDefaultSpaceBytes.
	defaultSpaceDivisor  = 10
	minDefaultSpaceBytes = 1 << 30
	// Snapshots leave 1/reserveDivisor of the file system's free space, up to maxReserveBytes, to its other users.
	reserveDivisor  = 4
	maxReserveBytes = 2 << 30
)

// openScratchFiles returns the options of a snapshot for each device, without maxDelay and logger. A spaceBytes of 0 selects the default.
func (m *Manager) openScratchFiles(devices []*Device, spaceBytes int64) (allOptions []options, err error) {
	var totalBytes int64
	for _, device := range devices {
		file, err := createScratchFile(m.directory, device.executor)
		if err != nil {
			closeScratchFiles(allOptions)
			return nil, fmt.Errorf("create a scratch file in snapshot_directory: %w", err)
		}
		size := device.Size()
		limit := min(size, cmp.Or(spaceBytes, max(size/defaultSpaceDivisor, minDefaultSpaceBytes)))
		allOptions, totalBytes = append(allOptions, options{file: file, size: size, spaceBytes: limit, getFreeBytes: m.getFreeBytes}), totalBytes+limit
	}
	freeBytes, err := m.getFreeBytes()
	reserveBytes := min(freeBytes/reserveDivisor, maxReserveBytes)
	if err == nil && totalBytes > freeBytes-reserveBytes {
		err = fmt.Errorf("the snapshots may need %s in %s, which can spare %s: choose a smaller --space, or another snapshot_directory",
			humanize.IBytes(uint64(totalBytes)), m.directory, humanize.IBytes(uint64(freeBytes-reserveBytes)))
	}
	if err != nil {
		closeScratchFiles(allOptions)
		return nil, err
	}
	for index := range allOptions {
		allOptions[index].minFreeBytes = reserveBytes
	}
	return allOptions, nil
}

func (m *Manager) getFreeBytes() (int64, error) { return store.ReadFreeBytes(m.directory) }

func closeScratchFiles(allOptions []options) {
	for _, unused := range allOptions {
		_ = unused.file.Close() // It is empty.
	}
}
