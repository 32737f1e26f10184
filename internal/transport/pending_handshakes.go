package transport

import (
	"net"
	"net/netip"
	"slices"
	"sync"
)

const maxPendingHandshakes = 512

type pendingHandshake struct {
	connection net.Conn
	source     netip.Addr
}

// pendingHandshakes bounds the accepted connections that are not yet authenticated.
// At the limit it closes the oldest connection of the source address that has the
// most. Refusing the newest instead would let idle connections exclude the peer.
type pendingHandshakes struct {
	mutex         sync.Mutex
	oldestFirst   []pendingHandshake
	countBySource map[netip.Addr]int
}

func (p *pendingHandshakes) add(connection net.Conn) {
	address, _ := connection.RemoteAddr().(*net.TCPAddr)
	source := address.AddrPort().Addr()

	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.oldestFirst) == maxPendingHandshakes {
		evictedIndex, largestCount := 0, 0
		for index, entry := range p.oldestFirst {
			if count := p.countBySource[entry.source]; count > largestCount {
				evictedIndex, largestCount = index, count
			}
		}
		_ = p.oldestFirst[evictedIndex].connection.Close() // Its handshake reports the failure.
		p.removeAt(evictedIndex)
	}
	if p.countBySource == nil {
		p.countBySource = map[netip.Addr]int{}
	}
	p.oldestFirst = append(p.oldestFirst, pendingHandshake{connection, source})
	p.countBySource[source]++
}

func (p *pendingHandshakes) remove(connection net.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.IndexFunc(p.oldestFirst, func(entry pendingHandshake) bool { return entry.connection == connection }); index >= 0 {
		p.removeAt(index)
	}
}

func (p *pendingHandshakes) removeAt(index int) {
	source := p.oldestFirst[index].source
	if p.countBySource[source]--; p.countBySource[source] == 0 {
		delete(p.countBySource, source)
	}
	p.oldestFirst = slices.Delete(p.oldestFirst, index, index+1)
}
