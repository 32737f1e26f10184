package client

import (
	"cmp"

	"golang.org/x/sys/unix"
)

// dualNBDConn sends the requests with UsesSideQueue over a second connection. Both share one guest memory.
type dualNBDConn struct {
	*nbdConn
	side *nbdConn
}

func (c *dualNBDConn) Submit(request *Request) {
	if request.UsesSideQueue {
		c.side.Submit(request)
	} else {
		c.nbdConn.Submit(request)
	}
}

func (c *dualNBDConn) Send() error { return cmp.Or(c.side.Send(), c.nbdConn.Send()) }

func (c *dualNBDConn) Receive() error { return cmp.Or(c.side.Receive(), c.nbdConn.Receive()) }

func (c *dualNBDConn) Reconnect() error { return cmp.Or(c.nbdConn.Reconnect(), c.side.Reconnect()) }

func (c *dualNBDConn) AppendPollFDs(fds []unix.PollFd) []unix.PollFd {
	return c.side.AppendPollFDs(c.nbdConn.AppendPollFDs(fds))
}

func (c *dualNBDConn) Abort(err error) {
	c.side.Abort(err)
	c.nbdConn.Abort(err)
}

func (c *dualNBDConn) Close() {
	c.side.Abort(errClosed)
	c.nbdConn.Close()
}
