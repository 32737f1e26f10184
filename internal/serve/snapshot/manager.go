package snapshot

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/control/admin"
)

const (
	// By default, a slow scratch disk ends a snapshot long before the copies that a guest's own requests need.
	defaultMaxDelay, defaultMaxScratchDelay = 20 * time.Second, 2 * time.Second
	// A guest's own I/O timeout is usually 30 s.
	minMaxDelay, maxMaxDelay = 10 * time.Millisecond, 25 * time.Second
	// maxCountPerVolume bounds the reads that one write of a guest can cause.
	maxCountPerVolume = 4
)

var errRepaired = errors.New("`twindisk repair` may have changed the volume's content")

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// Manager holds the snapshots of a node. Any goroutine may call its methods, but no event loop.
type Manager struct {
	directory      string
	clientExecutor eventloop.Executor
	logger         *slog.Logger

	// mutex is never held during I/O. Holding it orders the callbacks that are posted to a volume's loop.
	mutex   sync.Mutex
	devices map[string]*Device
	entries []*entry
	// repairedVolumes has the argument of each BeginRepair that has not ended.
	repairedVolumes []string
}

// entry is a snapshot that has not been deleted.
type entry struct {
	*Snapshot
	volumeName, name, id string
	// creationTime is zero until every snapshot of the group is active.
	creationTime time.Time
	// earlierBitmaps is Snapshot.bitmaps without the snapshot's own, from creationTime on.
	earlierBitmaps []block.Bitmap
	ctx            context.Context
	cancel         context.CancelFunc
}

// Export is a snapshot that clients can read.
type Export struct {
	// ID differs between snapshots that have had the same name.
	ID string
	// Device belongs to Executor, and fails every change.
	Device   block.Device
	Executor eventloop.Executor
	// Bitmaps has the changed extents by name, and Delta those of a delta export. Neither ever changes.
	Bitmaps map[string]*rangeset.Set
	Delta   *rangeset.Set
	// Context is cancelled when the snapshot is deleted.
	Context context.Context
	// Release must be called once, when the client's requests are finished.
	Release func()
}

// NewManager returns a Manager that creates its scratch files in directory. clientExecutor becomes Export.Executor.
func NewManager(directory string, clientExecutor eventloop.Executor, logger *slog.Logger) *Manager {
	return &Manager{directory: directory, clientExecutor: clientExecutor, logger: logger, devices: map[string]*Device{}}
}

// AddVolume returns the device that the front ends must use instead of volume, whose Size any goroutine may call.
func (m *Manager) AddVolume(
	name string, executor eventloop.Executor, volume block.Device, bitmaps block.BitmapStore,
) *Device {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.devices[name] = &Device{name: name, volume: volume, bitmaps: bitmaps, executor: executor}
	return m.devices[name]
}

// RemoveVolume deletes the snapshots of a volume that was added. wait returns once their requests and clients have ended.
func (m *Manager) RemoveVolume(name string) (wait func()) {
	idle := make(chan struct{})
	m.mutex.Lock()
	device := m.devices[name]
	delete(m.devices, name)
	for _, deleted := range m.deleteLocked(func(e *entry) bool { return e.device == device }) {
		m.logger.Warn("deleted a snapshot, because this node no longer serves its volume", "volume", name, "snapshot", deleted.Name)
	}
	device.executor.Post(func() { device.notifyIdle(func() { close(idle) }) })
	m.mutex.Unlock()
	return func() {
		<-idle
		device.clients.Wait()
	}
}

// BeginRepair precedes a change that does not pass through the Device of the volume called name, or of any volume
// if name is empty. It fails their snapshots before any later work on their loops, and refuses new ones until end.
// It waits for no loop and no disk.
func (m *Manager) BeginRepair(name string) (end func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.repairedVolumes = append(m.repairedVolumes, name)
	for _, e := range m.entries {
		if m.isRepairedLocked(e.volumeName) && !faultpoint.IsActive("snapshot-outlasts-repair") {
			e.device.executor.Post(func() { e.end(errRepaired) })
		}
	}
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		index := slices.Index(m.repairedVolumes, name)
		m.repairedVolumes = slices.Delete(m.repairedVolumes, index, index+1)
	}
}

func (m *Manager) isRepairedLocked(volumeName string) bool {
	return slices.Contains(m.repairedVolumes, volumeName) || slices.Contains(m.repairedVolumes, "")
}

func checkSpec(spec admin.SnapshotSpec) error {
	switch {
	case !namePattern.MatchString(spec.Name):
		return fmt.Errorf("invalid snapshot name %.70q: expected 1 to 64 letters, digits, '.', '_' or '-', starting with a letter or digit", spec.Name)
	case len(spec.Volumes) == 0 || len(slices.Compact(slices.Sorted(slices.Values(spec.Volumes)))) < len(spec.Volumes):
		return fmt.Errorf("expected one or more different volumes, got %.70q", spec.Volumes)
	case spec.SpaceBytes != 0 && spec.SpaceBytes < minSpaceBytes:
		return fmt.Errorf("--space must be at least %d MiB, got %d bytes", minSpaceBytes>>20, spec.SpaceBytes)
	case spec.MaxDelay != 0 && (spec.MaxDelay < minMaxDelay || spec.MaxDelay > maxMaxDelay):
		return fmt.Errorf("--max-delay must be between %v and %v, got %v", minMaxDelay, maxMaxDelay, spec.MaxDelay)
	}
	return nil
}

// Create fixes the volumes of spec at one instant. It creates all of their snapshots or none.
func (m *Manager) Create(ctx context.Context, spec admin.SnapshotSpec) ([]admin.Snapshot, error) {
	if err := checkSpec(spec); err != nil {
		return nil, err
	}
	m.mutex.Lock()
	devices, err := m.findDevicesLocked(spec)
	m.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	if !spec.Track {
		return m.createGroup(ctx, spec, devices)
	}
	var created []admin.Snapshot
	started, err := m.startBitmaps(devices, spec.Name)
	if err == nil {
		created, err = m.createGroup(ctx, spec, devices)
	}
	if err != nil {
		_ = m.deleteBitmaps(started, spec.Name) // One that remains is the base of no backup.
	}
	return created, err
}

func (m *Manager) createGroup(
	ctx context.Context, spec admin.SnapshotSpec, devices []*Device,
) ([]admin.Snapshot, error) {
	allOptions, err := m.openScratchFiles(devices, spec.SpaceBytes)
	if err != nil {
		return nil, err
	}
	group, err := m.startEntries(spec, devices, allOptions)
	if err != nil {
		closeScratchFiles(allOptions)
		return nil, err
	}
	for _, e := range group {
		select {
		case <-e.settled:
		case <-ctx.Done():
		}
	}
	if err = ctx.Err(); err == nil && spec.Track {
		err = m.flushDevices(devices)
	}
	return m.publishEntries(group, err)
}

// findDevicesLocked returns the devices of spec, if each can take the snapshot.
func (m *Manager) findDevicesLocked(spec admin.SnapshotSpec) (devices []*Device, err error) {
	for _, volumeName := range spec.Volumes {
		var names []string
		for _, e := range m.entries {
			if e.volumeName == volumeName {
				names = append(names, e.name)
			}
		}
		switch {
		case m.devices[volumeName] == nil:
			return nil, admin.Errorf(admin.NotFound, "volume %.60q does not exist", volumeName)
		case m.isRepairedLocked(volumeName):
			return nil, admin.Errorf(admin.Unavailable, "`twindisk repair` is changing volume %s: repeat the command afterwards", volumeName)
		case slices.Contains(names, spec.Name):
			return nil, admin.Errorf(admin.AlreadyExists, "volume %s already has a snapshot %s: delete it, or choose another name", volumeName, spec.Name)
		case len(names) >= maxCountPerVolume:
			return nil, fmt.Errorf("volume %s has the maximum of %d snapshots: delete one of %s", volumeName, maxCountPerVolume, strings.Join(names, ", "))
		}
		devices = append(devices, m.devices[volumeName])
	}
	return devices, nil
}

func (m *Manager) startEntries(spec admin.SnapshotSpec, devices []*Device, allOptions []options) (group []*entry, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if current, err := m.findDevicesLocked(spec); err != nil || !slices.Equal(current, devices) {
		return nil, cmp.Or(err, errVolumeChanged)
	}
	var snapshots []*Snapshot
	for index, options := range allOptions {
		options.clientExecutor = m.clientExecutor
		options.maxDelay = cmp.Or(spec.MaxDelay, defaultMaxDelay)
		options.maxScratchDelay = cmp.Or(spec.MaxDelay, defaultMaxScratchDelay)
		options.boundsQueueDelay, options.growsForZeroings = spec.MaxDelay != 0, spec.SpaceBytes == 0
		options.logger = m.logger.With("volume", spec.Volumes[index], "snapshot", spec.Name)
		e := &entry{Snapshot: newSnapshot(devices[index], options), volumeName: spec.Volumes[index], name: spec.Name, id: rand.Text()}
		e.ctx, e.cancel = context.WithCancel(context.Background())
		group, snapshots = append(group, e), append(snapshots, e.Snapshot)
	}
	m.entries = append(m.entries, group...)
	startGroup(snapshots)
	return group, nil
}

// publishEntries makes group visible, or deletes it if err is not nil or a member has ended.
func (m *Manager) publishEntries(group []*entry, err error) (created []admin.Snapshot, _ error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, e := range group {
		if failure := e.getFailure(); err == nil && (failure != nil || e.ctx.Err() != nil) {
			err = fmt.Errorf("the snapshot of volume %s was not created: %w", e.volumeName, cmp.Or(failure, errDeleted))
		}
	}
	if err != nil {
		m.deleteLocked(func(e *entry) bool { return slices.Contains(group, e) })
		return nil, err
	}
	now := time.Now().UTC().Truncate(time.Millisecond)
	for _, e := range group {
		e.creationTime = now
		e.earlierBitmaps = slices.DeleteFunc(e.bitmaps, func(bitmap block.Bitmap) bool { return bitmap.Name == e.name })
		created = append(created, e.describe())
	}
	return created, nil
}

// Delete deletes the snapshots of spec that exist, and returns them as they were.
func (m *Manager) Delete(spec admin.SnapshotSpec) []admin.Snapshot {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.deleteLocked(func(e *entry) bool { return e.name == spec.Name && slices.Contains(spec.Volumes, e.volumeName) })
}

func (m *Manager) deleteLocked(isSelected func(*entry) bool) (deleted []admin.Snapshot) {
	m.entries = slices.DeleteFunc(m.entries, func(e *entry) bool {
		if !isSelected(e) {
			return false
		}
		deleted = append(deleted, e.describe())
		e.cancel()
		e.device.executor.Post(func() { e.end(errDeleted) })
		return true
	})
	return deleted
}

// List returns the snapshots, ordered by volume and then by age. It waits for no loop and no disk.
func (m *Manager) List() (snapshots []admin.Snapshot) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, e := range m.entries {
		if !e.creationTime.IsZero() {
			snapshots = append(snapshots, e.describe())
		}
	}
	slices.SortStableFunc(snapshots, func(a, b admin.Snapshot) int { return strings.Compare(a.Volume, b.Volume) })
	return snapshots
}

// Open returns the snapshot called name of a volume, unless it has failed.
// After admin.DeltaSeparator, name selects a bitmap.
func (m *Manager) Open(volumeName, name string) (Export, error) {
	name, since, isDelta := strings.Cut(name, admin.DeltaSeparator)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	index := slices.IndexFunc(m.entries, func(e *entry) bool { return e.volumeName == volumeName && e.name == name && !e.creationTime.IsZero() })
	if index < 0 {
		return Export{}, fmt.Errorf("volume %s has no snapshot %.70q: a snapshot ends when its node restarts or stops being the primary", volumeName, name)
	}
	e := m.entries[index]
	if failure := e.getFailure(); failure != nil {
		return Export{}, fmt.Errorf("snapshot %s has failed: %w", e.describe().GetExportName(), failure)
	}
	opened := Export{ID: e.id, Device: &e.reader, Executor: m.clientExecutor, Context: e.ctx}
	opened.Release, opened.Bitmaps = e.device.clients.Done, map[string]*rangeset.Set{}
	for _, bitmap := range e.earlierBitmaps {
		opened.Bitmaps[bitmap.Name] = bitmap.Extents
	}
	if opened.Delta = opened.Bitmaps[since]; opened.Delta != nil {
		opened.Device = deltaReader{&e.reader, opened.Delta}
	} else if isDelta {
		return Export{}, fmt.Errorf("snapshot %s has no earlier bitmap %.70q: make a full backup",
			e.describe().GetExportName(), since)
	}
	e.device.clients.Add(1)
	return opened, nil
}

func (e *entry) describe() admin.Snapshot {
	described := admin.Snapshot{
		Volume: e.volumeName, Name: e.name, ID: e.id, State: admin.SnapshotReady, CreationTime: e.creationTime,
		Size: e.size, UsedBytes: e.scratch.usedBytes.Load(), SpaceBytes: min(e.size, e.scratch.spaceBytes.Load()),
		Bitmaps: e.device.describeBitmaps(e.earlierBitmaps, e.size),
	}
	if failure := e.getFailure(); failure != nil {
		described.State, described.Failure = admin.SnapshotFailed, failure.Error()
	}
	return described
}
