package vhostuser

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"twindisk/internal/platform/socket"
	"twindisk/internal/serve/fdstore"
)

// A hypervisor's connection outlives its Server, and the daemon. QEMU 7.2 could not reconnect in every state:
// once a connection has closed while its device was stopped, it never repeats the handshake or the memory table.
//
// The state of a connection is the latest message of each kind, with its file descriptors, and the next Server
// replays those. A message stays in the socket while it is handled, so the next Server also handles an unfinished one.

// The keys of the stored messages, which are replayed in the order of their keys. They must stay the same across versions.
const (
	keyProtocolFeatures = "0-protocol-features"
	keyBackendChannel   = "1-backend-channel"
	keyFeatures         = "2-features"
	keyDirtyLog         = "3-dirty-log"
	keyInflight         = "4-inflight"
	keyFormatRegion     = "5-region-%016x"
	keyFormatQueue      = "6-queue-%03d-%02d"
)

var deviceKeys = map[messageType]string{
	messageSetProtocolFeatures: keyProtocolFeatures, messageSetBackendReqFD: keyBackendChannel, messageSetFeatures: keyFeatures,
	messageSetLogBase: keyDirtyLog, messageSetInflightFD: keyInflight,
}

// formatQueueKey relies on the numbers of the message types: the size, the addresses and the base precede SET_VRING_KICK, which starts the queue.
func formatQueueKey(index uint32, kind messageType) string {
	return fmt.Sprintf(keyFormatQueue, index, kind)
}

func encodeItem(key string, kind messageType, fds []int, payload any) fdstore.Item {
	return fdstore.Item{Key: key, Data: encodeMessage(kind, 0, payload), FDs: fds}
}

// listChanges returns the effect on the stored messages of request, whose copy handled has succeeded.
// previousRegions lists the guest addresses of the regions before it.
func (c *connection) listChanges(request, handled message, previousRegions []uint64) (changes []fdstore.Item) {
	for _, address := range previousRegions {
		if _, exists := c.regions[address]; !exists {
			changes = append(changes, fdstore.Item{Key: fmt.Sprintf(keyFormatRegion, address)})
		}
	}
	// The handler has validated each of these payloads and the number of file descriptors.
	switch kind := request.kind; kind {
	case messageSetProtocolFeatures, messageSetBackendReqFD, messageSetFeatures, messageSetLogBase, messageSetInflightFD:
		changes = append(changes, encodeItem(deviceKeys[kind], kind, request.fds, request.payload))
	case messageGetInflightFD:
		changes = append(changes, encodeItem(keyInflight, messageSetInflightFD, handled.replyFDs, handled.reply[messageHeaderSize:]))
	case messageSetMemTable, messageAddMemReg:
		var header memoryTableHeader // It has the size of the padding of singleRegion.
		if _ = request.decode(&header); kind == messageAddMemReg {
			header.RegionCount = 1
		}
		for index := range header.RegionCount {
			var added singleRegion
			_ = request.decode(&added.Region)
			changes = append(changes, encodeItem(fmt.Sprintf(keyFormatRegion, added.Region.GuestAddress), messageAddMemReg, request.fds[index:][:1], added))
		}
	case messageSetVringNum, messageSetVringAddr, messageSetVringBase, messageSetVringEnable:
		changes = append(changes, encodeItem(formatQueueKey(binary.NativeEndian.Uint32(request.payload), kind), kind, nil, request.payload))
	case messageSetVringKick, messageSetVringCall:
		index := uint32(binary.NativeEndian.Uint64(request.payload) & vringIndexMask)
		changes = append(changes, encodeItem(formatQueueKey(index, kind), kind, request.fds, request.payload))
	case messageGetVringBase, messageResetOwner:
		changes = append(changes, c.listStoppedQueues(request)...)
	}
	return changes
}

// listStoppedQueues returns the changes for the queues that request has stopped.
func (c *connection) listStoppedQueues(request message) (changes []fdstore.Item) {
	c.device.loop.Call(func() {
		for _, q := range c.device.queues {
			if index := uint32(q.index); request.kind == messageResetOwner || index == binary.NativeEndian.Uint32(request.payload) {
				base := vringState{Index: index, Value: uint32(q.config.BaseIndex)}
				changes = append(changes, fdstore.Item{Key: formatQueueKey(index, messageSetVringKick)},
					encodeItem(formatQueueKey(index, messageSetVringBase), messageSetVringBase, nil, base))
			}
		}
	})
	return changes
}

// handleStoredMessage is handleNextMessage for a connection that is in the store.
func (c *connection) handleStoredMessage(ctx context.Context) error {
	var request message
	defer request.closeFDs()
	peeker, err := socket.NewPeeker(c.socket)
	if err == nil {
		err = request.receive(peeker)
	}
	if err != nil {
		return err
	}
	handled := request
	if handled.fds, err = socket.DuplicateFDs(request.fds); err != nil {
		return err
	}
	defer handled.closeFDs()
	previousRegions := slices.Collect(maps.Keys(c.regions))
	result := c.handleMessage(&handled)
	// A Server that is closing may have abandoned requests. Its outcome does not count.
	if c.device.server.isSuspended.Load() {
		<-ctx.Done()
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	var changes []fdstore.Item
	if result == nil {
		changes = c.listChanges(request, handled, previousRegions)
	}
	s, response := c.device.server, fdstore.Response{MessageLength: peeker.GetLength(), Reply: handled.reply, ReplyFDs: handled.replyFDs}
	return cmp.Or(result, s.options.Store.Commit(s.options.Name, changes, response))
}

// replayMessages restores the state of the connection, and closes the file descriptors of items.
func (c *connection) replayMessages(items []fdstore.Item) (err error) {
	c.isReplaying = true
	defer func() { c.isReplaying = false }()
	for _, item := range items {
		m := message{kind: messageType(binary.NativeEndian.Uint32(item.Data)), payload: item.Data[messageHeaderSize:], fds: item.FDs}
		if err == nil && m.kind == messageSetVringKick && !slices.ContainsFunc(items, func(other fdstore.Item) bool { return other.Key == keyInflight }) {
			err = errors.New("a running queue cannot be restored without an in-flight region")
		}
		if err == nil {
			err = c.handleMessage(&m)
		}
		m.closeFDs()
	}
	return err
}

// closeSocket leaves a stored connection open for the next Server if cause is the Close of this one.
func (c *connection) closeSocket(cause error) {
	if s := c.device.server; c.isStored && !errors.Is(cause, context.Canceled) {
		s.options.Store.Disconnect(s.options.Name)
	}
	_ = c.socket.Close()
}

// restoreConnection serves the stored connection of the volume, if there is one. It has passed CheckReady.
func (s *Server) restoreConnection(ctx context.Context) error {
	stored, err := s.options.Store.Get(s.options.Name)
	if stored.Socket == nil {
		return err
	}
	restored := incoming{socket: stored.Socket, isQualified: string(stored.Data) == strconv.FormatBool(true), isRestored: true, items: stored.Items}
	if s.latest, err = s.startConnection(ctx, restored); err != nil {
		_ = stored.Socket.Close()
		fdstore.CloseItems(stored.Items)
	}
	return err
}
