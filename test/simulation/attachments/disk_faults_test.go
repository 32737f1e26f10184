package attachments

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
)

func TestVMContinuesWhileItsNodesDiskHangs(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, p *process) {
		end := findFault("disk-hang").begin(s, nodeA)
		p.submitBurst(40)
		write := p.disks[0].submitRequest(block.OpWrite, 0, block.Size)
		require(s.RunUntil(10*time.Second, func() bool { return !p.hasRequests() }), "no-recovery: requests wait for the disk")
		requireNoError(p.waitForRequest(write))
		requireNoError(p.runRequest(block.OpWrite))
		require(s.getPrimary() == nodeB, "the role has stayed")
		end()
		s.requireNoRestart(p)
	})
}
