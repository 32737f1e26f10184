package verify

import (
	"bytes"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
)

func TestRestoredImageIsRepairedDespiteFullQuarantine(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		restored                           block.NodeID
		stopsPeer, reboots, losesDirectory bool
	}{
		"secondary":                 {restored: nodeB, reboots: true},
		"primary":                   {restored: nodeA, reboots: true},
		"both stopped, rebooted":    {restored: nodeB, stopsPeer: true, reboots: true},
		"both stopped":              {restored: nodeB, stopsPeer: true},
		"empty metadata directory":  {restored: nodeB, losesDirectory: true},
		"both stopped, no metadata": {restored: nodeB, stopsPeer: true, losesDirectory: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := pairtest.Start(t, 1, volumeSize)
			p.StopInSync()
			fillQuarantine(t, p, nodeA)
			fillQuarantine(t, p, nodeB)
			p.StartNodes(nodeA, nodeB)
			p.AwaitProven()
			p.MakePrimary(nodeA)
			data, imagePath := writeData(p), p.GetImagePath(test.restored, "vm00")
			if test.stopsPeer {
				p.StopInSync()
			} else {
				p.StopNodes(syscall.SIGTERM, test.restored)
				p.AwaitDegraded(test.restored.Peer())
			}
			if test.reboots {
				p.LosePower(1, test.restored)
			}
			if test.losesDirectory {
				require.NoError(t, os.RemoveAll(p.GetPath(test.restored, "metadata")))
			}
			p.WriteImage(imagePath, 0, pairtest.GenerateData(2, len(data)/2))
			p.StartNodes(test.restored)
			if test.stopsPeer {
				p.StartNodes(test.restored.Peer())
			}
			p.WaitUntil("the image is repaired", func() bool { return bytes.Equal(data, p.ReadImage(imagePath, 0, len(data))) })
		})
	}
}
