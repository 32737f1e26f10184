package peer

import (
	"encoding/json"
	"fmt"

	"twindisk/internal/membership"
	"twindisk/internal/task"
)

// Empty is the request or the reply of a procedure that has none.
type Empty struct{}

// RemoteError is the error that the peer's handler returned. The connection stays open.
type RemoteError struct {
	Node    membership.Node
	Message string
}

func (e *RemoteError) Error() string { return fmt.Sprintf("node %s: %s", e.Node, e.Message) }

// Registry holds a node's handlers by name. The zero value is ready.
type Registry struct {
	procedures    map[string]func(t *task.Task, c *Connection, body []byte) ([]byte, error)
	notifications map[string]func(c *Connection, body []byte) error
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

func decodeBody[Value any](name string, body []byte) (value Value, err error) {
	if err = json.Unmarshal(body, &value); err != nil {
		err = fmt.Errorf("decode %q: %w", name, err)
	}
	return value, err
}

// Procedure is a remote procedure, whose request and reply are encoded as JSON.
type Procedure[Request, Reply any] struct{ Name string }

// Handle registers handler, which runs in a task of its own. Handlers start in the
// order of the calls, and only while their connection is open.
func (p Procedure[Request, Reply]) Handle(registry *Registry, handler func(t *task.Task, c *Connection, request Request) (Reply, error)) {
	addHandler(&registry.procedures, p.Name, func(t *task.Task, c *Connection, body []byte) ([]byte, error) {
		request, err := decodeBody[Request](p.Name, body)
		if err != nil {
			return nil, err
		}
		reply, err := handler(t, c, request)
		if err != nil {
			return nil, err
		}
		return encode(reply), nil
	})
}

// Call runs the procedure on the peer, and returns the handler's error as a *RemoteError. It returns
// nil only while c is open. If c has ended, it returns c.Err(), and the handler may or may not have run.
func (p Procedure[Request, Reply]) Call(t *task.Task, c *Connection, request Request) (reply Reply, err error) {
	body, err := c.call(t, p.Name, encode(request))
	if err != nil {
		return reply, err
	}
	return decodeBody[Reply](p.Name, body)
}

// Notification is a one-way message, whose value is encoded as JSON.
type Notification[Value any] struct{ Name string }

// Handle registers handler, which runs in the order of arrival and cannot wait.
func (n Notification[Value]) Handle(registry *Registry, handler func(c *Connection, value Value)) {
	addHandler(&registry.notifications, n.Name, func(c *Connection, body []byte) error {
		value, err := decodeBody[Value](n.Name, body)
		if err == nil {
			handler(c, value)
		}
		return err
	})
}

// Send sends value. It does nothing if c is nil, is not accepted yet or has ended.
func (n Notification[Value]) Send(c *Connection, value Value) {
	if c != nil {
		c.send(&message{Notification: &envelope{Name: n.Name, Body: encode(value)}})
	}
}

type pendingCall struct {
	reply   *envelope
	replied task.Condition
}

func (c *Connection) call(t *task.Task, name string, body []byte) ([]byte, error) {
	if c.Err() == nil && !c.isAccepted {
		return nil, fmt.Errorf("call %q: the connection is not established yet", name)
	}
	c.lastCallID++
	id, call := c.lastCallID, &pendingCall{}
	c.calls[id] = call
	defer delete(c.calls, id)
	c.send(&message{Request: &envelope{ID: id, Name: name, Body: body}})
	if err := c.WaitUntil(t, &call.replied, func() bool { return call.reply != nil }); err != nil {
		return nil, err
	}
	if call.reply.Error != "" {
		return nil, &RemoteError{Node: c.options.Self.Peer(), Message: call.reply.Error}
	}
	return call.reply.Body, nil
}

func (c *Connection) handleRequest(t *task.Task, request *envelope) {
	reply := &envelope{ID: request.ID}
	var err error
	if handler := c.options.Registry.procedures[request.Name]; handler == nil {
		err = fmt.Errorf("unknown procedure %q", request.Name)
	} else {
		reply.Body, err = handler(t, c, request.Body)
	}
	if err != nil {
		reply.Error = err.Error()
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
	return handler(c, notification.Body)
}
