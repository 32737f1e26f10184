package verify

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The block is damaged just after its comparison, and the volumes change at any time before the next one.
func TestChangeOfVolumesDelaysNoComparisonBeyondThePeriod(t *testing.T) {
	const stepCount = 8
	for name, change := range map[string]func(f *fixture){
		"later volume is deleted":    func(f *fixture) { f.volumes = f.volumes[:2] },
		"other volumes are deleted":  func(f *fixture) { f.volumes = f.volumes[1:2] },
		"earlier volume grows":       func(f *fixture) { f.volumes[0].BlockCount *= 100 },
		"earlier volume is inserted": func(f *fixture) { f.insertVolume(Volume{ID: 1, Name: "new", BlockCount: 20 * volumeBlockCount}) },
	} {
		t.Run(name, func(t *testing.T) {
			for _, index := range []int64{0, volumeBlockCount - 1} {
				for step := range stepCount {
					f := newFixture(t)
					volume := f.volumes[1]
					f.startScheduler()
					require.True(t, f.RunUntil(testPeriod, func() bool { return volume.compared.Contains(index) }))
					volume.damaged.Add(makeRange(index, 1))
					delay := getPlannedCycle(testPeriod) * time.Duration(step) / stepCount
					f.RunFor(delay)
					change(f)
					require.True(t, f.RunUntil(testPeriod-delay, volume.damaged.IsEmpty), "block %d, with the change after %v", index, delay)
				}
			}
		})
	}
}

func (f *fixture) insertVolume(volume Volume) {
	f.volumes = slices.Insert(f.volumes, 0, &fakeVolume{Volume: volume})
}
