package admin

import (
	"errors"
	"fmt"

	"twindisk/internal/base/block"
)

// ErrorCode classifies the error of a method. Programs depend on the values, so they never change.
type ErrorCode string

// The values of ErrorCode.
const (
	// InvalidRequest means that the request is malformed, too large or too slow, or has an invalid value.
	InvalidRequest ErrorCode = "invalid-request"
	// Forbidden means that the caller's role may not use the method or one of the values.
	Forbidden ErrorCode = "forbidden"
	// UnknownMethod means that this version of the node lacks the method.
	UnknownMethod ErrorCode = "unknown-method"
	// NotFound means that no volume or VM has the name.
	NotFound ErrorCode = "not-found"
	// AlreadyExists means that a volume, snapshot or VM has the name.
	AlreadyExists ErrorCode = "already-exists"
	// InUse means that a client is attached to the volume, or that the VM has a process.
	InUse ErrorCode = "in-use"
	// NoSpace means that a node's disk cannot hold the volume.
	NoSpace ErrorCode = "no-space"
	// NotPrimary means that the request belongs on the other node.
	NotPrimary ErrorCode = "not-primary"
	// Unavailable means that the same request may succeed later. A part of it may have taken effect.
	Unavailable ErrorCode = "unavailable"
	// Failed is the code of every other error.
	Failed ErrorCode = "failed"
)

type codedError struct {
	error
	code ErrorCode
}

func (e *codedError) Unwrap() error { return e.error }

// Errorf is fmt.Errorf for an error with code.
func Errorf(code ErrorCode, format string, arguments ...any) error {
	return &codedError{fmt.Errorf(format, arguments...), code}
}

// NewNotPrimaryError refuses a request on node, which is the secondary.
func NewNotPrimaryError(node block.NodeID) error {
	return Errorf(NotPrimary, "node %s is the secondary: run this command on node %s", node, node.Peer())
}

// GetErrorCode returns the code of the outermost result of Errorf in err. Without one, it returns Failed and false.
func GetErrorCode(err error) (code ErrorCode, hasCode bool) {
	if coded, isCoded := errors.AsType[*codedError](err); isCoded {
		return coded.code, true
	}
	return Failed, false
}
