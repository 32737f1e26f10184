package export

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/task"
)

// fixture is an Exporter whose Frontend blocks in ApplyExports until the test receives from appliedSets.
type fixture struct {
	*Exporter
	loop        *eventloop.Loop
	appliedSets chan Set
}

func (f *fixture) ApplyExports(set Set) { f.appliedSets <- set }

func (f *fixture) RemoveExport(name string) error {
	if name == "attached" {
		return errors.New("a client is attached")
	}
	return nil
}

func newFixture(t *testing.T) *fixture {
	group, err := eventloop.NewGroup()
	require.NoError(t, err)
	t.Cleanup(group.Close)
	loop := group.NewLoop()
	t.Cleanup(loop.Close)
	f := &fixture{loop: loop, appliedSets: make(chan Set)}
	f.Exporter = NewExporter(task.NewScheduler(loop), f, func() {})
	return f
}

func (f *fixture) runTask(t *testing.T, body func(*task.Task) error) error {
	result := make(chan error, 1)
	f.loop.Post(func() { f.scheduler.Go(func(running *task.Task) { result <- body(running) }) })
	select {
	case err := <-result:
		return err
	case <-time.After(time.Minute):
		t.Fatal("the task did not finish")
		return nil
	}
}

func (f *fixture) waitUntilApplied(t *testing.T) {
	require.NoError(t, f.runTask(t, func(running *task.Task) error { f.WaitUntilApplied(running); return nil }))
}

func TestOnlyTheLatestPendingSetIsApplied(t *testing.T) {
	f := newFixture(t)
	f.loop.Call(func() {
		for term := range uint64(3) {
			f.SetDesired(Set{PromotionTerm: term + 1})
		}
	})
	require.EqualValues(t, 1, (<-f.appliedSets).PromotionTerm)
	require.EqualValues(t, 3, (<-f.appliedSets).PromotionTerm)
	f.waitUntilApplied(t)

	f.loop.Call(func() { f.SetDesired(Set{PromotionTerm: 3, Term: 9}) })
	f.waitUntilApplied(t) // It would block if a change of Term alone were applied.
}

func TestRemovedVolumeIsNotExportedAgain(t *testing.T) {
	f := newFixture(t)
	f.loop.Call(func() {
		f.SetDesired(Set{PromotionTerm: 1, Volumes: []Volume{{Description: Description{Name: "attached"}}, {Description: Description{Name: "idle"}}}})
	})
	<-f.appliedSets
	require.Error(t, f.runTask(t, func(running *task.Task) error { return f.RemoveVolume(running, "attached") }))
	require.NoError(t, f.runTask(t, func(running *task.Task) error { return f.RemoveVolume(running, "idle") }))
	expected := Set{PromotionTerm: 1, Volumes: []Volume{{Description: Description{Name: "attached"}}}}
	require.Equal(t, expected, f.GetDesired())
	require.Equal(t, expected, f.GetApplied())
}
