package node

import (
	"context"
	"slices"
	"strings"
	"time"

	"twindisk/internal/base/task"
	"twindisk/internal/base/version"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/daemon/config"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/transport"
	"twindisk/internal/serve/attachment"
)

// service implements admin.Service by running each call as a task on the control loop.
type service struct {
	pair         *pair.Pair
	frontend     *frontend
	vms          *vmManager
	certificates *certificateMonitor
	space        *spaceMonitor
	network      *transport.TCPNetwork
}

// runForResult returns the result of body, or the error of ctx if that ends first. body then runs on, so a command uses runCommandForResult.
func runForResult[T any](ctx context.Context, p *pair.Pair, body func(t *task.Task) (T, error)) (T, error) {
	var result, zero T
	done := make(chan error, 1)
	p.Post(func() {
		p.Go(func(t *task.Task) {
			var err error
			result, err = body(t)
			done <- err
		})
	})
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}

func (s *service) run(ctx context.Context, body func(t *task.Task) error) error {
	_, err := runForResult(ctx, s.pair, func(t *task.Task) (struct{}, error) { return struct{}{}, body(t) })
	return err
}

// runCommandForResult returns the real outcome of body, which learns of the end of ctx through its operation.
func runCommandForResult[T any](ctx context.Context, p *pair.Pair, progress func(admin.Progress), body func(*task.Task, admin.Operation) (T, error)) (T, error) {
	operation := admin.Operation{IsCancelled: func() bool { return ctx.Err() != nil }, OnProgress: progress}
	return runForResult(context.WithoutCancel(ctx), p, func(t *task.Task) (result T, err error) {
		if err := operation.Err(); err != nil {
			return result, err
		}
		return body(t, operation)
	})
}

func (s *service) runCommand(ctx context.Context, progress func(admin.Progress), body func(*task.Task, admin.Operation) error) error {
	_, err := runCommandForResult(ctx, s.pair, progress, func(t *task.Task, operation admin.Operation) (struct{}, error) { return struct{}{}, body(t, operation) })
	return err
}

// getPairStatus omits what the front ends, the certificates and the file system add to GetStatus.
func (s *service) getPairStatus(ctx context.Context) (admin.Status, error) {
	return runForResult(ctx, s.pair, func(*task.Task) (admin.Status, error) { return s.pair.GetStatus(), nil })
}

func (s *service) GetStatus(ctx context.Context) (admin.Status, error) {
	s.certificates.refreshFiles(ctx)
	return s.collectStatus(ctx)
}

// collectStatus is GetStatus with the certificates as they were last read.
func (s *service) collectStatus(ctx context.Context) (admin.Status, error) {
	status, err := runForResult(ctx, s.pair, func(*task.Task) (admin.Status, error) {
		status := s.pair.GetStatus()
		for _, failure := range s.vms.hooks.ListFailures() {
			status.AddVMProblem(failure)
		}
		status.HasPerVMHooks = s.vms.isPerVM.Load()
		s.pair.AddHosts(&status)
		status.AddCertificates(s.certificates.listCertificates(s.pair.GetPeerCertificateExpiry()), time.Now())
		s.certificates.addRevocationProblem(&status)
		return status, nil
	})
	slices.SortFunc(status.Volumes, func(a, b admin.Volume) int { return strings.Compare(a.Name, b.Name) })
	s.frontend.fillStatus(&status)
	s.space.fillStatus(&status)
	status.Warnings = append(status.Warnings, s.network.ListWarnings()...)
	status.Version = version.Get()
	return status, err
}

func (s *service) CreateVolume(ctx context.Context, spec admin.VolumeSpec, progress func(admin.Progress)) error {
	if err := config.CheckSocketPath(s.frontend.config.VhostSocketPath(attachment.FormatQualifiedName(spec.Name, 0))); err != nil {
		return err
	}
	return s.runCommand(ctx, progress, func(t *task.Task, operation admin.Operation) error { return s.pair.CreateVolume(t, spec, operation) })
}

func (s *service) FinishImport(ctx context.Context, id uint64) error {
	return s.runCommand(ctx, nil, func(t *task.Task, operation admin.Operation) error { return s.pair.FinishImport(t, id, operation) })
}

func (s *service) ResizeVolume(ctx context.Context, name string, size int64, progress func(admin.Progress)) error {
	return s.runCommand(ctx, progress, func(t *task.Task, operation admin.Operation) error {
		return s.pair.ResizeVolume(t, name, size, operation)
	})
}

func (s *service) DeleteVolume(ctx context.Context, name string) error {
	return s.runCommand(ctx, nil, func(t *task.Task, operation admin.Operation) error { return s.pair.DeleteVolume(t, name, operation) })
}

func (s *service) SetVolumeLimits(ctx context.Context, change admin.LimitChange) error {
	return s.runCommand(ctx, nil, func(t *task.Task, operation admin.Operation) error {
		return s.pair.SetVolumeLimits(t, change, operation)
	})
}

func (s *service) SetResyncMinRate(ctx context.Context, rate int64) error {
	return s.runCommand(ctx, nil, func(*task.Task, admin.Operation) error { return s.pair.SetResyncMinRate(rate) })
}

func (s *service) GetStatistics(context.Context) ([]admin.VolumeStatistics, error) {
	volumes, _ := s.frontend.recorder.ReadStatistics()
	return volumes, nil
}

func (s *service) RunVerify(ctx context.Context, scope admin.Scope, progress func(admin.Progress)) (admin.ScanResult, error) {
	return runCommandForResult(ctx, s.pair, progress, func(t *task.Task, operation admin.Operation) (admin.ScanResult, error) {
		return s.pair.RunVerify(t, scope, operation)
	})
}

func (s *service) ListDivergences(context.Context) ([]divergence.Report, error) {
	return s.pair.ListDivergences(), nil
}

func (s *service) Repair(ctx context.Context, spec admin.RepairSpec, progress func(admin.Progress)) (admin.ScanResult, error) {
	return runCommandForResult(ctx, s.pair, progress, func(t *task.Task, operation admin.Operation) (admin.ScanResult, error) {
		return s.pair.Repair(t, spec, operation)
	})
}

func (s *service) Acknowledge(ctx context.Context) error {
	return s.runCommand(ctx, nil, func(t *task.Task, _ admin.Operation) error { return s.pair.Acknowledge(t) })
}

func (s *service) Switchover(ctx context.Context, mode admin.SwitchoverMode) error {
	return s.runCommand(ctx, nil, func(t *task.Task, operation admin.Operation) error {
		return s.pair.ExchangeRoles(t, mode, operation)
	})
}

func (s *service) ForcePromote(ctx context.Context) error {
	return s.runCommand(ctx, nil, s.pair.ForcePromote)
}

func (s *service) DiscardLocalWrites(ctx context.Context) error {
	return s.runCommand(ctx, nil, func(t *task.Task, _ admin.Operation) error { return s.pair.DiscardLocalWrites(t) })
}

func (s *service) ConfirmPair(ctx context.Context) error {
	return s.runCommand(ctx, nil, func(*task.Task, admin.Operation) error { return s.pair.ConfirmPair() })
}
