package node

import (
	"context"
	"fmt"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/serve/attachment"
	"twindisk/internal/serve/holder"
	"twindisk/internal/serve/vhostuser"
	"twindisk/internal/serve/vmhistory"
)

// identifyVhostClient counts only a hypervisor as a VM. Another program may stand for several in turn.
func identifyVhostClient(client attachment.Client) holder.Identity {
	if !client.IsHypervisor {
		return holder.Identity{Kind: holder.PlainTool}
	}
	return holder.Identity{
		Kind: holder.VM, Process: holder.Process(client.Process), VMName: client.VMName, IsIncoming: client.IsIncoming,
	}
}

func identifyNBDClient(client attachment.Client) holder.Identity {
	switch {
	case client.NeedsURI:
		return holder.Identity{Kind: holder.Unidentified}
	case client.Reconnects && !client.IsHypervisor:
		return holder.Identity{Kind: holder.ReconnectingTool, Process: holder.Process(client.Process)}
	default:
		return identifyVhostClient(client)
	}
}

// grant is one connection's holder.Session, for a front end's goroutine. It implements vhostuser.Grant.
type grant struct {
	tokens   *tokens
	identity holder.Identity
	session  *holder.Session
	device   block.Device
	// needsLoad means that a restored client must have shown its save IDs.
	needsLoad bool
	// connection is nil on NBD.
	connection *vmhistory.Connection
}

// acquireGrant uses uri unless that is zero.
func (s *volumeServer) acquireGrant(ctx context.Context, identity holder.Identity, uri block.Token) (*grant, error) {
	isRestoreAllowed := s.allowsRestore.Swap(false)
	identity.IsIncoming = identity.IsIncoming && !isRestoreAllowed
	g, done := &grant{tokens: s.tokens, identity: identity, needsLoad: !isRestoreAllowed}, make(chan error, 1)
	go func() {
		done <- s.tokens.run(context.Background(), func(t *task.Task) (err error) {
			s.tokens.refreshProcesses(s.id)
			// A migration would complete without Load, and leave the VM without its disk.
			if identity.IsIncoming && !s.tokens.registry.IsKnown(identity.Process) && !s.vmState.HasClient(identity.Process.PID) {
				return holder.ErrNotLoaded
			}
			if uri.IsZero() {
				g.session, err = s.tokens.registry.Attach(t, identity, s.id)
			} else {
				g.session, err = s.tokens.registry.AttachURI(s.id, uri)
			}
			if err == nil {
				g.device = g.session.NewDevice(s.loop, s.device)
			}
			return err
		})
	}()
	select {
	case err := <-done:
		if err != nil {
			return nil, err
		}
		return g, nil
	case <-ctx.Done():
		go func() {
			if <-done == nil {
				g.Close(false)
			}
		}()
		return nil, context.Cause(ctx)
	}
}

func (s *volumeServer) acquireVhostGrant(ctx context.Context, client attachment.Client) (vhostuser.Grant, error) {
	g, err := s.acquireGrant(ctx, identifyVhostClient(client), block.Token{})
	if err != nil {
		return nil, err
	}
	if !g.session.IsWritable() {
		g.Close(true)
		return nil, block.ErrFenced
	}
	g.needsLoad = g.needsLoad && (client.IsHypervisor || client.PID == 0)
	g.connection = s.recordConnection(client, vmhistory.VhostUser)
	return g, nil
}

// recordConnection follows the admission of client.
func (s *volumeServer) recordConnection(client attachment.Client, access vmhistory.Access) *vmhistory.Connection {
	if client.IsHypervisor {
		defer s.vms.hooks.RequestChecks()
	}
	return s.vms.history.Connect(client, attachment.FormatQualifiedName(s.name, s.id), access)
}

func (s *volumeServer) releaseVhostGrant(client attachment.Client) {
	s.vms.history.RecordDetachment(client.Process, attachment.FormatQualifiedName(s.name, s.id))
	s.tokens.call(func(*task.Task) { s.tokens.registry.Detach(holder.Process(client.Process), s.id) })
}

func (g *grant) GetDevice() block.Device { return g.device }

// Claim uses isRestored for a VM whose -incoming the node cannot see.
func (g *grant) Claim(ctx context.Context, isRestored bool) (int64, error) {
	savedSize, err := runForResult(ctx, g.tokens.pair, func(t *task.Task) (int64, error) {
		if g.identity.Kind == holder.VM {
			if err := g.tokens.registry.Claim(t, g.identity.Process); err != nil {
				return 0, err
			}
		}
		savedSize := g.session.TakeSavedSize()
		if isRestored && g.needsLoad && savedSize == 0 {
			g.session.Fence(holder.ErrNotLoaded)
			return 0, holder.ErrNotLoaded
		}
		g.session.SetQueuesRunning(true)
		return savedSize, nil
	})
	if err == nil {
		g.connection.SetRunning(true)
	}
	return savedSize, err
}

func (g *grant) RecordQueuesStopped() {
	g.connection.SetRunning(false)
	g.tokens.call(func(*task.Task) { g.session.SetQueuesRunning(false) })
}

func (g *grant) RecordGuestSize(size int64) {
	g.tokens.call(func(*task.Task) { g.session.RecordGuestSize(size) })
}

func (g *grant) Close(hasDetached bool) {
	g.connection.Close(hasDetached)
	g.tokens.call(func(*task.Task) { g.session.Close(hasDetached) })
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

func (s *service) AllowRestore(_ context.Context, name string) error {
	server, err := s.frontend.findServer(name, false)
	if err != nil {
		return err
	}
	if server.registry.GetOwnerPID() != 0 {
		return fmt.Errorf("volume %s is attached to a VM: stop that first", name)
	}
	server.allowsRestore.Store(true)
	s.frontend.logger.Warn("an operator has allowed the restore of a VM without save IDs", "volume", name)
	return nil
}
