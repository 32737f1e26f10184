package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"twindisk/internal/control/admin"
	"twindisk/internal/serve/attachment"
)

// Node is the local node, which must be the primary.
type Node struct {
	admin.Service
	NBDSocketPath string
}

// nodeStatus is the primary's status.
type nodeStatus struct {
	admin.Status
	volumesByName map[string]admin.Volume
}

func (n Node) readStatus(ctx context.Context) (nodeStatus, error) {
	status, err := n.GetStatus(ctx)
	if err == nil && status.Role != admin.Primary {
		err = fmt.Errorf("node %s is the secondary: run the command on node %s", status.Node, status.Node.Peer())
	}
	volumes := map[string]admin.Volume{}
	for _, volume := range status.Volumes {
		volumes[volume.Name] = volume
	}
	return nodeStatus{status, volumes}, err
}

// CreateOptions describes a backup.
type CreateOptions struct {
	Pace
	// Snapshot selects the volumes, and the scratch space.
	Snapshot admin.SnapshotSpec
	// FrozenDomain is the libvirt domain to freeze, or empty.
	FrozenDomain string
	IsFull       bool
	// Warn receives the failures that leave the backup right.
	Warn func(error)
}

// creation is one run of Create.
type creation struct {
	*Directory
	CreateOptions
	node     Node
	manifest Manifest
	// bases has the newest backup of each volume.
	bases map[string]Manifest
}

// Create backs the volumes up as they are at one instant. If it fails, the directory has no new backup.
func (d *Directory) Create(ctx context.Context, node Node, options CreateOptions) (Manifest, error) {
	lock, err := d.lock()
	if err != nil {
		return Manifest{}, err
	}
	defer lock.Close()
	c := creation{Directory: d, CreateOptions: options, node: node, bases: map[string]Manifest{}}
	if err := c.prepare(ctx); err != nil {
		return Manifest{}, err
	}
	err = c.writeBackup(ctx)
	if cleanupErr := c.removeLeftovers(context.WithoutCancel(ctx), err == nil); cleanupErr != nil {
		c.Warn(fmt.Errorf("the next backup will repeat the failed cleanup: %w", cleanupErr))
	}
	return c.manifest, err
}

// getPrefix starts the names of this directory's snapshots and bitmaps.
func (d *Directory) getPrefix() string {
	return fmt.Sprintf("backup-%016x-", xxh3.HashString(d.path))
}

func (c *creation) prepare(ctx context.Context) error {
	backups, listErr := c.List()
	status, err := c.node.readStatus(ctx)
	if err := cmp.Or(listErr, err); err != nil {
		return err
	}
	for _, name := range c.Snapshot.Volumes {
		if _, exists := status.volumesByName[name]; !exists {
			return fmt.Errorf("volume %.60q does not exist", name)
		}
	}
	now := time.Now().UTC()
	for _, backup := range backups {
		if backup.Problem != "" {
			c.Warn(errors.New(backup.Problem))
		}
		for _, volume := range backup.Volumes {
			c.bases[volume.Name] = backup.Manifest
		}
		if backupTime, _ := time.Parse(timeLayout, backup.Time); now.Sub(backupTime) < time.Second {
			now = backupTime.Add(time.Second)
		}
	}
	c.manifest = Manifest{Version: manifestVersion, Time: now.Format(timeLayout), Bitmap: c.getPrefix() + rand.Text()}
	return c.removeLeftovers(ctx, false)
}

// removeLeftovers deletes the volumes' partial files and snapshots, and the bitmaps that no next backup needs.
func (c *creation) removeLeftovers(ctx context.Context, isComplete bool) error {
	status, statusErr := c.node.GetStatus(ctx)
	bitmaps, bitmapErr := c.node.ListBitmaps(ctx)
	errs := []error{cmp.Or(statusErr, bitmapErr), c.removeFiles(".", manifestSuffix+partialSuffix, nil)}
	for _, name := range c.Snapshot.Volumes {
		errs = append(errs, c.removeFiles(name, imageSuffix+partialSuffix, nil))
	}
	isOwn := func(volumeName, name string) bool {
		isBase := name == c.bases[volumeName].Bitmap // It has another prefix if the directory was moved.
		return slices.Contains(c.Snapshot.Volumes, volumeName) && (isBase || strings.HasPrefix(name, c.getPrefix()))
	}
	for _, next := range status.Snapshots {
		if isOwn(next.Volume, next.Name) {
			_, err := c.node.DeleteSnapshots(ctx, admin.SnapshotSpec{Volumes: []string{next.Volume}, Name: next.Name})
			errs = append(errs, err)
		}
	}
	for _, next := range bitmaps {
		neededName := c.bases[next.Volume].Bitmap
		if isComplete {
			neededName = c.manifest.Bitmap
		}
		if isOwn(next.Volume, next.Name) && next.Name != neededName {
			_, err := c.node.DeleteBitmaps(ctx, admin.SnapshotSpec{Volumes: []string{next.Volume}, Name: next.Name})
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}

func (c *creation) createSnapshots(ctx context.Context) (snapshots []admin.Snapshot, err error) {
	c.Snapshot.Name, c.Snapshot.Track = c.manifest.Bitmap, true
	create := func() { snapshots, err = c.node.CreateSnapshots(ctx, c.Snapshot) }
	if c.FrozenDomain == "" {
		create()
	} else if freezeErr := runFrozen(c.FrozenDomain, create); freezeErr != nil {
		c.Warn(fmt.Errorf("the backup is only crash-consistent, because the freeze or thaw of VM %s failed: %w",
			c.FrozenDomain, freezeErr))
	} else {
		c.manifest.IsFrozen = true
	}
	return snapshots, err
}

func (c *creation) writeBackup(ctx context.Context) error {
	snapshots, err := c.createSnapshots(ctx)
	if err != nil {
		return err
	}
	status, err := c.node.readStatus(ctx)
	if err != nil {
		return err
	}
	for _, snapshot := range snapshots {
		source, exportName := status.volumesByName[snapshot.Volume], snapshot.GetExportName()
		volume := Volume{Name: snapshot.Volume, ID: source.ID, IsSparse: source.Provisioning == admin.Sparse, Serial: source.Serial}
		volume.FullReason = c.findFullReason(snapshot)
		if base := c.bases[volume.Name]; volume.FullReason == "" {
			previous, _ := base.findVolume(volume.Name)
			volume.Chain, exportName = slices.Clone(previous.Chain), snapshot.GetDeltaExportName(base.Bitmap)
		}
		volume.Chain = append(volume.Chain, File{Time: c.manifest.Time, DiskSize: snapshot.Size})
		exportName += attachment.TokenSeparator + snapshot.ID
		if volume.Chain[len(volume.Chain)-1], err = c.writeFile(ctx, exportName, volume.listImages()[0]); err != nil {
			return fmt.Errorf("volume %s: %w", volume.Name, cmp.Or(ctx.Err(), c.findFailure(ctx, snapshot), err))
		}
		c.manifest.Volumes = append(c.manifest.Volumes, volume)
		// It delays the guest's writes. removeLeftovers repeats a failed deletion.
		_, _ = c.node.DeleteSnapshots(ctx, admin.SnapshotSpec{Volumes: []string{volume.Name}, Name: snapshot.Name})
	}
	return c.commit()
}

// findFullReason returns an empty string if an increment suffices.
func (c *creation) findFullReason(snapshot admin.Snapshot) string {
	base := c.bases[snapshot.Volume]
	previous, hasBase := base.findVolume(snapshot.Volume)
	switch {
	case c.IsFull:
		return "requested"
	case !hasBase:
		return "no earlier backup"
	case len(previous.Chain) == maxChainLength:
		return fmt.Sprintf("the chain has %d increments", maxChainLength-1)
	case !slices.ContainsFunc(snapshot.Bitmaps, func(bitmap admin.Bitmap) bool { return bitmap.Name == base.Bitmap }):
		return "the pair does not know the changes since " + base.Time
	}
	if err := c.checkSizes(previous); err != nil {
		return err.Error()
	}
	return ""
}

// findFailure returns the reason for which a snapshot has failed, if it has.
func (c *creation) findFailure(ctx context.Context, snapshot admin.Snapshot) error {
	status, _ := c.node.GetStatus(ctx) // The caller has another error.
	for _, current := range status.Snapshots {
		if current.ID == snapshot.ID && current.State == admin.SnapshotFailed {
			return fmt.Errorf("its snapshot has failed, because %s", current.Failure)
		}
	}
	return nil
}

// writeFile copies an export into the partial file of target, syncs that, and compares it with what the export sent.
func (c *creation) writeFile(ctx context.Context, exportName string, target image) (File, error) {
	if err := c.root.Mkdir(path.Dir(target.path), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return File{}, err
	}
	file, err := c.openFile(target.path+partialSuffix, os.O_RDWR|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return File{}, err
	}
	defer file.Close()
	var sent, stored clusterHasher
	if err := writeImage(uncachedFile{file}, target.imageHeader, func(write clusterWriter) error {
		return c.readExport(ctx, exportName, target, func(index int64, data []byte) error {
			sent.add(index, data)
			return write(index, data)
		})
	}); err != nil {
		return File{}, err
	}
	target.FileSize, err = file.Seek(0, io.SeekEnd)
	if err := cmp.Or(err, file.Sync()); err != nil {
		return File{}, err
	}
	meter := c.startMeter(ctx, "comparing "+path.Dir(target.path), target.FileSize)
	target.Digest, err = scanFile(file, target, meter, stored.add)
	if err != nil || stored.Sum128() != sent.Sum128() {
		return File{}, errors.Join(fmt.Errorf("%s does not read back as it was written", file.Name()), err)
	}
	return target.File, nil
}

// clusterHasher digests a sequence of clusters with their indexes.
type clusterHasher struct{ xxh3.Hasher }

func (h *clusterHasher) add(index int64, data []byte) {
	_, _ = h.Write(encode(index, int64(len(data)))) // A hash never fails.
	_, _ = h.Write(data)
}

// readExport visits the clusters in which an export differs from the backing file of target, or else from zeros.
func (c *creation) readExport(ctx context.Context, exportName string, target image, visit clusterWriter) error {
	source, err := openExport(ctx, c.node.NBDSocketPath, exportName)
	if err != nil {
		return err
	}
	defer source.close(nil)
	data, changed, err := source.listClusters(target.DiskSize)
	if err != nil {
		return err
	}
	isFull := target.backingName == ""
	if isFull {
		changed.Clear()
	}
	changed.AddSet(data)
	meter := c.startMeter(ctx, "copying "+path.Dir(target.path), data.Count()*clusterSize)
	var queue []*request
	buffers, readCount := new([queueDepth][clustersPerRead * clusterSize]byte), 0
	visitQueue := func(keptCount int) (err error) {
		for ; len(queue) > keptCount && err == nil; queue = queue[1:] {
			content, index := zeroCluster, queue[0].offset/clusterSize
			if queue[0].length > 0 {
				content, err = source.wait(queue[0])
			}
			for cluster := range slices.Chunk(content, clusterSize) {
				if err == nil && !isZero(cluster) {
					err = visit(index, cluster)
				} else if err == nil && !isFull {
					err = visit(index, nil)
				}
				index++
			}
		}
		return err
	}
	var readEnd int64
	for index := range listIndexes(changed) {
		if index < readEnd {
			continue
		}
		next := &request{offset: index * clusterSize} // A cluster of zeros needs no read.
		if data.Contains(index) {
			clusters := data.FindRun(index, clustersPerRead-index%clustersPerRead)
			next = source.startRead(index, target.DiskSize, buffers[readCount%queueDepth][:clusters.Count*clusterSize])
			readCount, readEnd = readCount+1, clusters.End()
		}
		queue = append(queue, next)
		if _, err := meter.Write(next.data); err != nil {
			return err
		}
		if err := visitQueue(queueDepth - 1); err != nil {
			return err
		}
	}
	return visitQueue(0)
}

// commit gives the files their names, the manifest last.
func (c *creation) commit() error {
	manifestName := c.manifest.Time + manifestSuffix
	file, err := c.openFile(manifestName+partialSuffix, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return err
	}
	c.manifest.Digest = c.manifest.computeDigest()
	encoder := json.NewEncoder(file)
	encoder.SetIndent("", "  ")
	err = errors.Join(encoder.Encode(c.manifest), file.Sync(), file.Close())
	var names []string
	for _, volume := range c.manifest.Volumes {
		names = append(names, volume.listImages()[0].path)
	}
	names = append(names, manifestName)
	for _, name := range names {
		if err == nil {
			err = errors.Join(c.root.Rename(name+partialSuffix, name), c.sync(path.Dir(name)), c.sync("."))
		}
	}
	for _, name := range slices.Backward(names) {
		if err != nil {
			_ = c.root.Remove(name) // It may not exist.
		}
	}
	return err
}
