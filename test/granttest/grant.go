// Package granttest admits vhost-user front ends in tests without a node.
package granttest

import (
	"context"
	"errors"
	"sync"

	"twindisk/internal/base/block"
)

// ErrFenced refuses a front end that has not read the configuration since the latest Fence.
var ErrFenced = errors.New("the front end has no token")

// Volume has one token, which a front end gets at its boot. The zero value is ready.
type Volume struct {
	mutex      sync.Mutex
	stamp      block.Token
	isGranted  bool
	grantCount int
}

// Fence ends the token, but no connection.
func (v *Volume) Fence() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.isGranted = false
}

// IsAttached reports that a Grant is open.
func (v *Volume) IsAttached() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.grantCount > 0
}

// Acquire returns a grant for device.
func (v *Volume) Acquire(device block.Device, isBoot bool) (*Grant, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !v.isGranted && !isBoot {
		return nil, ErrFenced
	}
	if !v.isGranted {
		v.stamp[0]++
	}
	v.isGranted = true
	v.grantCount++
	return &Grant{volume: v, device: device, stamp: v.stamp}, nil
}

// Grant implements vhostuser.Grant.
type Grant struct {
	volume *Volume
	device block.Device
	stamp  block.Token
}

func (g *Grant) GetDevice() block.Device                             { return g.device }
func (g *Grant) IsWritable() bool                                    { return true }
func (g *Grant) GetContext() context.Context                         { return context.Background() }
func (g *Grant) GetStamp() block.Token                               { return g.stamp }
func (g *Grant) StartQueue(context.Context, int, int) (int64, error) { return 0, nil }
func (g *Grant) RecordQueuesStopped([]uint16)                        {}
func (g *Grant) RecordGuestSize(int64)                               {}

func (g *Grant) CheckStamp(stamp block.Token) error {
	if stamp != g.stamp {
		return ErrFenced
	}
	return nil
}

func (g *Grant) Close(bool) {
	g.volume.mutex.Lock()
	defer g.volume.mutex.Unlock()
	g.volume.grantCount--
}
