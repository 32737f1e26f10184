package transport

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// SentinelCount is the number of connections of a SentinelHolder. At most one of their threads is the last to exit.
const SentinelCount = 2

// SentinelHolder keeps idle connections, the sentinels, whose end tells the peer at once that this process was killed.
//
// The last thread of a process destroys its AIO context and its address space, which takes about 100 ms, and only then
// closes the shared descriptors. So each sentinel belongs to a thread with a descriptor table of its own.
type SentinelHolder struct {
	// senders pass descriptors to the threads.
	senders [SentinelCount]*os.File
}

// StartSentinelHolder must precede the opening of any file that the process closes later, because
// the threads keep a copy of each open descriptor until the process exits.
func StartSentinelHolder() (*SentinelHolder, error) {
	holder := &SentinelHolder{}
	for index := range holder.senders {
		fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
		if err == nil {
			err = unix.SetNonblock(fds[0], true)
		}
		if err != nil {
			return nil, fmt.Errorf("create a socket pair: %w", err)
		}
		// A non-blocking file starts Go's network poller, whose descriptors the runtime needs on every thread.
		holder.senders[index] = os.NewFile(uintptr(fds[0]), "sentinel sender")
		unshared := make(chan error)
		go runSentinelThread(fds[1], unshared)
		if err := <-unshared; err != nil {
			slog.Warn("the peer will notice a crash of this process late: close_range needs Linux 5.9", "error", err)
			continue
		}
		_ = unix.Close(fds[1]) // The thread has its copy.
	}
	return holder, nil
}

// Hold takes connection, which a TCPNetwork has accepted, and closes the previous sentinel with the same index.
func (h *SentinelHolder) Hold(index int, connection Connection) {
	defer connection.Close()
	rights := unix.UnixRights(connection.(*tcpConnection).fd)
	if err := unix.Sendmsg(int(h.senders[index].Fd()), []byte{0}, rights, nil, unix.MSG_DONTWAIT); err != nil {
		slog.Warn("cannot keep a sentinel connection", "error", err)
	}
}

// runSentinelThread keeps the latest descriptor that has arrived on receiverFD.
func runSentinelThread(receiverFD int, unshared chan<- error) {
	runtime.LockOSThread() // No other goroutine may ever run on this thread.
	if unix.Gettid() == unix.Getpid() {
		// /proc/self/fd shows the table of the main thread. The lock keeps the second attempt off that thread.
		defer runtime.UnlockOSThread()
		result := make(chan error)
		go runSentinelThread(receiverFD, result)
		unshared <- <-result
		return
	}
	unshared <- unix.CloseRange(math.MaxUint32, math.MaxUint32, unix.CLOSE_RANGE_UNSHARE)
	var heldFDs []int
	for {
		fds, err := receiveDescriptors(receiverFD)
		if errors.Is(err, unix.EINTR) {
			continue
		}
		for _, fd := range heldFDs {
			_ = unix.Close(fd)
		}
		if len(fds) == 0 {
			return
		}
		heldFDs = fds
	}
}

// receiveDescriptors waits for one message.
func receiveDescriptors(receiverFD int) ([]int, error) {
	control := make([]byte, unix.CmsgSpace(4))
	_, controlLength, _, _, err := unix.Recvmsg(receiverFD, make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
	if err != nil {
		return nil, err
	}
	messages, err := unix.ParseSocketControlMessage(control[:controlLength])
	if err != nil || len(messages) == 0 {
		return nil, err
	}
	return unix.ParseUnixRights(&messages[0])
}
