// Package rpctest has a fake admin.Service for the tests of its clients.
package rpctest

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"twindisk/internal/control/admin"
	"twindisk/internal/mirror/divergence"
)

// Service records its calls and keeps a list of volumes. Set its fields before the first call.
type Service struct {
	Status admin.Status
	Result admin.ScanResult
	// Intercept, if not nil, runs first in each call but GetStatus. Its error fails the call.
	Intercept func(ctx context.Context, call string, progress func(admin.Progress)) error

	mutex sync.Mutex
	calls []string
}

// ListCalls returns each call but GetStatus, as the method's name and its arguments.
func (s *Service) ListCalls() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.calls)
}

func (s *Service) recordCall(ctx context.Context, call string, progress func(admin.Progress), apply func()) error {
	if s.Intercept != nil {
		if err := s.Intercept(ctx, call, progress); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.calls = append(s.calls, call)
	if apply != nil {
		apply()
	}
	return nil
}

func (s *Service) removeVolume(name string) {
	s.Status.Volumes = slices.DeleteFunc(slices.Clone(s.Status.Volumes), func(volume admin.Volume) bool { return volume.Name == name })
}

// GetStatus implements admin.Service.
func (s *Service) GetStatus(context.Context) (admin.Status, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.Status, nil
}

// CreateVolume implements admin.Service.
func (s *Service) CreateVolume(ctx context.Context, spec admin.VolumeSpec, progress func(admin.Progress)) error {
	return s.recordCall(ctx, fmt.Sprintf("CreateVolume %s %d %s %q", spec.Name, spec.Size, spec.Provisioning, spec.Paths), progress, func() {
		s.removeVolume(spec.Name)
		s.Status.Volumes = append(s.Status.Volumes, admin.Volume{VolumeSpec: spec, ReadySize: spec.Size})
	})
}

// FinishImport implements admin.Service.
func (s *Service) FinishImport(ctx context.Context, id uint64) error {
	return s.recordCall(ctx, "FinishImport", nil, func() {
		s.Status.Volumes = slices.Clone(s.Status.Volumes)
		for index := range s.Status.Volumes {
			if volume := &s.Status.Volumes[index]; volume.ID == id {
				volume.IsImporting = false
			}
		}
	})
}

// ResizeVolume implements admin.Service.
func (s *Service) ResizeVolume(ctx context.Context, name string, size int64, progress func(admin.Progress)) error {
	return s.recordCall(ctx, fmt.Sprintf("ResizeVolume %s %d", name, size), progress, nil)
}

// DeleteVolume implements admin.Service.
func (s *Service) DeleteVolume(ctx context.Context, name string) error {
	return s.recordCall(ctx, "DeleteVolume "+name, nil, func() { s.removeVolume(name) })
}

// SetVolumeLimits implements admin.Service.
func (s *Service) SetVolumeLimits(ctx context.Context, change admin.LimitChange) error {
	return s.recordCall(ctx, "SetVolumeLimits "+change.Name, nil, nil)
}

// SetResyncMinRate implements admin.Service.
func (s *Service) SetResyncMinRate(ctx context.Context, rate int64) error {
	return s.recordCall(ctx, fmt.Sprint("SetResyncMinRate ", rate), nil, nil)
}

// GetStatistics implements admin.Service.
func (s *Service) GetStatistics(ctx context.Context) ([]admin.VolumeStatistics, error) {
	return nil, s.recordCall(ctx, "GetStatistics", nil, nil)
}

// CreateSnapshots implements admin.Service.
func (s *Service) CreateSnapshots(ctx context.Context, spec admin.SnapshotSpec) ([]admin.Snapshot, error) {
	return s.Status.Snapshots, s.recordCall(ctx, fmt.Sprintf("CreateSnapshots %v", spec), nil, nil)
}

// DeleteSnapshots implements admin.Service.
func (s *Service) DeleteSnapshots(ctx context.Context, spec admin.SnapshotSpec) ([]admin.Snapshot, error) {
	return s.Status.Snapshots, s.recordCall(ctx, fmt.Sprintf("DeleteSnapshots %v", spec), nil, nil)
}

// RunVerify implements admin.Service.
func (s *Service) RunVerify(ctx context.Context, scope admin.Scope, progress func(admin.Progress)) (admin.ScanResult, error) {
	return s.Result, s.recordCall(ctx, fmt.Sprintf("RunVerify %v", scope), progress, nil)
}

// ListDivergences implements admin.Service.
func (s *Service) ListDivergences(ctx context.Context) ([]divergence.Report, error) {
	return s.Result.Divergences, s.recordCall(ctx, "ListDivergences", nil, nil)
}

// Repair implements admin.Service.
func (s *Service) Repair(ctx context.Context, spec admin.RepairSpec, progress func(admin.Progress)) (admin.ScanResult, error) {
	return s.Result, s.recordCall(ctx, fmt.Sprintf("Repair %v", spec), progress, nil)
}

// Acknowledge implements admin.Service.
func (s *Service) Acknowledge(ctx context.Context) error {
	return s.recordCall(ctx, "Acknowledge", nil, nil)
}

// AttachVolume implements admin.Service.
func (s *Service) AttachVolume(ctx context.Context, name string) (string, error) {
	return name + "~token", s.recordCall(ctx, "AttachVolume "+name, nil, nil)
}

// AllowRestore implements admin.Service.
func (s *Service) AllowRestore(ctx context.Context, name string) error {
	return s.recordCall(ctx, "AllowRestore "+name, nil, nil)
}

// StartVM implements admin.Service.
func (s *Service) StartVM(ctx context.Context, name string) (string, error) {
	return "", s.recordCall(ctx, "StartVM "+name, nil, nil)
}

// RunVMCommand implements admin.Service.
func (s *Service) RunVMCommand(ctx context.Context, command admin.VMCommand) (string, error) {
	return "", s.recordCall(ctx, "RunVMCommand "+string(command.Action)+" "+command.Name, nil, nil)
}

// ExpectVMStop implements admin.Service.
func (s *Service) ExpectVMStop(ctx context.Context) error {
	return s.recordCall(ctx, "ExpectVMStop", nil, nil)
}

// Switchover implements admin.Service.
func (s *Service) Switchover(ctx context.Context, mode admin.SwitchoverMode) error {
	return s.recordCall(ctx, strings.TrimSpace("Switchover "+string(mode)), nil, nil)
}

// ForcePromote implements admin.Service.
func (s *Service) ForcePromote(ctx context.Context) error {
	return s.recordCall(ctx, "ForcePromote", nil, nil)
}

// ConfirmPair implements admin.Service.
func (s *Service) ConfirmPair(ctx context.Context) error {
	return s.recordCall(ctx, "ConfirmPair", nil, nil)
}

// DiscardLocalWrites implements admin.Service.
func (s *Service) DiscardLocalWrites(ctx context.Context) error {
	return s.recordCall(ctx, "DiscardLocalWrites", nil, nil)
}
