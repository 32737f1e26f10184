package simulation

import (
	"testing"

	"twindisk/internal/base/block"
)

func TestFullSoleNodeDiscardsPartOfWrite(t *testing.T) {
	for name, test := range map[string]struct {
		request     block.Request
		repeatCount int
	}{
		"FUA":       {block.Request{Offset: block.Size, Length: 3 * block.Size, FUA: true}, 1},
		"unaligned": {block.Request{Offset: block.SectorSize, Length: 3 * block.Size}, 1},
		"repeated":  {block.Request{Offset: block.Size, Length: 3 * block.Size}, 600},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.writeAloneBeforeFaults(imageFaults["full disk"])
				c.RunFor(commitTime)
				for range test.repeatCount {
					request := test.request
					request.Op = block.OpZero
					requireNoError(c.execute(coldVolume, &request))
				}
				c.requireColdWriteReadable()
				c.cutPower(c.primary)
				c.start(c.primary)
				c.awaitSoleServer(c.primary, recoveryTimeout)
				c.requireColdWriteReadable()
				c.requireRecovery()
			})
		})
	}
}
