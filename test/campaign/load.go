package campaign

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"twindisk/internal/tools/cluster"
	"twindisk/test/history"
)

// LoadOptions describes the guests of one pair.
type LoadOptions struct {
	// VolumeCount counts the volumes vm00, vm01, and so on, which must hold only zeros.
	VolumeCount int
	Layout      history.Layout
	// WriteRate is in writes per second, and BurstLength in writes, over all volumes.
	WriteRate   float64
	BurstLength int
	// LargePercent is the additional share of requests of up to 256 KiB, which make a primary use its lanes.
	LargePercent int
	Seed         uint64
}

func (o LoadOptions) validate() error {
	switch {
	case o.VolumeCount < 1 || o.WriteRate <= 0 || o.BurstLength < 0:
		return errors.New("the volume count and the write rate must be positive, and the burst length not negative")
	case o.LargePercent < 0 || o.LargePercent > 100:
		return errors.New("the percentage of large requests must be 0 to 100")
	case !o.Layout.IsValid():
		return errors.New("the extent count must be positive, and the volume size at least 512 KiB for each extent")
	}
	return nil
}

// GetLogPath returns the path of a volume's event log.
func GetLogPath(directory, volume string) string { return filepath.Join(directory, volume+".history") }

type volumeLoad struct {
	name    string
	log     *history.LogWriter
	checker *history.Checker
	guest   *history.Guest
}

// load runs a guest on each volume of a pair.
type load struct {
	volumes     []volumeLoad
	burstLength int
}

func startLoad(directory string, options LoadOptions, listEndpoints func(volume string) []history.Endpoint,
	onStall func(volume string, start, end time.Time)) (*load, error) {
	started := &load{burstLength: options.BurstLength}
	for index := range options.VolumeCount {
		name := cluster.FormatVolumeName(index)
		log, err := history.CreateLog(GetLogPath(directory, name))
		if err != nil {
			return nil, errors.Join(err, started.stop())
		}
		checker := history.NewChecker(name, log)
		guest := history.StartGuest(checker, history.GuestOptions{
			Endpoints: listEndpoints(name), Layout: options.Layout, Seed: options.Seed<<16 + uint64(index),
			WriteRate: options.WriteRate / float64(options.VolumeCount), LargePercent: options.LargePercent,
			OnStall: func(start, end time.Time) { onStall(name, start, end) },
		})
		started.volumes = append(started.volumes, volumeLoad{name, log, checker, guest})
	}
	return started, nil
}

func (l *load) runOnVolumes(run func(volumeLoad) error) error {
	var group errgroup.Group
	for _, volume := range l.volumes {
		group.Go(func() error { return run(volume) })
	}
	return group.Wait()
}

func (l *load) stop() error {
	return l.runOnVolumes(func(volume volumeLoad) error {
		volume.guest.Stop()
		return volume.log.Close()
	})
}

func (l *load) pause(ctx context.Context) error {
	return l.runOnVolumes(func(volume volumeLoad) error { return volume.guest.Pause(ctx) })
}

func (l *load) readWorkingSets(ctx context.Context) error {
	return l.runOnVolumes(func(volume volumeLoad) error { return volume.guest.ReadWorkingSet(ctx) })
}

func (l *load) retainVersions() {
	for _, volume := range l.volumes {
		volume.checker.Retain()
	}
}

func (l *load) listBlocks(list func(*history.Checker) history.BlockSet) map[string]history.BlockSet {
	blocks := map[string]history.BlockSet{}
	for _, volume := range l.volumes {
		blocks[volume.name] = list(volume.checker)
	}
	return blocks
}

func (l *load) resume() {
	for _, volume := range l.volumes {
		volume.guest.Resume()
	}
}

func (l *load) startBurst() {
	for _, volume := range l.volumes {
		volume.guest.StartBurst(l.burstLength / len(l.volumes))
	}
}

// watchWrites returns a function that counts the volumes on which a write submitted after
// this call has been acknowledged.
func (l *load) watchWrites() func() int {
	var ticks []history.Tick
	for _, volume := range l.volumes {
		ticks = append(ticks, volume.checker.GetTick())
	}
	return func() (volumeCount int) {
		for index, volume := range l.volumes {
			if volume.checker.HasAcknowledgedSince(ticks[index]) {
				volumeCount++
			}
		}
		return volumeCount
	}
}

func (l *load) listViolations() (all []history.Violation) {
	for _, volume := range l.volumes {
		all = append(all, volume.checker.ListViolations()...)
	}
	return all
}

func (l *load) getCounts() (all history.Counts) {
	for _, volume := range l.volumes {
		all.Add(volume.checker.GetCounts())
	}
	return all
}
