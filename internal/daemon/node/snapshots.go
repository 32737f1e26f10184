package node

import (
	"context"
	"fmt"

	"twindisk/internal/base/eventloop"
	"twindisk/internal/control/admin"
	"twindisk/internal/serve/attachment"
	"twindisk/internal/serve/nbd"
)

func (s *service) CreateSnapshots(ctx context.Context, spec admin.SnapshotSpec) ([]admin.Snapshot, error) {
	for _, name := range spec.Volumes {
		if _, err := s.frontend.findServer(name, false); err != nil {
			return nil, err
		}
	}
	return s.frontend.snapshots.Create(ctx, spec)
}

func (s *service) DeleteSnapshots(_ context.Context, spec admin.SnapshotSpec) ([]admin.Snapshot, error) {
	return s.frontend.snapshots.Delete(spec), nil
}

// openSnapshot returns a read-only export, whose client does not count as attached to the volume.
func (f *frontend) openSnapshot(volumeName, name string, client attachment.Client, isQuery bool) (nbd.Export, error) {
	opened, err := f.snapshots.Open(volumeName, name)
	if err != nil {
		return nbd.Export{}, nbd.UnknownExportError(err.Error())
	}
	exportName := volumeName + admin.SnapshotSeparator + name
	if !isQuery {
		err = f.snapshotReaders.AdmitClient(client, exportName, opened.ID)
	}
	if isQuery || err != nil {
		opened.Release()
	}
	release := func(hasDetached bool) {
		defer opened.Release()
		if !hasDetached {
			return
		}
		if err := f.snapshotReaders.DetachClient(client, exportName, opened.ID); err != nil {
			f.logger.Warn("cannot record that a client has closed a snapshot", "snapshot", exportName, "error", err)
		}
	}
	return nbd.Export{
		Loop: opened.Executor.(*eventloop.Loop), Device: opened.Device, Size: opened.Device.Size(),
		IsWritable: func() bool { return false }, Context: opened.Context, Release: release,
	}, err
}

func (f *frontend) fillSnapshotStatus(status *admin.Status) {
	status.Snapshots = f.snapshots.List()
	for _, snapshot := range status.Snapshots {
		if snapshot.State == admin.SnapshotFailed {
			status.Warnings = append(status.Warnings, fmt.Sprintf("snapshot %s has failed, because %s: delete it, and repeat the backup", snapshot.GetExportName(), snapshot.Failure))
		}
	}
}
