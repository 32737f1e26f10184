package node

import (
	"context"
	"slices"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/hooks"
)

// installDefinitions precedes each check and each start, so that neither sees a VM that was undefined before it began.
func (m *vmManager) installDefinitions() {
	m.definitionMutex.Lock()
	defer m.definitionMutex.Unlock()
	if definitions, isCurrent := m.listDefinitions(); isCurrent {
		m.hooks.InstallDefinitions(m.ctx, definitions)
	}
}

func (m *vmManager) listDefinitions() (definitions []admin.VMDefinition, isCurrent bool) {
	m.tokens.call(func(*task.Task) { definitions, isCurrent = m.tokens.pair.ListVMDefinitions() })
	return definitions, isCurrent
}

func (s *service) DefineVM(ctx context.Context, definition admin.VMDefinition) error {
	if _, err := hooks.RenderDefinition(s.vms.config, definition); err != nil {
		return err
	}
	return s.changeDefinition(ctx, definition.Name, &definition)
}

func (s *service) UndefineVM(ctx context.Context, name string) error {
	return s.changeDefinition(ctx, name, nil)
}

// changeDefinition returns once both nodes have installed the change, or have failed to.
func (s *service) changeDefinition(ctx context.Context, name string, definition *admin.VMDefinition) error {
	if !s.vms.hasPerVMHooks(ctx) {
		return admin.ErrRoleHooks
	}
	ctx, end := s.vms.beginOperation(ctx, name)
	defer end()
	status, vm, err := s.findVM(ctx, name)
	definitions, isCurrent := s.vms.listDefinitions()
	isStored := slices.ContainsFunc(definitions, func(stored admin.VMDefinition) bool { return stored.Name == name })
	switch {
	case err != nil:
		return err
	case status.Role != admin.Primary:
		return admin.NewNotPrimaryError(status.Node)
	case !isCurrent:
		return admin.Errorf(admin.Unavailable, "node %s is not serving", status.Node)
	case vm.Name != "" && !isStored:
		return admin.Errorf(admin.AlreadyExists, "VM %s was not created by `twindisk vms define`: remove its file on both nodes first", name)
	case definition == nil && vm.State.HasProcess():
		return admin.Errorf(admin.InUse, "VM %s is %s: run `twindisk vms stop` for it first", name, vm.State)
	case definition == nil && s.vms.mayAbsentPeerRunVM(status, name):
		return admin.Errorf(admin.Unavailable, "VM %s may run on the other node, which is not connected: repeat the command after takeover_timeout", name)
	case definition != nil:
		if definition.Volumes, err = qualifyVolumes(definition.Volumes, status.Volumes); err != nil {
			return err
		}
	}
	err = s.runCommand(ctx, nil, func(t *task.Task, operation admin.Operation) error {
		return s.pair.SetVMDefinition(t, name, definition, operation)
	})
	_, _, _ = s.findVM(ctx, name) // The change has taken effect without it.
	return err
}

// qualifyVolumes keeps a definition from booting a later volume of the same name.
func qualifyVolumes(names []string, volumes []admin.Volume) (qualifiedNames []string, _ error) {
	for _, name := range names {
		index := slices.IndexFunc(volumes, func(volume admin.Volume) bool { return volume.Name == name || volume.QualifiedName == name })
		if index < 0 {
			return nil, admin.Errorf(admin.NotFound, "volume %q does not exist", name)
		}
		qualifiedNames = append(qualifiedNames, volumes[index].QualifiedName)
	}
	return qualifiedNames, nil
}
