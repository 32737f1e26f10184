// Package rpc carries admin.Service over a Unix socket.
//
// A call is an HTTP POST of one JSON value to /v1/METHOD. The response is a stream of
// JSON messages: progress and keep-alives, then exactly one result or error. Closing
// the connection cancels the call. A client that only shuts down its writing side cancels it too,
// and still receives the outcome. The socket's mode, 0600, is the only access control.
package rpc

import (
	"encoding/json"
	"time"

	"twindisk/internal/control/admin"
)

const (
	pathPrefix = "/v1/"

	methodGetStatus          = "get-status"
	methodCreateVolume       = "create-volume"
	methodFinishImport       = "finish-import"
	methodResizeVolume       = "resize-volume"
	methodDeleteVolume       = "delete-volume"
	methodSetVolumeLimits    = "set-volume-limits"
	methodSetResyncMinRate   = "set-resync-min-rate"
	methodGetStatistics      = "get-statistics"
	methodCreateSnapshots    = "create-snapshots"
	methodDeleteSnapshots    = "delete-snapshots"
	methodRunVerify          = "run-verify"
	methodListDivergences    = "list-divergences"
	methodRepair             = "repair"
	methodAcknowledge        = "acknowledge"
	methodAttachVolume       = "attach-volume"
	methodAllowRestore       = "allow-restore"
	methodStartVM            = "start-vm"
	methodRunVMCommand       = "run-vm-command"
	methodExpectVMStop       = "expect-vm-stop"
	methodSwitchover         = "switchover"
	methodForcePromote       = "force-promote"
	methodDiscardLocalWrites = "discard-local-writes"
	methodConfirmPair        = "confirm-pair"

	// maxRequestBytes bounds a request's body, and separately its header.
	maxRequestBytes = 64 << 10
	// messageInterval is the period of progress and keep-alive messages.
	messageInterval = 100 * time.Millisecond
	// idleTimeout is how long either side waits for the other to send or receive.
	idleTimeout = 5 * time.Second
	// closeTimeout is how long a closing server waits for the outcome of a call that it has cancelled.
	closeTimeout = 250 * time.Millisecond
)

// message is one element of a response. With no field set it is a keep-alive.
type message struct {
	Progress *admin.Progress `json:"progress,omitempty"`
	// Done marks the last message, which carries Error or else Result.
	Done   bool            `json:"done,omitempty"`
	Result json.RawMessage `json:"result,omitempty"`
	Error  *string         `json:"error,omitempty"`
}

// empty is the argument or result of a method that has none.
type empty struct{}

type volumeArguments struct {
	Name string `json:"name"`
	Size int64  `json:"size,omitempty"`
}

type importArguments struct {
	ID uint64 `json:"id,string"`
}

type nameArguments struct {
	Name string `json:"name"`
}

type progressFunc = func(admin.Progress)

type switchoverArguments struct {
	Mode admin.SwitchoverMode `json:"mode,omitzero"`
}
