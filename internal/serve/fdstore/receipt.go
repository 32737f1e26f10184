package fdstore

import (
	"io"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"

	"twindisk/internal/platform/socket"
)

// A receipt is a shared file that holds a multiMessage. sendmmsg(2) stores the number of bytes that it
// has sent there before it returns, so the receipt is right wherever the sender is killed.

// multiMessage is struct mmsghdr.
type multiMessage struct {
	header     unix.Msghdr
	sentLength uint32
}

const receiptSize = int(unsafe.Sizeof(multiMessage{}))

func createReceipt() (int, error) {
	fd, err := unix.MemfdCreate("twindisk-receipt", unix.MFD_CLOEXEC)
	if err != nil {
		return 0, err
	}
	if err := unix.Ftruncate(fd, int64(receiptSize)); err != nil {
		socket.CloseFDs([]int{fd})
		return 0, err
	}
	return fd, nil
}

// sendOnce sends the non-empty data with fds, unless the receipt receiptFD shows an earlier send. It does not block.
func sendOnce(socketFD int, data []byte, fds []int, receiptFD int) error {
	receipt, err := unix.Mmap(receiptFD, 0, receiptSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Munmap(receipt) }() // Fails only for a slice that Mmap did not return.
	message := (*multiMessage)(unsafe.Pointer(&receipt[0]))
	if message.sentLength == 0 {
		vector, rights := &unix.Iovec{Base: &data[0]}, unix.UnixRights(fds...)
		var pinner runtime.Pinner
		defer pinner.Unpin()
		pinner.Pin(vector)
		pinner.Pin(&data[0])
		pinner.Pin(&rights[0])
		// The garbage collector must not see the pointers of an earlier sender.
		clear(receipt)
		message.header = unix.Msghdr{Iov: vector, Iovlen: 1, Control: &rights[0]}
		vector.SetLen(len(data))
		message.header.SetControllen(len(rights))
		if _, _, errno := unix.Syscall6(unix.SYS_SENDMMSG, uintptr(socketFD), uintptr(unsafe.Pointer(message)), 1, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0); errno != 0 {
			return errno
		}
	}
	if int(message.sentLength) < len(data) {
		return io.ErrShortWrite
	}
	return nil
}
