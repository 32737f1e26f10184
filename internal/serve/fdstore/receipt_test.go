package fdstore

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/platform/socket"
)

func TestResponseOfAKilledProcessIsFinishedOnce(t *testing.T) {
	const request, reply = "request", "reply"
	for finishedStepCount, name := range []string{"received", "consumed", "sent"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			clientFD := f.addConnection("vm")
			receiptFD, err := createReceipt()
			require.NoError(t, err)
			fd, buffer := f.connections["vm"].socket.FDs[0], make([]byte, 100)
			_, err = unix.Write(clientFD, []byte(request))
			require.NoError(t, err)
			require.NoError(t, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF, len(request)))
			if finishedStepCount > 0 {
				require.NoError(t, consumeInput(fd, len(request)))
			}
			if finishedStepCount > 1 {
				require.NoError(t, sendOnce(fd, []byte(reply), nil, receiptFD))
			}

			f.mutex.Lock()
			f.abandonProcess(unix.ESRCH)
			f.applyOperations(operation{Kind: commitUpdate, Name: "vm", Item: Item{Data: []byte(reply), FDs: []int{receiptFD}}, MessageLength: len(request)})
			f.mutex.Unlock()
			require.Equal(t, socket.NotHungUp, socket.PollHangUp(clientFD))
			length, _, err := unix.Recvfrom(clientFD, buffer, unix.MSG_DONTWAIT)
			require.NoError(t, err)
			require.Equal(t, reply, string(buffer[:length]))
			f.exchangeMessage(clientFD, nil)
		})
	}
}
