package fdstore

import (
	"encoding/json"
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/platform/socket"
)

// Each operation is one packet of JSON. A packet that has been sent outlives its sender, with its file descriptors.
const (
	network        = "unixpacket"
	maxPacketSize  = 16 << 10
	maxPacketFDs   = 8
	requestTimeout = 5 * time.Second
)

// sendOperations fails if a packet waits for longer than timeout, unless that is 0.
func sendOperations(conn *net.UnixConn, timeout time.Duration, operations ...operation) error {
	for _, op := range operations {
		if timeout > 0 {
			_ = conn.SetWriteDeadline(time.Now().Add(timeout)) // Fails only if conn is closed.
		}
		packet, err := json.Marshal(op)
		if err != nil {
			return err
		}
		if _, _, err := conn.WriteMsgUnix(packet, unix.UnixRights(op.FDs...), nil); err != nil {
			return err
		}
	}
	return nil
}

// receiveOperations passes operations to handle until endReply, or until an error. That is io.EOF if the sender has closed conn.
func receiveOperations(conn *net.UnixConn, handle func(operation) error) error {
	packet, control := make([]byte, maxPacketSize), make([]byte, unix.CmsgSpace(4*maxPacketFDs))
	for {
		length, controlLength, flags, _, err := conn.ReadMsgUnix(packet, control)
		if err != nil {
			return err
		}
		var op operation
		op.FDs, err = socket.ParseRights(control[:controlLength])
		if flags&(unix.MSG_TRUNC|unix.MSG_CTRUNC) != 0 {
			err = errors.New("a packet is too large, or the process has no file descriptors left")
		}
		if err = errors.Join(err, json.Unmarshal(packet[:length], &op)); err != nil || op.Kind == endReply {
			socket.CloseFDs(op.FDs)
			return err
		}
		if err := handle(op); err != nil {
			return err
		}
	}
}
