package nbd

import (
	"context"
	"maps"
	"slices"
	"sync"

	"twindisk/internal/base/block"
)

// client is the handle through which a connection is ended.
type client struct {
	disconnect context.CancelFunc
	finished   chan struct{}
	// device is nil during the negotiation. The mutex of the clientSet guards it and isEvicted.
	device    block.Device
	isEvicted bool
}

// clientGroup holds the clients of one export, or those that still negotiate.
type clientGroup struct {
	// oldestFirst omits the evicted clients, which memberCount includes.
	oldestFirst []*client
	memberCount int
	account     *account
}

// clientSet bounds the connections of a Server, so that those of one export cannot exclude the clients of another.
// The zero value is empty, and any goroutine may use it.
type clientSet struct {
	mutex   sync.Mutex
	clients map[*client]struct{}
	groups  map[block.Device]*clientGroup
}

func (s *clientSet) list() []*client {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.clients))
}

// add adds a client that begins to negotiate. At MaxConnections it first evicts one of the largest group:
// an export's newest, because a VM connects early, or else the one that has negotiated longest.
func (s *clientSet) add(added *client) (hasEvicted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.clients == nil {
		s.clients, s.groups = map[*client]struct{}{}, map[block.Device]*clientGroup{}
	}
	largest, count := &clientGroup{}, 0
	for _, group := range s.groups {
		if count += len(group.oldestFirst); len(group.oldestFirst) > len(largest.oldestFirst) {
			largest = group
		}
	}
	if hasEvicted = count >= MaxConnections; hasEvicted {
		index := len(largest.oldestFirst) - 1
		if largest.account == nil {
			index = 0
		}
		largest.oldestFirst[index].isEvicted = true
		largest.oldestFirst[index].disconnect()
		largest.oldestFirst = slices.Delete(largest.oldestFirst, index, index+1)
	}
	s.clients[added] = struct{}{}
	s.joinLocked(added)
	return hasEvicted
}

// joinExport moves a client to the group of export, and returns that group's account.
func (s *clientSet) joinExport(moved *client, export Export) *account {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leaveLocked(moved)
	moved.device = export.Device
	group := s.joinLocked(moved)
	if group.account == nil {
		group.account = &account{loop: export.Loop, connections: map[*connection]struct{}{}}
	}
	return group.account
}

func (s *clientSet) remove(removed *client) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leaveLocked(removed)
	delete(s.clients, removed)
}

func (s *clientSet) joinLocked(member *client) *clientGroup {
	group := s.groups[member.device]
	if group == nil {
		group = &clientGroup{}
		s.groups[member.device] = group
	}
	if group.memberCount++; !member.isEvicted {
		group.oldestFirst = append(group.oldestFirst, member)
	}
	return group
}

func (s *clientSet) leaveLocked(member *client) {
	group := s.groups[member.device]
	group.oldestFirst = slices.DeleteFunc(group.oldestFirst, func(other *client) bool { return other == member })
	if group.memberCount--; group.memberCount == 0 {
		delete(s.groups, member.device)
	}
}
