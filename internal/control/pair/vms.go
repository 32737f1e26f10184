package pair

import (
	"slices"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/peer"
)

// This file stores the VMs' definitions and which stay off, and carries the commands for one VM to the peer.

// vmReply carries the peer's Host, so that the caller's status shows the command's effect at once.
type vmReply struct {
	Output string     `json:"output"`
	Host   admin.Host `json:"host"`
}

var vmProcedure = peer.Procedure[admin.VMCommand, vmReply]{Name: "pair.vm"}

// HandleVMCommands precedes Start. handler executes the peer's calls of RunVMCommandOnPeer, and may block.
func (p *Pair) HandleVMCommands(handler func(admin.VMCommand) (output string, err error)) {
	vmProcedure.Handle(&p.registry, func(t *task.Task, _ *peer.Connection, command admin.VMCommand) (reply vmReply, err error) {
		err = t.Offload(func() (err error) {
			reply.Output, err = handler(command)
			return err
		})
		if s := p.session; s != nil {
			s.sentHost = nil // The reply may overtake a notification.
		}
		reply.Host = p.describeHost()
		return reply, err
	})
}

// ErrPeerNotConnected means that a command was not sent.
var ErrPeerNotConnected = admin.Errorf(admin.Unavailable, "the other node is not connected")

// RunVMCommandOnPeer returns the output of the peer's handler.
func (p *Pair) RunVMCommandOnPeer(t *task.Task, command admin.VMCommand) (string, error) {
	s := p.session
	if s == nil || !s.IsAccepted() {
		return "", ErrPeerNotConnected
	}
	reply, err := vmProcedure.Call(t, s.Connection, command)
	if err == nil {
		s.peerHost = &reply.Host
	}
	return reply.Output, addErrorCode(err)
}

// GetVolumeID returns 0 if the catalog has no volume called name.
func (p *Pair) GetVolumeID(name string) uint64 {
	entry, _ := p.catalog.Find(name)
	return entry.ID
}

// ListStoppedVMs returns the sorted names of the VMs that must not be started. The caller must not change them.
func (p *Pair) ListStoppedVMs() []string { return p.catalog.ListStoppedVMs() }

// SetVMStopped stores on every listed node whether the VM called name must stay off.
func (p *Pair) SetVMStopped(t *task.Task, name string, isStopped bool, operation admin.Operation) error {
	err := p.changeCatalog(t, operation, func() error { return p.catalog.SetVMStopped(t, name, isStopped) })
	if err == nil && slices.Contains(p.ListStoppedVMs(), name) != isStopped {
		return errStateChanged
	}
	return err
}

// ListVMDefinitions returns the stored definitions, which the caller must not change.
// They are current only on a node that serves or has merged its catalog: a new disk, for example, has none.
func (p *Pair) ListVMDefinitions() (definitions []admin.VMDefinition, isCurrent bool) {
	if p.policy.Serve || p.session != nil && p.session.IsReady() {
		return p.catalog.ListVMDefinitions(), true
	}
	return nil, false
}

// SetVMDefinition stores definition on every listed node, or with nil removes that of the VM called name.
func (p *Pair) SetVMDefinition(t *task.Task, name string, definition *admin.VMDefinition, operation admin.Operation) error {
	err := p.changeCatalog(t, operation, func() error { return p.catalog.SetVMDefinition(t, name, definition) })
	if err == nil && (p.catalog.FindVMDefinition(name) == nil) != (definition == nil) {
		return errStateChanged
	}
	return err
}
