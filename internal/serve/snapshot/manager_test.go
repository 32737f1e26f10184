package snapshot

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/control/admin"
	"twindisk/test/support/blocktest"
)

// TestInterruptedCreationLeavesNoSnapshot interrupts a creation while the second of its two volumes flushes.
func TestInterruptedCreationLeavesNoSnapshot(t *testing.T) {
	for message, interrupt := range map[string]func(m *Manager, cancel func()) (flushErr error){
		"the volume failed a flush": func(*Manager, func()) error { return block.ErrUnavailable },
		"context canceled":          func(_ *Manager, cancel func()) error { cancel(); return nil },
		"it was deleted": func(m *Manager, _ func()) error {
			m.Delete(admin.SnapshotSpec{Volumes: []string{"first"}, Name: "s"})
			return nil
		},
	} {
		t.Run(message, func(t *testing.T) {
			group, err := eventloop.NewGroup()
			require.NoError(t, err)
			defer group.Close()
			loop := group.NewLoop()
			m, second := NewManager(t.TempDir(), loop, slog.New(slog.DiscardHandler)), blocktest.NewMemoryDevice(loop, 1<<20)
			m.AddVolume("first", loop, blocktest.NewMemoryDevice(loop, 1<<20), &fakeBitmaps{})
			m.AddVolume("second", loop, second, &fakeBitmaps{})
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			second.SetHook(func(_ *block.Request, complete func(error)) {
				go func() { complete(interrupt(m, cancel)) }()
			})
			spec := admin.SnapshotSpec{Volumes: []string{"first", "second"}, Name: "s", Track: true}
			_, err = m.Create(ctx, spec)
			require.ErrorContains(t, err, message)
			require.Empty(t, m.List())
			require.Empty(t, m.ListBitmaps())
			_, err = m.Open("first", "s")
			require.ErrorContains(t, err, "has no snapshot")

			second.SetHook(nil)
			created, err := m.Create(t.Context(), spec)
			require.NoError(t, err)
			require.Equal(t, created, m.List())
			require.Len(t, m.ListBitmaps(), 2)
			m.RemoveVolume("first")()
			m.RemoveVolume("second")()
			require.Empty(t, m.List())
		})
	}
}

func TestRepairFailsAndRefusesSnapshotsOfItsVolumes(t *testing.T) {
	for repairedName, expectedOtherState := range map[string]admin.SnapshotState{"first": admin.SnapshotReady, "": admin.SnapshotFailed} {
		group, err := eventloop.NewGroup()
		require.NoError(t, err)
		t.Cleanup(func() { group.Close() })
		loop := group.NewLoop()
		m := NewManager(t.TempDir(), loop, slog.New(slog.DiscardHandler))
		names := []string{"first", "second"}
		for _, name := range names {
			m.AddVolume(name, loop, blocktest.NewMemoryDevice(loop, 1<<20), &fakeBitmaps{})
			t.Cleanup(func() { m.RemoveVolume(name)() })
		}
		_, err = m.Create(t.Context(), admin.SnapshotSpec{Volumes: names, Name: "before"})
		require.NoError(t, err)

		end := m.BeginRepair(repairedName)
		m.ListBitmaps() // It runs on the loop, as the repair would.
		require.Equal(t, admin.SnapshotFailed, m.List()[0].State)
		require.Equal(t, expectedOtherState, m.List()[1].State)
		spec := admin.SnapshotSpec{Volumes: names[:1], Name: "after"}
		_, err = m.Create(t.Context(), spec)
		require.ErrorContains(t, err, "is changing volume first")

		end()
		_, err = m.Create(t.Context(), spec)
		require.NoError(t, err)
	}
}
