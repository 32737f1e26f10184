package node

import (
	"context"
	"errors"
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
	"twindisk/internal/serve/token"
)

// service implements admin.Service by running each call as a task on the control loop.
type service struct {
	pair         *pair.Pair
	frontend     *frontend
	vms          *vmManager
	certificates *certificateMonitor
	space        *spaceMonitor
	network      *transport.TCPNetwork
	startedAt    time.Time
	// stop begins the node's shutdown.
	stop context.CancelCauseFunc
}

// runForResult returns the result of body, or the error of ctx if that ends first.
// body then runs on, so a command uses runCommand.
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

// runCommand returns the real outcome of body, which learns of the end of ctx through its operation.
func (s *service) runCommand(ctx context.Context, progress func(admin.Progress), body func(*task.Task, admin.Operation) error) error {
	operation := admin.Operation{IsCancelled: func() bool { return ctx.Err() != nil }, OnProgress: progress}
	return s.run(context.WithoutCancel(ctx), func(t *task.Task) error {
		if err := operation.Err(); err != nil {
			return err
		}
		return body(t, operation)
	})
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
	status.Version, status.Load = version.Get(), s.frontend.recorder.GetLoad()
	status.StartedAt, status.UptimeSeconds = s.startedAt.UTC(), time.Since(s.startedAt).Seconds()
	status.ControlAddress, status.RunDirectory = s.frontend.config.ControlAddress, s.frontend.config.RunDirectory
	return status, err
}

// listMethods returns the methods of the control socket.
func (s *service) listMethods() admin.Service {
	p := s.pair
	return admin.Service{
		GetStatus: s.GetStatus,
		GetStatistics: func(context.Context) ([]admin.VolumeStatistics, error) {
			volumes, _ := s.frontend.recorder.ReadStatistics()
			return volumes, nil
		},
		CreateVolume:    s.createVolume,
		StartRollback:   repeatUntilPeerReports(bindCommand(s, p.StartRollback)),
		FinishImport:    bindCommand(s, p.FinishImport),
		ResizeVolume:    s.resizeVolume,
		DeleteVolume:    repeatUntilPeerReports(bindCommand(s, p.DeleteVolume)),
		SetVolumeLimits: bindCommand(s, p.SetVolumeLimits),
		AttachVolume:    s.AttachVolume,
		AllowRestore:    s.AllowRestore,
		CreateSnapshots: s.CreateSnapshots,
		DeleteSnapshots: s.DeleteSnapshots,
		ListBitmaps:     s.ListBitmaps,
		DeleteBitmaps:   s.DeleteBitmaps,
		RunVerify:       bindScan(s, p.RunVerify),
		Repair:          bindScan(s, p.Repair),
		ListDivergences: func(context.Context) ([]divergence.Report, error) { return p.ListDivergences(), nil },
		Acknowledge:     s.bindAction(p.Acknowledge),
		SetResyncMinRate: bindCommand(s, func(_ *task.Task, rate int64, _ admin.Operation) error {
			return p.SetResyncMinRate(rate)
		}),
		DefineVM:           s.DefineVM,
		UndefineVM:         s.UndefineVM,
		StartVM:            s.StartVM,
		RunVMCommand:       s.RunVMCommand,
		ExpectVMStop:       s.ExpectVMStop,
		Switchover:         bindCommand(s, p.ExchangeRoles),
		BecomePrimary:      bindCommand(s, p.BecomePrimary),
		Restart:            s.restart,
		ForcePromote:       func(ctx context.Context) error { return s.runCommand(ctx, nil, p.ForcePromote) },
		DiscardLocalWrites: s.bindAction(p.DiscardLocalWrites),
		ConfirmPair:        s.bindAction(func(*task.Task) error { return p.ConfirmPair() }),
	}
}

func (s *service) bindAction(body func(*task.Task) error) func(context.Context) error {
	return func(ctx context.Context) error {
		return s.runCommand(ctx, nil, func(t *task.Task, _ admin.Operation) error { return body(t) })
	}
}

func bindCommand[A any](s *service, body func(*task.Task, A, admin.Operation) error) func(context.Context, A) error {
	return func(ctx context.Context, argument A) error {
		return s.runCommand(ctx, nil, func(t *task.Task, o admin.Operation) error { return body(t, argument, o) })
	}
}

// repeatUntilPeerReports returns a command that outlasts the default takeover_timeout of a new primary without a peer.
// Each attempt waits for detachGrace, and no lock is held between two.
func repeatUntilPeerReports[A any](command func(context.Context, A) error) func(context.Context, A) error {
	const reportTimeout = 5 * time.Second
	return func(ctx context.Context, argument A) error {
		for deadline := time.Now().Add(reportTimeout); ; {
			if err := command(ctx, argument); !errors.Is(err, token.ErrPeerUsageUnknown) || time.Now().After(deadline) {
				return err
			}
		}
	}
}

func bindScan[A any](
	s *service, body func(*task.Task, A, admin.Operation) (admin.ScanResult, error),
) func(context.Context, A, func(admin.Progress)) (admin.ScanResult, error) {
	return func(ctx context.Context, argument A, progress func(admin.Progress)) (result admin.ScanResult, err error) {
		err = s.runCommand(ctx, progress, func(t *task.Task, operation admin.Operation) (err error) {
			result, err = body(t, argument, operation)
			return err
		})
		return result, err
	}
}

func (s *service) createVolume(ctx context.Context, spec admin.VolumeSpec, progress func(admin.Progress)) error {
	if err := config.CheckSocketPath(s.frontend.config.VhostSocketPath(attachment.FormatQualifiedName(spec.Name, 0))); err != nil {
		return err
	}
	return s.runCommand(ctx, progress, func(t *task.Task, o admin.Operation) error {
		return s.pair.CreateVolume(t, spec, o)
	})
}

func (s *service) resizeVolume(ctx context.Context, name string, size int64, progress func(admin.Progress)) error {
	return s.runCommand(ctx, progress, func(t *task.Task, o admin.Operation) error {
		return s.pair.ResizeVolume(t, name, size, o)
	})
}
