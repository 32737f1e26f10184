package fdstore

import (
	"time"

	"twindisk/internal/platform/socket"
)

// Item is a part of a connection's state.
type Item struct {
	Key string `json:"key"`
	// Data is opaque. As a change, an Item without Data deletes Key.
	Data []byte `json:"data"`
	FDs  []int  `json:"-"`
}

// operationKind is part of the protocol. A store process outlives upgrades, so a release must read what earlier ones have written.
type operationKind string

const (
	// addEntry carries the connection's socket as its only file descriptor.
	addEntry    operationKind = "add"
	removeEntry operationKind = "remove"
	// changeItem takes effect with the entry's next commitUpdate, which carries the reply as its Item. The last file descriptor of a reply is its receipt.
	changeItem   operationKind = "change"
	commitUpdate operationKind = "commit"
	// claimEntry says that a server has taken the connection, and clears its ExpiryTime.
	claimEntry operationKind = "claim"
	// endReply follows the table that the store process sends, and answers each commitUpdate with a MessageLength.
	endReply operationKind = "end"
)

// operation is one change of a table.
type operation struct {
	Kind operationKind `json:"kind"`
	Name string        `json:"name"`
	Item
	MessageLength int `json:"message_length"`
	// ExpiryTime is the expiryTime of the entry of an addEntry.
	ExpiryTime time.Duration `json:"expiry_time"`
}

type entry struct {
	socket       Item
	items        map[string]Item
	uncommitted  []Item
	hasCommitted bool
	// expiryTime is a value of readMonotonicClock, or 0 while a server has the connection.
	expiryTime time.Duration
}

// table holds the connections by name, and owns their file descriptors. The daemon and the store process each have one.
type table map[string]*entry

// applyOperation takes ownership of the file descriptors of op.
func (t table) applyOperation(op operation) {
	existing := t[op.Name]
	switch {
	case op.Kind == addEntry && len(op.FDs) == 1:
		t.removeEntry(op.Name)
		t[op.Name] = &entry{socket: op.Item, items: map[string]Item{}, expiryTime: op.ExpiryTime}
		return
	case existing == nil:
	case op.Kind == removeEntry:
		t.removeEntry(op.Name)
	case op.Kind == claimEntry:
		existing.expiryTime = 0
	case op.Kind == changeItem:
		existing.uncommitted = append(existing.uncommitted, op.Item)
		return
	case op.Kind == commitUpdate:
		for _, item := range existing.uncommitted {
			socket.CloseFDs(existing.items[item.Key].FDs)
			if delete(existing.items, item.Key); item.Data != nil {
				existing.items[item.Key] = item
			}
		}
		existing.uncommitted, existing.hasCommitted = nil, true
	}
	socket.CloseFDs(op.FDs)
}

func (t table) removeEntry(name string) {
	if removed := t[name]; removed != nil {
		socket.CloseFDs(removed.socket.FDs)
		CloseItems(removed.uncommitted)
		for _, item := range removed.items {
			socket.CloseFDs(item.FDs)
		}
		delete(t, name)
	}
}

// discardUncommitted follows the end of the table's writer.
func (t table) discardUncommitted() {
	for name, entry := range t {
		CloseItems(entry.uncommitted)
		if entry.uncommitted = nil; !entry.hasCommitted {
			t.removeEntry(name)
		}
	}
}

// listOperations returns the operations that build t. Their file descriptors still belong to t.
func (t table) listOperations() (operations []operation) {
	for name, entry := range t {
		operations = append(operations, operation{Kind: addEntry, Name: name, Item: entry.socket, ExpiryTime: entry.expiryTime})
		for _, item := range entry.items {
			operations = append(operations, operation{Kind: changeItem, Name: name, Item: item})
		}
		operations = append(operations, operation{Kind: commitUpdate, Name: name})
	}
	return operations
}

// duplicateItems returns items with file descriptors of their own.
func duplicateItems(items []Item) (duplicates []Item, err error) {
	for _, item := range items {
		if item.FDs, err = socket.DuplicateFDs(item.FDs); err != nil {
			CloseItems(duplicates)
			return nil, err
		}
		duplicates = append(duplicates, item)
	}
	return duplicates, nil
}

// CloseItems closes the file descriptors of items.
func CloseItems(items []Item) {
	for _, item := range items {
		socket.CloseFDs(item.FDs)
	}
}
