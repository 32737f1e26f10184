package node

import (
	"context"
	"fmt"

	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/serve/nbd"
)

func (s *service) CreateSnapshots(ctx context.Context, spec admin.SnapshotSpec) ([]admin.Snapshot, error) {
	if err := s.frontend.checkPrimary(); err != nil {
		return nil, err
	}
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

func (s *service) ListBitmaps(context.Context) ([]admin.Bitmap, error) {
	return s.frontend.snapshots.ListBitmaps(), s.frontend.checkPrimary()
}

func (s *service) DeleteBitmaps(_ context.Context, spec admin.SnapshotSpec) ([]admin.Bitmap, error) {
	if err := s.frontend.checkPrimary(); err != nil {
		return nil, err
	}
	return s.frontend.snapshots.DeleteBitmaps(spec)
}

// openSnapshot returns a read-only export, whose client does not count as attached to the volume.
func (f *frontend) openSnapshot(target nbdTarget, isQuery bool) (nbd.Export, error) {
	if err := f.checkPrimary(); err != nil {
		return nbd.Export{}, err
	}
	opened, err := f.snapshots.Open(target.volumeName, target.snapshotName)
	if err != nil {
		return nbd.Export{}, nbd.UnknownExportError(err.Error())
	}
	if !isQuery {
		err = f.tokens.run(opened.Context, func(*task.Task) error {
			return f.tokens.registry.AdmitSnapshotReader(identifyNBDClient(target.client), target.formatPlainName(), opened.ID, target.token)
		})
	}
	if isQuery || err != nil {
		opened.Release()
	}
	release := func(bool) { opened.Release() }
	return nbd.Export{
		Loop: opened.Executor.(*eventloop.Loop), Device: opened.Device, Size: opened.Device.Size(),
		Bitmaps: opened.Bitmaps, Delta: opened.Delta, IsImmutable: true,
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
