package peer

import (
	"fmt"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
)

// Empty is the request or the reply of a procedure that has none.
type Empty struct{}

// RemoteError is the error that the peer's handler returned. The connection stays open.
type RemoteError struct {
	Node    block.NodeID
	Message string
	// Code is empty if the handler's error had none.
	Code admin.ErrorCode
}

func (e *RemoteError) Error() string { return fmt.Sprintf("node %s: %s", e.Node, e.Message) }

// Registry holds a node's handlers by name. The zero value is ready.
type Registry struct {
	procedures    map[string]func(t *task.Task, c *Connection, request body) (body, error)
	notifications map[string]func(c *Connection, content []byte) error
}

func addHandler[Handler any](handlers *map[string]Handler, name string, handler Handler) {
	if _, exists := (*handlers)[name]; exists {
		panic(fmt.Sprintf("peer: %q has two handlers", name))
	}
	if *handlers == nil {
		*handlers = map[string]Handler{}
	}
	(*handlers)[name] = handler
}

// Procedure is a remote procedure, whose request and reply are encoded as JSON. They may have any size.
type Procedure[Request, Reply any] struct {
	Name string
	// IsLarge means that the request or the reply grows with the node's data, so that another goroutine
	// encodes them. Neither may change meanwhile.
	IsLarge bool
}

// Handle registers handler, which runs in a task of its own, and only while its connection is open.
// Handlers start in the order of the calls, but later calls may overtake a large one.
func (p Procedure[Request, Reply]) Handle(registry *Registry, handler func(t *task.Task, c *Connection, request Request) (Reply, error)) {
	addHandler(&registry.procedures, p.Name, func(t *task.Task, c *Connection, received body) (body, error) {
		request, err := decodeBody[Request](t, c, p.Name, received)
		if err != nil {
			return nil, err
		}
		reply, err := handler(t, c, request)
		if err != nil {
			return nil, err
		}
		return encodeBody(t, reply, p.IsLarge), nil
	})
}

// Call runs the procedure on the peer, and returns the handler's error as a *RemoteError. It returns
// nil only while c is open. If c has ended, it returns c.Err(), and the handler may or may not have run.
func (p Procedure[Request, Reply]) Call(t *task.Task, c *Connection, request Request) (reply Reply, err error) {
	received, err := c.call(t, p.Name, encodeBody(t, request, p.IsLarge))
	if err != nil {
		return reply, err
	}
	return decodeBody[Reply](t, c, p.Name, received)
}

// Notification is a one-way message, whose value is encoded as JSON.
type Notification[Value any] struct{ Name string }

// Handle registers handler, which runs in the order of arrival and cannot wait.
func (n Notification[Value]) Handle(registry *Registry, handler func(c *Connection, value Value)) {
	addHandler(&registry.notifications, n.Name, func(c *Connection, content []byte) error {
		value, err := decodeJSON[Value](n.Name, content)
		if err == nil {
			handler(c, value)
		}
		return err
	})
}

// Send sends value, which must not change afterwards. It does nothing if c is nil, is not accepted yet or has ended.
func (n Notification[Value]) Send(c *Connection, value Value) {
	if c == nil || !c.isAccepted {
		return
	}
	c.notifications.Push(queuedNotification{n.Name, value})
	if c.notifications.Len() == 1 {
		c.options.Scheduler.Go(c.sendNotifications)
	}
}

type queuedNotification struct {
	name  string
	value any
}

// sendNotifications waits only while it sends a large one. The later ones are not encoded until then.
func (c *Connection) sendNotifications(t *task.Task) {
	for ; c.notifications.Len() > 0; c.notifications.Pop() {
		next := c.notifications.Peek()
		sent := &envelope{Name: next.name}
		if c.Err() == nil && c.sendBody(t, sent, encodeBody(t, next.value, false)) == nil {
			c.send(&message{Notification: sent})
		}
	}
	c.notified.Notify()
}

type pendingCall struct {
	reply   *envelope
	replied task.Condition
}

func (c *Connection) call(t *task.Task, name string, request body) (body, error) {
	if c.Err() == nil && !c.isAccepted {
		return nil, fmt.Errorf("call %q: the connection is not established yet", name)
	}
	c.lastCallID++
	id, call := c.lastCallID, &pendingCall{}
	c.calls[id] = call
	defer delete(c.calls, id)
	sent := &envelope{ID: id, Name: name}
	if err := c.sendBody(t, sent, request); err != nil {
		return nil, err
	}
	c.send(&message{Request: sent})
	if err := c.WaitUntil(t, &call.replied, func() bool { return call.reply != nil }); err != nil {
		return nil, err
	}
	if call.reply.Error != "" {
		return nil, &RemoteError{Node: c.options.Self.Peer(), Message: call.reply.Error, Code: call.reply.Code}
	}
	return c.takeBody(call.reply), nil
}

func (c *Connection) handleRequest(t *task.Task, request *envelope) {
	reply, received := &envelope{ID: request.ID}, c.takeBody(request)
	var result body
	var err error
	if handler := c.options.Registry.procedures[request.Name]; handler == nil {
		err = fmt.Errorf("unknown procedure %q", request.Name)
	} else {
		result, err = handler(t, c, received)
	}
	if err == nil {
		err = c.sendBody(t, reply, result)
	}
	// The caller may rely on the notifications that the handler has sent.
	_ = c.WaitUntil(t, &c.notified, func() bool { return c.notifications.Len() == 0 })
	if err != nil {
		reply.Error = err.Error()
	}
	if code, hasCode := admin.GetErrorCode(err); hasCode {
		reply.Code = code
	}
	c.send(&message{Reply: reply})
	c.options.Owner.HandleBatchEnd()
}

func (c *Connection) handleReply(reply *envelope) error {
	call := c.calls[reply.ID]
	if call == nil {
		return fmt.Errorf("the peer has replied to call %d, which is not pending", reply.ID)
	}
	call.reply = reply
	call.replied.Notify()
	return nil
}

func (c *Connection) handleNotification(notification *envelope) error {
	handler := c.options.Registry.notifications[notification.Name]
	if handler == nil {
		return fmt.Errorf("unknown notification %q", notification.Name)
	}
	return handler(c, c.takeBody(notification)[0].join())
}
