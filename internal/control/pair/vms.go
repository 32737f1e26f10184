package pair

import (
	"errors"
	"slices"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/peer"
)

// This file stores which VMs stay off, and carries the commands for one VM to the peer.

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
var ErrPeerNotConnected = errors.New("the other node is not connected")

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
	return reply.Output, err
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
