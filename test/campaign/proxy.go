package campaign

import (
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

// keepAlive ends a TCP connection to a machine that restarted within a second, and one to
// a machine that stays unreachable within a minute.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 60}

// retransmissionDelays are those of a fast retransmission, a tail loss probe and a timeout.
var retransmissionDelays = []time.Duration{time.Millisecond, 10 * time.Millisecond, 200 * time.Millisecond}

// Address is the address of a "tcp" or "unix" stream socket.
type Address struct{ Network, Address string }

// Direction is one of the two byte streams of a Proxy's connections.
type Direction int

// The directions of a Proxy.
const (
	ToTarget Direction = iota
	FromTarget
)

// connection is one accepted connection of a Proxy.
type connection struct {
	proxy    *Proxy
	accepted net.Conn
	// isBlocked holds back both directions. The proxy's mutex guards it.
	isBlocked bool
}

// Proxy copies bytes between each connection that it accepts and one fixed target. It
// changes none of them.
type Proxy struct {
	address, target Address

	mutex   sync.Mutex
	changed *sync.Cond
	// listener is nil while connections are refused.
	listener  net.Listener
	isBlocked [2]bool
	// sockets holds both ends of every connection.
	sockets     map[net.Conn]bool
	connections []*connection
	onReply     func()
	lossRate    float64
}

// StartProxy listens on address. See GetAddress for a port of 0.
func StartProxy(address, target Address) (*Proxy, error) {
	proxy := &Proxy{address: address, target: target, sockets: map[net.Conn]bool{}}
	proxy.changed = sync.NewCond(&proxy.mutex)
	return proxy, proxy.Listen()
}

// GetAddress returns the address on which the proxy listens.
func (p *Proxy) GetAddress() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.address.Address
}

// Listen undoes Refuse.
func (p *Proxy) Listen() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.listener != nil {
		return nil
	}
	listener, err := net.Listen(p.address.Network, p.address.Address)
	// A child process holds a listener that was just closed, from its fork until its exec.
	for start := time.Now(); errors.Is(err, syscall.EADDRINUSE) && time.Since(start) < 5*time.Second; {
		time.Sleep(10 * time.Millisecond)
		listener, err = net.Listen(p.address.Network, p.address.Address)
	}
	if err != nil {
		return err
	}
	p.listener, p.address.Address = listener, listener.Addr().String()
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			go p.serveConnection(accepted)
		}
	}()
	return nil
}

// Refuse makes new connections fail, as they do when the target has no listener.
func (p *Proxy) Refuse() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.listener != nil {
		p.listener.Close()
		p.listener = nil
	}
}

// SetBlocked holds back or releases one direction, including its end of stream. New
// connections reach the target only while neither direction is blocked.
func (p *Proxy) SetBlocked(direction Direction, isBlocked bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isBlocked[direction] = isBlocked
	p.changed.Broadcast()
}

// SetLossRate makes that share of the segments look lost: each holds up its direction of its connection until TCP
// would have sent it again.
func (p *Proxy) SetLossRate(rate float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lossRate = rate
}

func (p *Proxy) drawRetransmissionDelay() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if rand.Float64() >= p.lossRate {
		return 0
	}
	return retransmissionDelays[rand.N(len(retransmissionDelays))]
}

// setReplyHook makes the proxy call onReply before it passes on any bytes from the target.
// onReply must not use the proxy. The previous hook is not running when this returns.
func (p *Proxy) setReplyHook(onReply func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.onReply = onReply
}

func (p *Proxy) runReplyHook() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.onReply != nil {
		p.onReply()
	}
}

// Reset closes all connections, and drops the bytes held back.
func (p *Proxy) Reset() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for socket := range p.sockets {
		socket.Close()
	}
	clear(p.sockets)
	p.changed.Broadcast()
}

// Close stops the proxy.
func (p *Proxy) Close() {
	p.Refuse()
	p.Reset()
}

func (p *Proxy) listConnections() []*connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.connections)
}

func (c *connection) setBlocked(isBlocked bool) {
	c.proxy.mutex.Lock()
	defer c.proxy.mutex.Unlock()
	c.isBlocked = isBlocked
	c.proxy.changed.Broadcast()
}

// reset closes the connection, and drops the bytes held back.
func (c *connection) reset() {
	c.proxy.closeSocket(c.accepted)
	c.setBlocked(false)
}

func (p *Proxy) addConnection(accepted net.Conn) *connection {
	p.addSocket(accepted)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	added := &connection{proxy: p, accepted: accepted}
	p.connections = append(p.connections, added)
	return added
}

func (p *Proxy) addSocket(socket net.Conn) {
	if tcp, ok := socket.(*net.TCPConn); ok {
		_ = tcp.SetKeepAliveConfig(keepAlive) // It fails only for a connection that is already lost.
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sockets[socket] = true
}

func (p *Proxy) closeSocket(socket net.Conn) {
	socket.Close()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.sockets, socket)
	p.connections = slices.DeleteFunc(p.connections, func(c *connection) bool { return c.accepted == socket })
	p.changed.Broadcast()
}

// waitUntilUnblocked returns false if socket is closed first.
func (p *Proxy) waitUntilUnblocked(c *connection, socket net.Conn, direction Direction) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for (p.isBlocked[direction] || c.isBlocked) && p.sockets[socket] {
		p.changed.Wait()
	}
	return p.sockets[socket]
}

func (p *Proxy) serveConnection(accepted net.Conn) {
	c := p.addConnection(accepted)
	defer p.closeSocket(accepted)
	if !p.waitUntilUnblocked(c, accepted, ToTarget) || !p.waitUntilUnblocked(c, accepted, FromTarget) {
		return
	}
	dialed, err := net.DialTimeout(p.target.Network, p.target.Address, time.Second)
	if err != nil {
		return
	}
	p.addSocket(dialed)
	defer p.closeSocket(dialed)
	var copiers sync.WaitGroup
	copiers.Go(func() { p.copyBytes(c, dialed, accepted, ToTarget) })
	p.copyBytes(c, accepted, dialed, FromTarget)
	copiers.Wait()
}

// copyBytes passes the end of source on by closing destination.
func (p *Proxy) copyBytes(c *connection, destination, source net.Conn, direction Direction) {
	defer p.closeSocket(destination)
	buffer := make([]byte, 128<<10)
	for {
		length, readErr := source.Read(buffer)
		time.Sleep(p.drawRetransmissionDelay())
		if !p.waitUntilUnblocked(c, destination, direction) {
			return
		}
		if direction == FromTarget && length > 0 {
			p.runReplyHook()
		}
		if _, err := destination.Write(buffer[:length]); err != nil || readErr != nil {
			return
		}
	}
}
