package connlimit

import (
	"net"
	"time"

	"golang.org/x/time/rate"
)

// AcceptRate is in connections per second. TLS handshakes take CPU time from the guests' requests, and
// a thousand a second can stall those: see journal/design/control-api.md.
const AcceptRate, AcceptBurst = 50, 8

type limitedListener struct {
	net.Listener
	limiter *rate.Limiter
}

// LimitRate returns a listener that leaves the connections above AcceptRate in the kernel's queue.
func LimitRate(listener net.Listener) net.Listener {
	return limitedListener{listener, rate.NewLimiter(AcceptRate, AcceptBurst)}
}

func (l limitedListener) Accept() (net.Conn, error) {
	time.Sleep(l.limiter.Reserve().Delay())
	return l.Listener.Accept()
}
