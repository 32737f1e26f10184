package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/rangeset"
)

func TestReplayOfRestoredLogKeepsLaterWrite(t *testing.T) {
	for name, prepare := range map[string]func(*fixture){
		"cold": func(*fixture) {},
		"written before the link ended": func(f *fixture) {
			f.connect()
			f.write(0, 2)
			f.requireSuccess(f.applyFlush)
		},
		"beside an interrupted write": func(f *fixture) {
			f.interruptWrite(0, 1)
			f.restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			prepare(f)
			f.requireSuccess(f.replica.Disconnect)
			f.RunFor(time.Minute)
			oldStamp := f.writeAlone(rangeset.Between(1, 3))
			backup := f.disk.TakeSnapshot()
			f.writeAlone(getBlock(2))
			f.requireSuccess(f.replica.CompleteImage)
			f.host.PowerOff()
			for _, path := range backup.ListPaths() {
				if path != testPaths.Image {
					f.disk.RestoreFile(backup, path)
				}
			}
			f.restart()
			f.requireInImage(2, oldStamp)
			require.Len(t, f.kept, 1)
		})
	}
}
