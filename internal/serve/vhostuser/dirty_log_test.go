package vhostuser

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

// usedLogPage is where the test front end has its used ring logged. It need not be the ring's own page.
const usedLogPage = 4000

func (e *frontend) setDirtyLog(size int) (log []byte) {
	fd, log := e.createMemory(size)
	require.NoError(e.t, e.call(messageSetLogBase, fd, logDescription{Size: uint64(size)}))
	return log
}

func (e *frontend) setLogging(features uint64, flags uint32) {
	require.NoError(e.t, e.call(messageSetFeatures, noFD, e.features|features))
	require.NoError(e.t, e.call(messageSetVringAddr, noFD, vringAddresses{
		Descriptors: testUserAddress, Available: testUserAddress + availableOffset, Used: testUserAddress + usedOffset, Flags: flags, Log: usedLogPage * 4096,
	}))
}

// takeDirtyPages clears log, after the device has finished its turn.
func (e *frontend) takeDirtyPages(log []byte) (pages []int) {
	e.options.Loop.Call(func() {
		for page := range 8 * len(log) {
			if log[page/8]&(1<<(page%8)) != 0 {
				pages = append(pages, page)
			}
		}
		clear(log)
	})
	return pages
}

func TestDirtyLogHasExactlyTheChangedPages(t *testing.T) {
	e := newFixture(t).attachFrontend()
	const statusPage = firstBufferOffset / 4096
	buffer := testDescriptor{Address: 31*4096 + 512, Length: 2 * block.Size, Flags: descriptorWrite}

	// The first read is in flight when logging starts.
	awaitRequest := e.holdRequests()
	e.submitRequest(typeRead, 0, buffer)
	held := awaitRequest()
	log := e.setDirtyLog(testMemorySize / 4096 / 8)
	e.setLogging(featureLogAll, vringFlagLog)
	e.takeDirtyPages(log)
	e.disk.SetHook(nil)
	held.complete(nil)
	e.awaitCompletion()
	require.Equal(t, []int{statusPage, 31, 32, 33, usedLogPage}, e.takeDirtyPages(log))

	require.Equal(t, statusOK, e.executeRequest(typeWrite, 0, testDescriptor{Address: 50 * 4096, Length: 512}))
	require.Equal(t, statusIOError, e.executeRequest(typeRead, 1<<60, buffer))
	require.Equal(t, []int{statusPage, usedLogPage}, e.takeDirtyPages(log))

	// A new log takes over the marks that it covers.
	require.Equal(t, statusOK, e.executeRequest(typeGetID, 0, testDescriptor{Address: 60*4096 - 1, Length: serialLength, Flags: descriptorWrite}))
	log = e.setDirtyLog(8)
	require.Equal(t, []int{statusPage, 59, 60}, e.takeDirtyPages(log))

	e.setLogging(0, 0)
	require.Equal(t, statusOK, e.executeRequest(typeRead, 0, buffer))
	require.Empty(t, e.takeDirtyPages(log))
}

// QEMU sends the log last when it reconnects during a migration.
func TestRequestsWaitForTheDirtyLog(t *testing.T) {
	e := newFixture(t).attachFrontend()
	e.restartServer()
	e.submitRequest(typeRead, 0, testDescriptor{Address: 31 * 4096, Length: 512, Flags: descriptorWrite})
	e.features |= featureLogAll
	e.connect()
	require.NoError(t, e.startDevice())
	require.Zero(t, e.disk.GetStatistics().Submitted)
	log := e.setDirtyLog(8)
	e.awaitCompletion()
	require.Contains(t, e.takeDirtyPages(log), 31)
}

func TestInvalidLoggingMessagesEndTheConnection(t *testing.T) {
	e := newFixture(t).attachFrontend()
	require.Error(t, e.call(messageSetVringAddr, noFD, vringAddresses{Descriptors: testUserAddress + 4096}))
	e.waitForLog("queue 0 is running")
	fd, _ := e.createMemory(4096)
	for _, description := range []logDescription{{}, {Size: 6}, {Size: 8, FileOffset: 2}, {Size: 8192}} {
		e.connect()
		require.Error(t, e.call(messageSetLogBase, fd, description), description)
	}
}
