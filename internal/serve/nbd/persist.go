package nbd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"twindisk/internal/platform/socket"
	"twindisk/internal/serve/fdstore"
)

// A connection whose Export has a Store outlives the daemon. The next daemon serves it if it was idle, and otherwise closes it.
// QEMU would notice a close only at its next request. If that is the flush with which it closes the disk,
// it never sends NBD_CMD_DISC, and so would keep the volume until it exits.
//
// If no daemon serves it, a connection with a waiting request expires, so that QEMU can fail its requests, and exit.

// storedSession is the result of the negotiation. A later release must be able to read it.
type storedSession struct {
	Name                 string `json:"name"`
	Size                 int64  `json:"size"`
	IsStructured         bool   `json:"is_structured"`
	HasAllocationContext bool   `json:"has_allocation_context"`
}

// storeEntry is a connection's part of an fdstore.Store.
type storeEntry struct {
	store *fdstore.Store
	name  string
	// memory is a shared word that is 1 while the connection has answered all the input that it has consumed.
	memory []byte
}

func (e *storeEntry) getIdleFlag() *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&e.memory[0]))
}

func (e *storeEntry) mapIdleFlag(fd int) (err error) {
	e.memory, err = unix.Mmap(fd, 0, fdstore.IdleFlagSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return err
}

// markBusy precedes any consumption of input.
func (c *connection) markBusy() {
	if c.idleFlag != nil && !c.inputEnded {
		c.idleFlag.Store(0)
	}
}

// updateIdleFlag follows the work of a turn.
func (c *connection) updateIdleFlag() {
	if c.idleFlag != nil && !c.inputEnded && c.chunkCount == 0 && c.current == nil && c.headerLength == 0 && c.socket.Flush() && !c.socket.IsReadable() {
		c.idleFlag.Store(1)
	}
}

// storeConnection adds conn to the Store of the export of negotiated. closeEntry must follow, also after an error.
func (s *Server) storeConnection(conn *net.UnixConn, negotiated session, entry *storeEntry) error {
	export := negotiated.export
	data, err := json.Marshal(storedSession{negotiated.name, export.Size, negotiated.structured, negotiated.hasAllocationContext})
	if err != nil {
		return err
	}
	flagFD, err := unix.MemfdCreate("twindisk-nbd-idle", unix.MFD_CLOEXEC)
	if err != nil {
		return err
	}
	defer socket.CloseFDs([]int{flagFD})
	var flagFile unix.Stat_t
	if err := errors.Join(unix.Ftruncate(flagFD, fdstore.IdleFlagSize), unix.Fstat(flagFD, &flagFile), entry.mapIdleFlag(flagFD)); err != nil {
		return err
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	entry.store, entry.name = export.Store, fmt.Sprint(export.StorePrefix, flagFile.Ino)
	s.servedEntries.Store(entry.name, true)
	controlErr := raw.Control(func(fd uintptr) {
		err = entry.store.AddExpiring(entry.name, int(fd), data, flagFD)
	})
	return errors.Join(controlErr, err)
}

// closeEntry follows the end of the connection. It leaves the socket to the next daemon if this one is stopping.
func (s *Server) closeEntry(entry *storeEntry) {
	if entry.memory != nil {
		_ = unix.Munmap(entry.memory) // Fails only for a slice that Mmap did not return.
	}
	if entry.store != nil && !s.isSuspended.Load() {
		entry.store.Disconnect(entry.name)
		s.servedEntries.Delete(entry.name)
	}
}

// RestoreConnections takes over the connections that an earlier daemon has added to store with the Export.StorePrefix prefix.
func (s *Server) RestoreConnections(store *fdstore.Store, prefix string) {
	for _, name := range store.ListNames() {
		if !strings.HasPrefix(name, prefix) {
			continue
		}
		if _, isServed := s.servedEntries.LoadOrStore(name, true); isServed {
			continue
		}
		entry := &storeEntry{store: store, name: name}
		stored, _ := store.Get(name) // After an error the client must reconnect.
		isIdle := len(stored.Items) == 1 && entry.mapIdleFlag(stored.Items[0].FDs[0]) == nil && entry.getIdleFlag().Load() == 1
		fdstore.CloseItems(stored.Items)
		if isIdle {
			s.startClient(stored.Socket, func(ctx context.Context, handle *client) error { return s.serveRestored(ctx, handle, stored, entry) })
			continue
		}
		if s.closeEntry(entry); stored.Socket != nil {
			_ = stored.Socket.Close()
		}
	}
}

// serveRestored opens the export again, so that the client is checked as if it had reconnected.
func (s *Server) serveRestored(ctx context.Context, handle *client, stored fdstore.Connection, entry *storeEntry) error {
	var negotiated storedSession
	var export Export
	pid, userID, err := socket.GetPeerIDs(stored.Socket)
	if err = errors.Join(err, json.Unmarshal(stored.Data, &negotiated)); err == nil {
		export, err = s.exports.Open(OpenRequest{Name: negotiated.Name, PID: pid, UserID: userID, IsRestored: true, HasAllocationContext: negotiated.HasAllocationContext})
	}
	if err != nil {
		s.closeEntry(entry)
		return fmt.Errorf("restore a connection to export %q: %w", negotiated.Name, err)
	}
	defer context.AfterFunc(export.Context, handle.disconnect)()
	export.Size = negotiated.Size
	restored := session{negotiated.Name, export, negotiated.IsStructured, negotiated.HasAllocationContext, nil}
	return s.transmit(ctx, handle, stored.Socket, restored, entry)
}
