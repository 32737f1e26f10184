// Package rpctest has a fake admin.Service for the tests of its clients.
package rpctest

import (
	"context"
	"fmt"
	"reflect"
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
	// EditStatus, if not nil, changes each copy of Status that GetStatus returns.
	EditStatus func(*admin.Status)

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

// ListMethods returns the fake's methods. One that has no entry here records its name and parameters, and returns zero.
func (s *Service) ListMethods() admin.Service {
	type progressFunc = func(admin.Progress)
	service := admin.Service{
		GetStatus: func(context.Context) (admin.Status, error) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			status := s.Status
			if s.EditStatus != nil {
				s.EditStatus(&status)
			}
			return status, nil
		},
		CreateVolume: func(ctx context.Context, spec admin.VolumeSpec, progress progressFunc) error {
			call := fmt.Sprintf("CreateVolume %s %d %s %q", spec.Name, spec.Size, spec.Provisioning, spec.Paths)
			return s.recordCall(ctx, call, progress, func() {
				s.removeVolume(spec.Name)
				s.Status.Volumes = append(s.Status.Volumes, admin.Volume{VolumeSpec: spec, ReadySize: spec.Size})
			})
		},
		FinishImport: func(ctx context.Context, id uint64) error {
			return s.recordCall(ctx, "FinishImport", nil, func() {
				s.Status.Volumes = slices.Clone(s.Status.Volumes)
				for index := range s.Status.Volumes {
					if volume := &s.Status.Volumes[index]; volume.ID == id {
						volume.IsImporting = false
					}
				}
			})
		},
		DeleteVolume: func(ctx context.Context, name string) error {
			return s.recordCall(ctx, "DeleteVolume "+name, nil, func() { s.removeVolume(name) })
		},
	}
	for field, function := range reflect.ValueOf(&service).Elem().Fields() {
		if function.IsNil() {
			function.Set(reflect.MakeFunc(field.Type, func(inputs []reflect.Value) []reflect.Value {
				return s.handleCall(field, inputs)
			}))
		}
	}
	return service
}

func (s *Service) handleCall(field reflect.StructField, inputs []reflect.Value) (outputs []reflect.Value) {
	call := field.Name
	var progress func(admin.Progress)
	for _, input := range inputs[1:] {
		if callback, isProgress := input.Interface().(func(admin.Progress)); isProgress {
			progress = callback
		} else {
			call += fmt.Sprint(" ", input.Interface())
		}
	}
	err := s.recordCall(inputs[0].Interface().(context.Context), strings.TrimSpace(call), progress, nil)
	if field.Type.NumOut() == 2 {
		result := reflect.New(field.Type.Out(0))
		switch target := result.Interface().(type) {
		case *admin.ScanResult:
			*target = s.Result
		case *[]divergence.Report:
			*target = s.Result.Divergences
		case *[]admin.Snapshot:
			*target = s.Status.Snapshots
		}
		outputs = append(outputs, result.Elem())
	}
	return append(outputs, reflect.ValueOf(&err).Elem())
}
