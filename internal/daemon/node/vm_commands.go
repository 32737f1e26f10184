package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/daemon/hooks"
	"twindisk/internal/serve/token"
)

// A node gives its peer these actions as parts of an operator's command.
const (
	// storeStop and shutDownVM are the two parts of admin.StopVM. Only the primary executes the first.
	storeStop  admin.VMAction = "store-stop"
	shutDownVM admin.VMAction = "shut-down"
	// receiveVM prepares a migration's destination, and returns its ticket. discardVM kills that if it has no state.
	receiveVM admin.VMAction = "receive"
	discardVM admin.VMAction = "discard"
	// cancelVM ends the VM's operation.
	cancelVM admin.VMAction = "cancel"
	// checkVM is admin.CheckVMs for one node.
	checkVM admin.VMAction = "check"
)

type vmOperation struct {
	cancel context.CancelFunc
	done   chan struct{}
}

// beginOperation waits until no other operation runs for the VM called name, or ctx ends.
func (m *vmManager) beginOperation(ctx context.Context, name string) (_ context.Context, end func()) {
	ctx, cancel := context.WithCancel(ctx)
	for own := (&vmOperation{cancel, make(chan struct{})}); ; {
		m.mutex.Lock()
		other := m.operations[name]
		if other == nil {
			m.operations[name] = own
		}
		m.mutex.Unlock()
		if other == nil {
			return ctx, func() {
				cancel()
				m.mutex.Lock()
				defer m.mutex.Unlock()
				delete(m.operations, name)
				close(own.done)
			}
		}
		select {
		case <-other.done:
		case <-ctx.Done():
			return ctx, cancel
		}
	}
}

// cancelOperations ends the operations for names, or without any for all VMs, and waits for them.
func (m *vmManager) cancelOperations(names ...string) {
	m.mutex.Lock()
	operations := maps.Clone(m.operations)
	m.mutex.Unlock()
	maps.DeleteFunc(operations, func(name string, _ *vmOperation) bool { return len(names) > 0 && !slices.Contains(names, name) })
	for _, operation := range operations {
		operation.cancel()
	}
	for _, operation := range operations {
		<-operation.done
	}
}

// refreshVMs returns once this node's status shows the VMs as they are now.
func (m *vmManager) refreshVMs(ctx context.Context) {
	if len(m.config.OnCheck) > 0 {
		m.hooks.RequestChecks()
		m.hooks.WaitForCheck(ctx)
	}
}

// bootVM is part of an operation.
func (m *vmManager) bootVM(ctx context.Context, name string) (string, error) {
	m.installDefinitions()
	output, err := m.hooks.StartVM(ctx, name, m.getTerm())
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.startFailures, name)
	if err != nil && ctx.Err() == nil && !errors.Is(err, hooks.ErrStopping) {
		m.startFailures[name] = err.Error()
	}
	return output, err
}

// callPeer passes a cancellation of ctx on to the peer.
func (m *vmManager) callPeer(ctx context.Context, action admin.VMAction, name string) (string, error) {
	if action != cancelVM {
		defer context.AfterFunc(ctx, func() { _, _ = m.callPeer(m.ctx, cancelVM, name) })()
	}
	return runForResult(m.ctx, m.tokens.pair, func(t *task.Task) (string, error) {
		command := admin.VMCommand{Action: action, Name: name}
		output, err := m.tokens.pair.RunVMCommandOnPeer(t, command)
		if !errors.Is(err, pair.ErrPeerNotConnected) || !m.isForwarding() {
			return output, err
		}
		reply, err := m.tokens.endpoint.Call(t, token.Call{Op: token.RunCommand, Command: command})
		if err != nil {
			err = admin.Errorf(admin.Unavailable, "%w", err)
		} else if reply.Failure != "" {
			err = admin.Errorf(reply.FailureCode, "%s", reply.Failure)
		}
		return reply.Output, err
	})
}

// isForwarding reports that a primary on the other node answers this one, as it does even while this one's disk has failed.
// It runs on the control loop.
func (m *vmManager) isForwarding() bool {
	return !m.tokens.endpoint.IsPrimary() && m.tokens.registry.HasLease()
}

// mayAbsentPeerRunVM covers a primary that has yet to learn its peer's VMs, whose status shows no process for them.
func (m *vmManager) mayAbsentPeerRunVM(status admin.Status, name string) (mayRun bool) {
	if status.Role == admin.Primary && !status.PeerConnected {
		m.tokens.call(func(*task.Task) { mayRun = m.tokens.endpoint.MayPeerRunVM(name) })
	}
	return mayRun
}

func (m *vmManager) handlePeerCommand(command admin.VMCommand) (string, error) {
	return m.service.RunVMCommand(m.ctx, command)
}

// findVM returns the current state of the VM called name on both nodes.
func (s *service) findVM(ctx context.Context, name string) (status admin.Status, vm admin.VMStatus, err error) {
	var checks sync.WaitGroup
	checks.Go(func() { s.vms.refreshVMs(ctx) })
	_, _ = s.vms.callPeer(s.vms.ctx, checkVM, name) // Without the peer, its heartbeats tell which VMs it runs.
	checks.Wait()
	status, err = s.collectStatus(ctx)
	return status, status.FindVM(name), err
}

func (s *service) setVMStopped(ctx context.Context, name string, isStopped bool) error {
	return s.runCommand(ctx, nil, func(t *task.Task, operation admin.Operation) error {
		return s.pair.SetVMStopped(t, name, isStopped, operation)
	})
}

func (s *service) StartVM(ctx context.Context, name string) (string, error) {
	if name == "" || strings.Contains(name, "/") || strings.ContainsFunc(name, unicode.IsControl) {
		// A hook would start all VMs, read any file as a definition, or add a line to a list of names.
		return "", newUnknownVMError(name)
	}
	m := s.vms
	defer m.refreshVMs(ctx)
	getServingTerm := func() (uint64, error) {
		status, err := s.getPairStatus(ctx)
		if err == nil && (!status.Serving || status.Role != admin.Primary) {
			code := admin.NotPrimary
			if status.Role == admin.Primary {
				code = admin.Unavailable
			}
			err = admin.Errorf(code, "node %s does not serve the volumes: start the VM on the primary", status.Node)
		}
		return status.Term, err
	}
	if !m.hasPerVMHooks(ctx) {
		return m.hooks.StartVMInRole(ctx, name, getServingTerm)
	}
	if _, err := getServingTerm(); err != nil {
		return "", err
	}
	operationContext, end := m.beginOperation(ctx, name)
	defer end()
	_, vm, err := s.findVM(operationContext, name)
	if err == nil {
		err = s.setVMStopped(operationContext, name, false)
	}
	m.mutex.Lock()
	delete(m.heldOff, name)
	m.mutex.Unlock()
	if err != nil || vm.State.HasProcess() {
		return "", err
	}
	return m.bootVM(operationContext, name)
}

// hasPerVMHooks waits for the first check of the boot.
func (m *vmManager) hasPerVMHooks(ctx context.Context) bool {
	m.mutex.Lock()
	isKnown := m.kinds.own != unknownHooks
	m.mutex.Unlock()
	if !isKnown {
		m.refreshVMs(ctx)
	}
	return m.isPerVM.Load()
}

func (s *service) ExpectVMStop(ctx context.Context) error {
	m := s.vms
	m.history.RecordStop() // This ends the restarts after a failed switchover, which would run on_promote again.
	m.cancelOperations()
	if err := m.hooks.CancelPromotion(ctx); err != nil {
		return err
	}
	status, err := s.collectStatus(ctx)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, vm := range status.VMs {
		if vm.State == admin.VMDown || vm.State == admin.VMUnknown {
			m.heldOff[vm.Name] = true
		}
	}
	m.hooks.RequestChecks()
	return err
}

// RunVMCommand also executes the peer's commands.
func (s *service) RunVMCommand(ctx context.Context, command admin.VMCommand) (string, error) {
	m, name := s.vms, command.Name
	switch {
	case command.Action == admin.CheckVMs:
		_, _, err := s.findVM(ctx, name)
		return "", err
	case command.Action == checkVM:
		m.refreshVMs(ctx)
		return "", nil
	case !m.hasPerVMHooks(ctx):
		return "", admin.ErrRoleHooks
	}
	switch command.Action {
	case admin.StopVM:
		return s.stopVM(ctx, name)
	case admin.MigrateVM:
		return "", s.migrateVM(ctx, name, command.Destination)
	case storeStop:
		return "", s.setVMStopped(ctx, name, true)
	case shutDownVM:
		defer m.refreshVMs(ctx)
		m.cancelOperations(name)
		ctx, end := m.beginOperation(ctx, name)
		defer end()
		return m.hooks.ShutDownVM(ctx, name, m.getTerm())
	case receiveVM:
		ctx, end := m.beginOperation(ctx, name)
		defer end()
		return m.hooks.ReceiveVM(ctx, name)
	case discardVM:
		m.tokens.call(func(*task.Task) { m.tokens.registry.DiscardDestination(name) })
		return "", nil
	case cancelVM:
		m.cancelOperations(name)
		return "", nil
	default:
		return "", admin.Errorf(admin.InvalidRequest, "unknown action %.40q", command.Action)
	}
}

func newUnknownVMError(name string) error {
	return admin.Errorf(admin.NotFound, "no VM is called %.80q: see `twindisk vms list`", name)
}

func (s *service) stopVM(ctx context.Context, name string) (string, error) {
	m := s.vms
	status, vm, err := s.findVM(ctx, name)
	switch {
	case err != nil:
	case vm.Name == "":
		err = newUnknownVMError(name)
	case status.Role == admin.Primary:
		err = s.setVMStopped(ctx, name, true)
	default:
		_, err = m.callPeer(ctx, storeStop, name)
	}
	if err != nil {
		return "", err
	}
	// A migration may be under way, so both nodes stop it.
	output, err := s.RunVMCommand(ctx, admin.VMCommand{Action: shutDownVM, Name: name})
	if err == nil && (status.PeerConnected || vm.State.HasProcess() && *vm.Node != status.Node || m.mayAbsentPeerRunVM(status, name)) {
		var peerOutput string
		peerOutput, err = m.callPeer(ctx, shutDownVM, name)
		output += peerOutput
	}
	return output, err
}

// migrateVM waits for no check, which takes seconds with many VMs. The caller asks for one before and after all its VMs.
func (s *service) migrateVM(ctx context.Context, name string, destination *block.NodeID) error {
	m := s.vms
	status, err := s.collectStatus(ctx)
	vm := status.FindVM(name)
	switch {
	case err != nil:
		return err
	case vm.Name == "":
		return newUnknownVMError(name)
	case vm.State != admin.VMRunning && vm.State != admin.VMPaused:
		return fmt.Errorf("its state is %s, expected running or paused", vm.State)
	case destination != nil && *vm.Node == *destination:
		return nil
	case *vm.Node != status.Node:
		_, err = m.callPeer(ctx, admin.MigrateVM, name)
		return err
	case !slices.Contains(m.hooks.DescribeHost().Features, admin.MigrateFeature):
		return errors.New("on_check does not print `features migrate`")
	}
	ctx, end := m.beginOperation(ctx, name)
	defer end()
	ctx, cancel := context.WithCancel(ctx)
	go m.cancelWithoutPeer(ctx, cancel)
	ticket, err := m.callPeer(ctx, receiveVM, name)
	if err != nil {
		err = fmt.Errorf("prepare node %s: %w", status.Node.Peer(), err)
	} else {
		err = m.hooks.MigrateVM(ctx, name, ticket)
	}
	if err != nil {
		_, _ = m.callPeer(m.ctx, discardVM, name) // If that fails, the peer finds a stray destination by itself.
	}
	return err
}

// cancelWithoutPeer ends a migration to a server that has gone silent. Its source would wait for TCP's timeout.
func (m *vmManager) cancelWithoutPeer(ctx context.Context, cancel func()) {
	for contactTime := time.Now(); time.Since(contactTime) < strayTimeout && ctx.Err() == nil; time.Sleep(time.Second) {
		m.tokens.call(func(*task.Task) {
			if m.tokens.pair.GetPeerHost() != nil || m.isForwarding() {
				contactTime = time.Now()
			}
		})
	}
	cancel()
}
