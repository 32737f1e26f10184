package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/serve/attachment"
	"twindisk/internal/serve/holder"
	"twindisk/internal/serve/token"
	"twindisk/internal/serve/vhostuser"
	"twindisk/internal/serve/vmhistory"
)

// abandonDelay lets a connection that has ended already find its grant, so that the close counts as its detachment.
const abandonDelay = time.Second

// identifyVhostClient counts only a hypervisor as a VM. Another program may stand for several in turn.
func identifyVhostClient(client attachment.Client) holder.Identity {
	if !client.IsHypervisor {
		return holder.Identity{Kind: holder.ReconnectingTool, Process: holder.Process(client.Process)}
	}
	return holder.Identity{
		Kind: holder.VM, Process: holder.Process(client.Process), VMName: client.VMName, IsIncoming: client.IsIncoming,
	}
}

func identifyNBDClient(client attachment.Client) holder.Identity {
	switch {
	case client.NeedsURI:
		return holder.Identity{Kind: holder.Unidentified}
	case !client.Reconnects && !client.IsVM():
		return holder.Identity{Kind: holder.PlainTool}
	default:
		return identifyVhostClient(client)
	}
}

// grant is one connection's holder.Session, for a front end's goroutine. It implements vhostuser.Grant.
type grant struct {
	server   *volumeServer
	identity holder.Identity
	session  *holder.Session
	device   block.Device
	history  *vmhistory.Connection
	// ctx ends when the server closes, or the client is fenced.
	ctx    context.Context
	cancel context.CancelCauseFunc
}

// checkClient applies the rules that need no token.
func (s *volumeServer) checkClient(client attachment.Client) error {
	if client.IsHypervisor && s.isNameReused && !client.UsesQualifiedName {
		return fmt.Errorf("a deleted volume was also called %s, so a VM must attach this one as %s", s.name, s.qualifiedName)
	}
	return nil
}

// acquireGrant fills in the volume of target. The end of ctx abandons the wait for the primary.
func (s *volumeServer) acquireGrant(
	ctx context.Context, client attachment.Client, identity holder.Identity, target holder.Target,
) (*grant, error) {
	target.VolumeID, target.Name, target.IsExclusive = s.id, s.name, client.UsesQualifiedName
	target.HasFormatDriver = client.HasFormatDriver
	g, done := &grant{server: s, identity: identity}, make(chan error, 1)
	g.ctx, g.cancel = context.WithCancelCause(s.ctx)
	go func() {
		done <- s.tokens.run(context.Background(), func(t *task.Task) error { return g.attach(t, target) })
	}()
	var err error
	select {
	case err = <-done:
	case <-ctx.Done():
		select {
		case err = <-done:
		case <-time.After(abandonDelay):
			go func() {
				if <-done == nil {
					g.Close(false)
				}
			}()
			return nil, context.Cause(ctx)
		}
	}
	if err != nil {
		g.cancel(nil)
		return nil, fmt.Errorf("volume %s: %w", s.qualifiedName, err)
	}
	access := vmhistory.VhostUser
	if target.Access.UsesNBD() {
		access = map[bool]vmhistory.Access{true: vmhistory.NBDWriter, false: vmhistory.NBDReader}[g.IsWritable()]
	}
	if g.history = s.vms.history.Connect(client, s.qualifiedName, access); client.IsHypervisor {
		s.vms.hooks.RequestChecks()
	}
	return g, nil
}

func (g *grant) attach(t *task.Task, target holder.Target) (err error) {
	s, registry, process := g.server, g.server.tokens.registry, g.identity.Process
	s.tokens.refreshProcesses(s.id)
	if target.Access != holder.ResumeVhost {
		target.RestoreSaveID, s.restoreSaveID = s.restoreSaveID, token.SaveID{}
	}
	// A migration would complete without Load, and leave the VM without its disk.
	if g.identity.IsIncoming && !registry.IsKnown(process) && !s.vmState.HasClient(process.PID) {
		if err := registry.CheckRestore(t, target); err != nil {
			return err
		}
	}
	if g.session, err = registry.Attach(t, g.identity, target); err != nil {
		return err
	}
	if !s.addGrant() {
		g.session.Close(false)
		return errors.New("the volume is no longer served")
	}
	g.session.OnLost = func() { g.cancel(holder.ErrStale) }
	g.device = g.session.NewDevice(s.loop, s.device)
	return nil
}

func (s *volumeServer) acquireVhostGrant(ctx context.Context, client attachment.Client, isBoot bool) (vhostuser.Grant, error) {
	target := holder.Target{Access: holder.ResumeVhost}
	if isBoot {
		target.Access = holder.BootVhost
	}
	return s.acquireGrant(ctx, client, identifyVhostClient(client), target)
}

func (g *grant) GetDevice() block.Device     { return g.device }
func (g *grant) IsWritable() bool            { return g.session.IsWritable() }
func (g *grant) GetContext() context.Context { return g.ctx }

func (g *grant) GetStamp() (stamp block.Token) {
	g.server.tokens.call(func(*task.Task) { stamp = g.session.GetStamp() })
	return stamp
}

func (g *grant) CheckStamp(stamp block.Token) error {
	return g.server.tokens.run(context.Background(), func(*task.Task) error { return g.session.CheckStamp(stamp) })
}

func (g *grant) StartQueue(ctx context.Context, queueIndex, position int) (int64, error) {
	savedSize, err := runForResult(ctx, g.server.tokens.pair, func(t *task.Task) (int64, error) {
		if g.identity.Kind == holder.VM {
			if err := g.server.tokens.registry.Claim(t, g.identity.Process); err != nil {
				return 0, err
			}
		}
		return g.session.TakeSavedSize(), g.session.StartQueue(queueIndex, position)
	})
	if err == nil {
		g.history.SetRunning(true)
	}
	return savedSize, err
}

func (g *grant) RecordQueuesStopped(positions []uint16) {
	g.history.SetRunning(false)
	g.server.tokens.call(func(*task.Task) { g.session.RecordQueuesStopped(positions) })
}

func (g *grant) RecordGuestSize(size int64) {
	g.server.tokens.call(func(*task.Task) { g.session.RecordGuestSize(size) })
}

func (g *grant) Close(hasDetached bool) {
	g.history.Close(hasDetached)
	g.server.tokens.call(func(*task.Task) {
		g.session.Close(hasDetached)
		g.server.removeGrant()
	})
	g.cancel(nil)
}

func (s *service) AttachVolume(ctx context.Context, name string) (string, error) {
	server, err := s.frontend.findServer(name, false)
	if err != nil {
		return "", err
	}
	uri, err := runForResult(ctx, s.pair, func(t *task.Task) (block.Token, error) {
		s.frontend.tokens.refreshProcesses(server.id)
		return s.frontend.tokens.registry.CreateURI(t, server.id)
	})
	return fmt.Sprintf("%s%s%x", name, attachment.TokenSeparator, uri[:]), err
}

func (s *service) AllowRestore(ctx context.Context, name string) error {
	server, err := s.frontend.findServer(name, false)
	if err != nil {
		return err
	}
	err = s.run(ctx, func(t *task.Task) (err error) {
		s.frontend.tokens.refreshProcesses(server.id)
		server.restoreSaveID, err = s.frontend.tokens.registry.AllowRestore(t, server.id)
		return err
	})
	if errors.As(err, new(*token.Refusal)) {
		return admin.Errorf(admin.InUse, "volume %s is attached to a VM: stop that first", name)
	} else if err != nil {
		return err
	}
	s.frontend.logger.Warn("an operator has allowed the restore of a VM without save IDs", "volume", name)
	return nil
}
