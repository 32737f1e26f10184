package snapshot

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/control/admin"
)

// A snapshot copies the volume's bitmaps while changes are frozen, so each has every change before its instant.
// Its own bitmap starts before that instant. The changes in between are in both, which only copies them twice.

var errVolumeChanged = errors.New("a volume or this node's role changed during the command")

// callDevices runs call on the loop of each device at once, and returns the arguments of done.
func (m *Manager) callDevices(devices []*Device, call func(index int, done func(error))) []error {
	errs := make([]error, len(devices))
	var calls sync.WaitGroup
	m.mutex.Lock()
	for index, device := range devices {
		if m.devices[device.name] != device {
			errs[index] = errVolumeChanged
			continue
		}
		calls.Add(1)
		device.clients.Add(1)
		device.executor.Post(func() {
			call(index, func(err error) {
				errs[index] = err
				device.clients.Done()
				calls.Done()
			})
		})
	}
	m.mutex.Unlock()
	calls.Wait()
	return errs
}

// startBitmaps returns the devices on which it has started the bitmap, also after an error.
func (m *Manager) startBitmaps(devices []*Device, name string) (started []*Device, err error) {
	errs := m.callDevices(devices, func(index int, done func(error)) { devices[index].bitmaps.StartBitmap(name, done) })
	for index, device := range devices {
		if errs[index] == nil {
			started = append(started, device)
		}
	}
	return started, cmp.Or(errs...)
}

func (m *Manager) deleteBitmaps(devices []*Device, name string) error {
	return cmp.Or(m.callDevices(devices, func(index int, done func(error)) {
		devices[index].bitmaps.DeleteBitmap(name, done)
	})...)
}

// flushDevices is a guest's flush, after which no unnoticed restore of a sole node can undo a write that a backup has.
func (m *Manager) flushDevices(devices []*Device) error {
	errs := m.callDevices(devices, func(index int, done func(error)) {
		device, flush := devices[index], &block.Request{Op: block.OpFlush, BypassesPool: true}
		flush.OnDone = func() {
			device.executor.Defer(func() {
				err := flush.Err
				device.volume.Release(flush)
				done(err)
			})
		}
		device.volume.Admit(flush)
		device.volume.Submit(flush)
	})
	if err := cmp.Or(errs...); err != nil {
		return fmt.Errorf("the snapshot was not created: the volume failed a flush: %w", err)
	}
	return nil
}

// ListBitmaps returns the bitmaps, ordered by volume and then by age.
func (m *Manager) ListBitmaps() []admin.Bitmap {
	m.mutex.Lock()
	devices := slices.Collect(maps.Values(m.devices))
	m.mutex.Unlock()
	slices.SortFunc(devices, func(a, b *Device) int { return strings.Compare(a.name, b.name) })
	listed, _ := m.listBitmaps(devices) // A volume that was deleted meanwhile has none.
	return listed
}

func (m *Manager) listBitmaps(devices []*Device) ([]admin.Bitmap, error) {
	lists := make([][]admin.Bitmap, len(devices))
	errs := m.callDevices(devices, func(index int, done func(error)) {
		lists[index] = devices[index].describeBitmaps(devices[index].bitmaps.ListBitmaps(), devices[index].Size())
		done(nil)
	})
	return slices.Concat(lists...), cmp.Or(errs...)
}

// DeleteBitmaps deletes the bitmaps of spec that exist, and returns them as they were.
func (m *Manager) DeleteBitmaps(spec admin.SnapshotSpec) ([]admin.Bitmap, error) {
	if err := checkSpec(spec); err != nil {
		return nil, err
	}
	var devices []*Device
	m.mutex.Lock()
	for _, name := range spec.Volumes {
		devices = append(devices, m.devices[name])
	}
	m.mutex.Unlock()
	if index := slices.Index(devices, nil); index >= 0 {
		return nil, admin.Errorf(admin.NotFound, "volume %.60q does not exist", spec.Volumes[index])
	}
	listed, err := m.listBitmaps(devices)
	listed = slices.DeleteFunc(listed, func(bitmap admin.Bitmap) bool { return bitmap.Name != spec.Name })
	return listed, cmp.Or(err, m.deleteBitmaps(devices, spec.Name))
}

func (d *Device) describeBitmaps(bitmaps []block.Bitmap, size int64) (described []admin.Bitmap) {
	for _, bitmap := range bitmaps {
		changedBytes := min(size, bitmap.Extents.CountRange(block.FindExtents(0, size))*block.ExtentSize)
		described = append(described, admin.Bitmap{
			Volume: d.name, Name: bitmap.Name, CreationTime: bitmap.CreationTime, ChangedBytes: changedBytes,
		})
	}
	slices.SortFunc(described, func(a, b admin.Bitmap) int { return a.CreationTime.Compare(b.CreationTime) })
	return described
}

// deltaReader is the device of a delta export. It lists no data where nothing has changed, so that costs no disk
// access.
type deltaReader struct {
	*reader
	changed *rangeset.Set
}

func (r deltaReader) Submit(request *block.Request) {
	isUnchanged := request.Op == block.OpExtents &&
		!r.changed.Overlaps(block.FindExtents(request.Offset, request.Length))
	if isUnchanged && r.snapshot.getFailure() == nil {
		request.Extents, request.Err = request.Extents[:0], nil
		request.OnDone()
	} else {
		r.reader.Submit(request)
	}
}
