// Package fdstore keeps connections open while the daemon restarts, with their state and its file descriptors.
//
// The daemon mirrors a table of connections to a small process that outlives it, and the next daemon reads the table back.
// Unlike systemd's store, that process also works without systemd, and across `systemctl stop` and `start`.
// If it ends, the running daemon starts another.
//
// That process also consumes each message of a client, and sends its reply. So wherever the daemon is killed,
// the message is either unanswered and still in the socket, or answered and part of the stored state.
package fdstore

import (
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"twindisk/internal/platform/socket"
)

const minWarningInterval = time.Minute

// Store is the daemon's side. It duplicates the file descriptors that it takes and returns. Any goroutine may use it.
type Store struct {
	path         string
	logger       *slog.Logger
	warningLimit rate.Sometimes

	mutex       sync.Mutex
	connections table
	// process is the connection to the store process, or nil.
	process   *net.UnixConn
	processID int
	isClosed  bool
}

// Open returns the connections of the store process that listens on the absolute path, if there is one. No other Store may have path.
func Open(path string, logger *slog.Logger) *Store {
	s := &Store{path: path, logger: logger, warningLimit: rate.Sometimes{Interval: minWarningInterval}, connections: table{}}
	var err error
	if s.process, err = net.DialUnix(network, nil, &net.UnixAddr{Name: path}); err == nil {
		s.processID, _ = socket.GetPeerPID(s.process) // After an error it is 0, which gets no signal.
		// A stopped process would delay the start by requestTimeout, which is enough for a failover.
		signalProcess(s.processID, path, unix.SIGCONT)
		err = s.receiveReply()
	}
	s.connections.discardUncommitted()
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, unix.ECONNREFUSED) {
		s.abandonProcess(err)
	}
	time.AfterFunc(sweepInterval, s.checkPeriodically)
	return s
}

// Close leaves the connections to the store process.
func (s *Store) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed = true; s.process != nil {
		_ = s.process.Close()
		s.process = nil
	}
	for name := range s.connections {
		s.connections.removeEntry(name)
	}
}

// Add stores the socket socketFD under name, with data and no items.
func (s *Store) Add(name string, socketFD int, data []byte) error {
	return s.addSocket(name, socketFD, data)
}

// AddExpiring is Add, for a connection that is closed if its client waits for a reply, and no Get has followed within expiryTimeout
// of this daemon's end. Its only item has idleFlagFD, a file whose first IdleFlagSize bytes are zero while consumed input is unanswered.
func (s *Store) AddExpiring(name string, socketFD int, data []byte, idleFlagFD int) error {
	return s.addSocket(name, socketFD, data, Item{Key: idleFlagKey, Data: []byte{}, FDs: []int{idleFlagFD}})
}

func (s *Store) addSocket(name string, socketFD int, data []byte, items ...Item) error {
	items, err := duplicateItems(append([]Item{{Data: data, FDs: []int{socketFD}}}, items...))
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.applyOperations(slices.Concat(
		[]operation{{Kind: addEntry, Name: name, Item: items[0]}}, listChanges(name, items[1:]), []operation{{Kind: commitUpdate, Name: name}})...)
	return nil
}

func listChanges(name string, items []Item) (operations []operation) {
	for _, item := range items {
		operations = append(operations, operation{Kind: changeItem, Name: name, Item: item})
	}
	return operations
}

// Commit applies changes to the items of the connection name, and ends its current message with response, atomically.
// If the client cannot be answered, its socket is shut down.
func (s *Store) Commit(name string, changes []Item, response Response) error {
	items, err := duplicateItems(append([]Item{{Data: response.Reply, FDs: response.ReplyFDs}}, changes...))
	if err != nil {
		return err
	}
	if len(response.Reply) > 0 {
		receiptFD, err := createReceipt()
		if err != nil {
			CloseItems(items)
			return err
		}
		items[0].FDs = append(items[0].FDs, receiptFD)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connections[name] == nil { // It has been shut down.
		CloseItems(items)
		return io.EOF
	}
	s.applyOperations(append(listChanges(name, items[1:]), operation{Kind: commitUpdate, Name: name, Item: items[0], MessageLength: response.MessageLength})...)
	return nil
}

// Disconnect ends the connection name for its client, and removes it.
func (s *Store) Disconnect(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.applyOperations(operation{Kind: removeEntry, Name: name})
}

// ListNames returns the names of the connections.
func (s *Store) ListNames() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.connections))
}

// Connection is a copy of a stored connection. Its user closes Socket, and the file descriptors of Items.
type Connection struct {
	Socket *net.UnixConn
	Data   []byte
	// Items is sorted by key.
	Items []Item
}

// Get returns the connection name, which the caller must serve or Disconnect. Its Socket is nil if there is none.
// A client that still runs may have closed it.
func (s *Store) Get(name string) (Connection, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.applyOperations(s.connections.listRemovals()...)
	entry := s.connections[name]
	if entry == nil {
		return Connection{}, nil
	}
	s.applyOperations(operation{Kind: claimEntry, Name: name})
	items := []Item{entry.socket}
	for _, key := range slices.Sorted(maps.Keys(entry.items)) {
		items = append(items, entry.items[key])
	}
	items, err := duplicateItems(items)
	if err != nil {
		return Connection{}, err
	}
	file := os.NewFile(uintptr(items[0].FDs[0]), name)
	defer file.Close()
	conn, err := openConn(file)
	if err != nil {
		CloseItems(items[1:])
		return Connection{}, err
	}
	return Connection{Socket: conn, Data: entry.socket.Data, Items: items[1:]}, nil
}

// applyOperations needs the mutex. Only the last of operations may have a MessageLength.
func (s *Store) applyOperations(operations ...operation) {
	hasResponded := s.process != nil && s.forwardOperations(operations)
	for _, op := range operations {
		switch {
		case op.Kind == removeEntry: // After forwardOperations, so that no later daemon takes the hang-up for the client's.
			s.connections.shutDown(op.Name)
		case op.MessageLength > 0 && !hasResponded:
			s.connections.respond(op)
		}
		s.connections.applyOperation(op)
	}
	s.ensureProcess()
}

// forwardOperations reports whether the store process has taken operations.
func (s *Store) forwardOperations(operations []operation) bool {
	err := sendOperations(s.process, requestTimeout, operations...)
	if err == nil && slices.ContainsFunc(operations, func(op operation) bool { return op.MessageLength > 0 }) {
		err = s.receiveReply()
	}
	if err != nil {
		s.abandonProcess(err)
	}
	return err == nil
}

func (s *Store) receiveReply() error {
	_ = s.process.SetReadDeadline(time.Now().Add(requestTimeout)) // Fails only if it is closed.
	return receiveOperations(s.process, func(op operation) error {
		s.connections.applyOperation(op)
		return nil
	})
}

// ensureProcess starts a store process if one is needed.
func (s *Store) ensureProcess() {
	if s.process != nil || s.isClosed || len(s.connections) == 0 {
		return
	}
	var err error
	if s.process, s.processID, err = startProcess(s.path); err == nil {
		err = sendOperations(s.process, requestTimeout, s.connections.listOperations()...)
	}
	if err != nil {
		s.abandonProcess(err)
	}
}

// abandonProcess makes sure that no daemon reads the table of the store process, which misses the later operations.
// It kills that process, whose copy of a socket could keep a client from noticing that nobody serves it.
func (s *Store) abandonProcess(cause error) {
	_ = os.Remove(s.path) // It may not exist.
	if s.process != nil {
		signalProcess(s.processID, s.path, unix.SIGKILL)
		_ = s.process.Close()
		s.process = nil
	}
	s.warningLimit.Do(func() { s.logger.Warn("the store of the VMs' connections has failed", "error", cause) })
}

func (s *Store) checkPeriodically() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return
	}
	if s.process != nil && socket.IsClosed(s.process) {
		s.abandonProcess(errors.New("its process has ended, and is started again"))
	}
	s.applyOperations(s.connections.listRemovals()...)
	time.AfterFunc(sweepInterval, s.checkPeriodically)
}
