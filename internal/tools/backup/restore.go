package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/control/admin"
	"twindisk/internal/tools/importer"
)

// RestoreOptions describes a restore.
type RestoreOptions struct {
	Pace
	// Suffix is appended to the names of the new volumes.
	Suffix string
	// IsInPlace rolls the existing volumes back instead.
	IsInPlace bool
}

// Restored is the outcome of the restore of one volume.
type Restored struct {
	Name string `json:"name"`
	// WrittenBytes includes zeroed ranges.
	WrittenBytes int64 `json:"written_bytes"`
}

// Restore gives volumes the content of a backup. They count as unfinished imports, which no guest can open, until all
// have that content durably, from files that have matched their digests.
func (d *Directory) Restore(ctx context.Context, node Node, backup Backup, options RestoreOptions) ([]Restored, error) {
	var names []string
	for _, source := range backup.Volumes {
		names = append(names, source.Name+options.Suffix)
	}
	if _, err := importer.WaitForDetachedVolumes(ctx, node.Service, names...); err != nil {
		return nil, err
	}
	status, err := node.readStatus(ctx)
	if err != nil {
		return nil, err
	}
	for _, source := range backup.Volumes {
		lock, err := importer.LockVolume(node.NBDSocketPath, source.Name+options.Suffix)
		if err != nil {
			return nil, err
		}
		defer lock.Close()
		if err := cmp.Or(options.checkTarget(source, status), d.checkSizes(source)); err != nil {
			return nil, err
		}
	}
	if options.IsInPlace { // A damaged backup must not cost the volumes' content.
		if err := d.requireIntact(ctx, []Backup{backup}, options.Pace); err != nil {
			return nil, fmt.Errorf("%w; no volume was changed", err)
		}
	}
	restored, err := d.restoreVolumes(ctx, node, backup, options)
	if err != nil {
		return nil, fmt.Errorf("%w; no VM can use a volume whose state is `importing` until a restore has finished",
			cmp.Or(ctx.Err(), err))
	}
	return restored, nil
}

func (o RestoreOptions) checkTarget(source Volume, status nodeStatus) error {
	name := source.Name + o.Suffix
	for _, snapshot := range status.Snapshots {
		if o.IsInPlace && snapshot.Volume == name {
			return fmt.Errorf("a rollback would end the snapshot %s: copy or delete it first", snapshot.GetExportName())
		}
	}
	switch target, exists := status.volumesByName[name]; {
	case !o.IsInPlace && exists && !target.IsImporting:
		return fmt.Errorf("volume %s exists: choose another --suffix", name)
	case o.IsInPlace && (target.ID != source.ID || target.ReadySize < source.GetLatest().DiskSize):
		return fmt.Errorf("the volume %s of this backup was deleted, or belongs to another pair: use --suffix", name)
	case target.Attached:
		return fmt.Errorf("volume %s is attached: stop its VM or its NBD clients first", name)
	}
	return nil
}

func (d *Directory) restoreVolumes(ctx context.Context, node Node, backup Backup, options RestoreOptions) (
	restored []Restored, err error,
) {
	for _, source := range backup.Volumes {
		spec := admin.VolumeSpec{Name: source.Name + options.Suffix, Provisioning: admin.Thick, IsImporting: true}
		if spec.Size = source.GetLatest().DiskSize; source.IsSparse {
			spec.Provisioning = admin.Sparse
		}
		if options.Suffix == "" { // A copy may be attached beside its original.
			spec.Serial = source.Serial
		}
		if options.IsInPlace {
			err = node.StartRollback(ctx, source.ID)
		} else {
			err = node.CreateVolume(ctx, spec, options.StartStep("initializing "+spec.Name))
		}
		if err != nil {
			return nil, err
		}
	}
	status, err := node.readStatus(ctx)
	if err != nil {
		return nil, err
	}
	for _, source := range backup.Volumes {
		w := volumeWriter{volume: status.volumesByName[source.Name+options.Suffix], stale: new(rangeset.Set)}
		if w.export, err = openExport(ctx, node.NBDSocketPath, w.volume.Name+admin.ImportExportSuffix); err != nil {
			return nil, err
		}
		defer w.close(nil) // While it is open, no command can replace the volume or start another rollback.
		if err := w.writeChain(ctx, d, source, options); err != nil {
			return nil, err
		}
		restored = append(restored, Restored{w.volume.Name, w.writtenBytes.Load()})
	}
	for _, next := range restored {
		err = errors.Join(err, node.FinishImport(ctx, status.volumesByName[next.Name].ID))
	}
	return restored, err
}

type clusterBuffers struct{ expected, current [clusterSize]byte }

var bufferPool = sync.Pool{New: func() any { return new(clusterBuffers) }}

// volumeWriter writes the blocks in which a volume differs from the clusters that it is given.
type volumeWriter struct {
	*export
	volume admin.Volume
	// stale has the clusters that may hold data from before the restore.
	stale        *rangeset.Set
	writtenBytes atomic.Int64
}

func (w *volumeWriter) writeChain(ctx context.Context, d *Directory, source Volume, options RestoreOptions) error {
	var err error
	if options.IsInPlace {
		if w.stale, _, err = w.listClusters(w.volume.ReadySize); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(queueDepth)
	startWrite := func(index int64, data []byte, isStale bool) {
		buffers := bufferPool.Get().(*clusterBuffers)
		clear(buffers.expected[copy(buffers.expected[:], data):])
		group.Go(func() error {
			defer bufferPool.Put(buffers)
			return w.writeCluster(index, buffers, isStale)
		})
	}
	var visited rangeset.Set
	visit := func(index int64, data []byte) {
		if isStale := w.stale.Contains(index); !visited.Contains(index) && (data != nil || isStale) {
			startWrite(index, data, isStale)
		}
		visited.Add(rangeset.Range{First: index, Count: 1})
	}
	meter := options.startMeter(ctx, "restoring "+w.volume.Name, countBytes(source.listImages()))
	for _, next := range source.listImages() {
		if err := d.scanImage(next, meter, visit); err != nil {
			return cmp.Or(group.Wait(), err)
		}
	}
	w.stale.RemoveSet(&visited)
	meter = options.startMeter(ctx, "zeroing "+w.volume.Name, w.stale.Count()*clusterSize)
	for index := range listIndexes(w.stale) {
		if _, err := meter.Write(zeroCluster); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		startWrite(index, nil, true)
	}
	if err = group.Wait(); err == nil {
		_, err = w.wait(w.start(request{command: nbdFlush}))
	}
	return err
}

// writeCluster writes each run of blocks in which the volume differs from buffers.expected.
func (w *volumeWriter) writeCluster(index int64, buffers *clusterBuffers, isStale bool) error {
	expected := buffers.expected[:min(clusterSize, w.volume.ReadySize-index*clusterSize)]
	current, readErr := zeroCluster, error(nil)
	if isStale { // If the read fails, a write of the whole cluster replaces its lost blocks.
		current, readErr = w.wait(w.startRead(index, w.volume.ReadySize, buffers.current[:]))
	}
	isDifferent := func(start int) bool {
		return readErr != nil || !bytes.Equal(expected[start:][:block.Size], current[start:][:block.Size])
	}
	for start, end := 0, 0; start < len(expected); start, end = end+block.Size, end+block.Size {
		for end < len(expected) && isDifferent(end) {
			end += block.Size
		}
		if end == start {
			continue
		}
		offset, data := index*clusterSize+int64(start), expected[start:end]
		write := request{command: nbdWrite, offset: offset, length: int64(len(data)), data: data}
		if isZero(data) {
			if write.command = nbdWriteZeroes; w.volume.Provisioning != admin.Sparse {
				write.flags = nbdFlagNoHole
			}
		}
		if _, err := w.wait(w.start(write)); err != nil {
			return err
		}
		w.writtenBytes.Add(write.length)
	}
	return nil
}
