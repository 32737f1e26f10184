package node

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/serve/attachment"
	"twindisk/internal/serve/holder"
)

// toolHandshakeDelay bounds a tool's wait for its token during the negotiation. Its requests wait for the rest.
const toolHandshakeDelay = time.Second

// pendingGrant is the block.Device of an NBD connection whose grant may have yet to arrive.
type pendingGrant struct {
	// Device is the volume's until the grant has arrived on the loop, and admits nothing until then.
	block.Device
	hasArrived bool
	// waiting holds the requests whose DeviceState is the pendingGrant.
	waiting []*block.Request

	// ctx ends with the grant, or with err. done follows the setting of grant or err.
	ctx    context.Context
	cancel context.CancelFunc
	done   chan struct{}
	grant  atomic.Pointer[grant]
	err    error
}

func (s *volumeServer) requestGrant(client attachment.Client, identity holder.Identity, target holder.Target) *pendingGrant {
	p := &pendingGrant{Device: s.device, done: make(chan struct{})}
	p.ctx, p.cancel = context.WithCancel(s.ctx)
	go func() {
		defer close(p.done)
		var granted *grant
		if granted, p.err = s.acquireGrant(p.ctx, client, identity, target); p.err != nil {
			p.cancel()
			return
		}
		p.grant.Store(granted)
		context.AfterFunc(granted.ctx, p.cancel)
		s.loop.Post(func() { p.admitWaiting(granted.device) })
	}()
	return p
}

func (p *pendingGrant) isWritable() bool {
	granted := p.grant.Load()
	return granted == nil || granted.IsWritable()
}

func (p *pendingGrant) close(hasDetached bool) {
	p.cancel()
	<-p.done
	if granted := p.grant.Load(); granted != nil {
		granted.Close(hasDetached)
	}
}

func (p *pendingGrant) admitWaiting(device block.Device) {
	waiting := p.waiting
	p.Device, p.hasArrived, p.waiting = device, true, nil
	for _, request := range waiting {
		if request.DeviceState = nil; device.Admit(request) {
			request.OnAdmit()
		}
	}
}

func (p *pendingGrant) Admit(request *block.Request) bool {
	if p.hasArrived {
		return p.Device.Admit(request)
	}
	p.waiting, request.DeviceState = append(p.waiting, request), p
	return false
}

func (p *pendingGrant) Release(request *block.Request) {
	if request.DeviceState != p {
		p.Device.Release(request)
		return
	}
	p.waiting, request.DeviceState = slices.DeleteFunc(p.waiting, func(other *block.Request) bool { return other == request }), nil
}
