package peer_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
	"twindisk/internal/control/peer"
	"twindisk/test/simulation/world"
	"twindisk/test/support/peertest"
)

type document struct {
	Text  string
	Files []*file
}

type file struct {
	Content []byte `json:"-"`
}

func (f *file) Encode() []byte { return f.Content }

func (f *file) UnmarshalBinary(content []byte) error {
	f.Content = content
	return nil
}

func (d document) ListAttachments() (attachments []peer.Attachment) {
	for _, f := range d.Files {
		attachments = append(attachments, f)
	}
	return attachments
}

var (
	echoProcedure    = peer.Procedure[document, document]{Name: "echo", IsLarge: true}
	textNotification = peer.Notification[string]{Name: "text"}
)

type echoFixture struct {
	*fixture
	handledCount int
	textSizes    []int
}

func connectEcho(t *testing.T, seed uint64, config world.Config) *echoFixture {
	f, registry := &echoFixture{fixture: &fixture{World: world.New(seed, config)}}, &peer.Registry{}
	echoProcedure.Handle(registry, func(_ *task.Task, _ *peer.Connection, request document) (document, error) {
		f.handledCount++
		return request, nil
	})
	textNotification.Handle(registry, func(_ *peer.Connection, text string) { f.textSizes = append(f.textSizes, len(text)) })
	f.primary, f.secondary = peertest.Connect(t, f.World, &peer.Registry{}, registry)
	f.RunFor(time.Second)
	f.primary.CloseErrors, f.secondary.CloseErrors = nil, nil
	return f
}

func (f *echoFixture) drawDocument(textSize int, fileSizes ...int) document {
	result := document{Text: strings.Repeat("\n", textSize)}
	for _, size := range fileSizes {
		content := make([]byte, size)
		for index := range content {
			content[index] = byte(f.Random.Uint32())
		}
		result.Files = append(result.Files, &file{content})
	}
	return result
}

func (f *echoFixture) requireEcho(t *testing.T, caller *task.Task, request document) {
	reply, err := echoProcedure.Call(caller, f.primary.Connection(), request)
	require.NoError(t, err)
	require.True(t, request.Text == reply.Text)
	require.Len(t, reply.Files, len(request.Files))
	for index, expected := range request.Files {
		require.True(t, bytes.Equal(expected.Content, reply.Files[index].Content), "attachment %d", index)
	}
}

func TestConcurrentCallsOfAnySizeArriveIntact(t *testing.T) {
	for seed := range uint64(4) {
		f := connectEcho(t, seed, world.DefaultConfig())
		requests := []document{
			f.drawDocument(0), f.drawDocument(1 << 20), f.drawDocument(1, 0, 3, 0), f.drawDocument(0, 64<<10, 0, 64<<10-1, 1, 3<<20, 0),
			f.drawDocument(40_000, make([]int, 3000)...),
		}
		f.primary.RunTask(t, func(parent *task.Task) {
			_ = task.ForEach(parent, requests, len(requests), func(caller *task.Task, request document) error {
				f.requireEcho(t, caller, request)
				return nil
			})
		})
		f.requireOpenFor(t, time.Second)
	}
}

func TestHeartbeatsAndSmallCallsPassALongTransfer(t *testing.T) {
	config := world.DefaultConfig()
	config.NetworkDelay = world.Delay{Min: 20 * time.Millisecond, Max: 30 * time.Millisecond}
	f := connectEcho(t, 1, config)
	large := f.drawDocument(0, 8<<20)
	f.primary.RunTask(t, func(parent *task.Task) {
		var group task.Group
		startedAt := f.Now()
		group.Go(parent, 1, func(caller *task.Task) error {
			f.requireEcho(t, caller, large)
			return nil
		})
		parent.Sleep(100 * time.Millisecond)
		f.requireEcho(t, parent, document{})
		require.Equal(t, 1, f.handledCount)
		require.NoError(t, group.Wait(parent))
		require.Greater(t, f.Now()-startedAt, 4*peertest.PeerTimeout)
	})
	f.requireOpenFor(t, time.Second)
}

func TestEndOfConnectionEndsATransfer(t *testing.T) {
	f := connectEcho(t, 1, world.DefaultConfig())
	c, request := f.primary.Connection(), f.drawDocument(0, 8<<20)
	f.primary.RunTask(t, func(caller *task.Task) {
		f.primary.Scheduler.After(3*time.Millisecond, func() { c.Close(errInjected) })
		_, err := echoProcedure.Call(caller, c, request)
		require.ErrorIs(t, err, errInjected)
	})
	f.RunFor(time.Second)
	require.Zero(t, f.handledCount)
}

func TestLargeNotificationsKeepTheirOrder(t *testing.T) {
	f, sizes := connectEcho(t, 1, world.DefaultConfig()), []int{1, 3 << 20, 2, 100_000, 3}
	f.primary.RunTask(t, func(*task.Task) {
		for _, size := range sizes {
			textNotification.Send(f.primary.Connection(), strings.Repeat("x", size))
		}
	})
	f.requireOpenFor(t, time.Second)
	require.Equal(t, sizes, f.textSizes)
}
