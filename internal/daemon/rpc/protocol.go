// Package rpc carries admin.Service over a Unix socket, and over TCP with mutual TLS.
//
// A call is an HTTP POST of one JSON value to /v1/METHOD. The response is a stream of
// JSON messages: progress and keep-alives, then exactly one result or error. Closing
// the connection cancels the call. A client that only shuts down its writing side cancels it too,
// and still receives the outcome. The socket's mode, 0600, is its only access control.
//
// Over TLS, the role in the client's certificate limits the methods. A request that does not accept streamType gets only the
// last message, with the HTTP status of its error code. docs/reference/openapi.yaml describes that form.
package rpc

import (
	"encoding/json"
	"net/http"
	"time"

	"twindisk/internal/control/admin"
)

const (
	pathPrefix = "/v1/"
	streamType = "application/x-ndjson"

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
	// Code accompanies Error, except from a node of 0.4.0.
	Code admin.ErrorCode `json:"code,omitempty"`
}

// httpStatuses has the status of a response that consists of one message, by its Code.
var httpStatuses = map[admin.ErrorCode]int{
	"":                   http.StatusOK,
	admin.InvalidRequest: http.StatusBadRequest,
	admin.Forbidden:      http.StatusForbidden,
	admin.UnknownMethod:  http.StatusNotFound,
	admin.NotFound:       http.StatusNotFound,
	admin.AlreadyExists:  http.StatusConflict,
	admin.InUse:          http.StatusConflict,
	admin.NoSpace:        http.StatusConflict,
	admin.NotPrimary:     http.StatusConflict,
	admin.Unavailable:    http.StatusServiceUnavailable,
	admin.Failed:         http.StatusInternalServerError,
}
