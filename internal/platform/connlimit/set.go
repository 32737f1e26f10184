// Package connlimit bounds a server's untrusted connections without letting idle ones exclude a client.
package connlimit

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
)

type member struct {
	connection net.Conn
	source     netip.Addr
}

// Set holds at most Limit TCP connections. At the limit it closes the oldest connection of
// the source address that has the most. Any goroutine may use it.
type Set struct {
	Limit int

	mutex         sync.Mutex
	oldestFirst   []member
	countBySource map[netip.Addr]int
}

// Add adds connection, and closes another if the set is full.
func (s *Set) Add(connection net.Conn) {
	address, _ := connection.RemoteAddr().(*net.TCPAddr)
	source := address.AddrPort().Addr()

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.oldestFirst) == s.Limit {
		evictedIndex, largestCount := 0, 0
		for index, entry := range s.oldestFirst {
			if count := s.countBySource[entry.source]; count > largestCount {
				evictedIndex, largestCount = index, count
			}
		}
		_ = s.oldestFirst[evictedIndex].connection.Close() // Its user reports the failure.
		s.removeAt(evictedIndex)
	}
	if s.countBySource == nil {
		s.countBySource = map[netip.Addr]int{}
	}
	s.oldestFirst = append(s.oldestFirst, member{connection, source})
	s.countBySource[source]++
}

// Remove removes connection, if it is in the set, without closing it.
func (s *Set) Remove(connection net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.IndexFunc(s.oldestFirst, func(entry member) bool { return entry.connection == connection }); index >= 0 {
		s.removeAt(index)
	}
}

// Track is an http.Server.ConnState that keeps the server's connections in the set.
func (s *Set) Track(connection net.Conn, state http.ConnState) {
	if secured, ok := connection.(*tls.Conn); ok {
		connection = secured.NetConn() // Closing a TLS connection may block.
	}
	switch state {
	case http.StateNew:
		s.Add(connection)
	case http.StateClosed:
		s.Remove(connection)
	}
}

func (s *Set) removeAt(index int) {
	source := s.oldestFirst[index].source
	if s.countBySource[source]--; s.countBySource[source] == 0 {
		delete(s.countBySource, source)
	}
	s.oldestFirst = slices.Delete(s.oldestFirst, index, index+1)
}
