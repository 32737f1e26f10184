package campaign

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"syscall"

	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/test/history"
)

func (p *pair) drawBool() bool  { return p.random.IntN(2) == 0 }
func (p *pair) drawNode() *node { return p.nodes[p.random.IntN(2)] }

func (p *pair) drawStopSignal() syscall.Signal {
	return []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}[p.random.IntN(2)]
}

func (p *pair) startNodes(nodes ...*node) {
	p.haveBothLostPower = false
	for _, server := range nodes {
		p.check(server.peer.peerProxy.Listen())
		p.startProcess(&server.process)
	}
}

// stopNodes stops nodes at the same time. Their peers' new connections are then refused.
func (p *pair) stopNodes(signal syscall.Signal, nodes ...*node) {
	p.stopNodesSilently(signal, nodes...)
	for _, server := range nodes {
		server.peer.peerProxy.Refuse()
	}
}

// stopDaemons stops the processes of nodes at the same time. Their unsynced writes remain.
func (p *pair) stopDaemons(signal syscall.Signal, nodes ...*node) {
	p.hasLostPower = false
	var stops sync.WaitGroup
	for _, server := range nodes {
		stops.Go(func() { p.stopProcess(&server.process, signal) })
	}
	stops.Wait()
}

// stopNodesSilently turns three of four kills into power losses, if the options ask for those.
func (p *pair) stopNodesSilently(signal syscall.Signal, nodes ...*node) {
	p.stopDaemons(signal, nodes...)
	if p.options.PowerLoss && signal == syscall.SIGKILL && p.random.IntN(4) > 0 {
		p.losePower(nodes...)
	}
}

// reconfigureNode restarts server with settings, and waits until the pair is in sync.
func (p *pair) reconfigureNode(server *node, settings *config.Node) {
	p.crashNodes(syscall.SIGTERM, server)
	p.runStep("save the configuration of "+server.name, func(context.Context) error { return config.Save(server.configPath, settings) })
	p.startNodes(server)
	p.waitUntilInSync()
}

// cutFrom silently holds back what sender sends to its peer.
func (p *pair) cutFrom(senders ...*node) {
	for _, sender := range senders {
		p.logger.Info("cut the link from " + sender.name)
		sender.peerProxy.SetBlocked(ToTarget, true)
		sender.peer.peerProxy.SetBlocked(FromTarget, true)
	}
}

func (p *pair) cutLink() { p.cutFrom(p.nodes[:]...) }

func (p *pair) setLossRate(rate float64) {
	p.logger.Info("set the loss rate of the link", "rate", rate)
	for _, server := range p.nodes {
		server.peerProxy.SetLossRate(rate)
	}
}

// disturbConnection calls disturb with one connection between the nodes. Most of them are lanes.
func (p *pair) disturbConnection(disturb func(*connection)) {
	var candidates []*connection
	p.waitUntil("the nodes have a connection", func(context.Context) error {
		if candidates = append(p.nodes[0].peerProxy.listConnections(), p.nodes[1].peerProxy.listConnections()...); len(candidates) == 0 {
			return errors.New("the proxies have no connection")
		}
		return nil
	})
	if p.ctx.Err() == nil {
		index := p.random.IntN(len(candidates))
		p.logger.Info("disturb one connection", "index", index)
		disturb(candidates[index])
	}
}

// cutWitness cuts nodes off the witness, or with only FromTarget loses just its replies.
func (p *pair) cutWitness(directions []Direction, nodes ...*node) {
	for _, server := range nodes {
		p.logger.Info("cut the witness connection of "+server.name, "directions", directions)
		for _, direction := range directions {
			server.witnessProxy.SetBlocked(direction, true)
		}
	}
}

var bothDirections = []Direction{ToTarget, FromTarget}

// restoreNetwork ends every cut. The bytes held back either arrive late or are lost.
func (p *pair) restoreNetwork() {
	losesBytes := p.drawBool()
	p.logger.Info("restore the network", "reset_connections", losesBytes)
	for _, proxy := range p.proxies {
		if losesBytes {
			proxy.Reset()
		}
		proxy.SetBlocked(ToTarget, false)
		proxy.SetBlocked(FromTarget, false)
	}
}

// switchOver is repeated only if an unplanned exclusion has made a node refuse it before its start.
func (p *pair) switchOver() {
	target := p.drawNode()
	p.runCommand("switch over through "+target.name, func(ctx context.Context) error {
		err := target.admin.Switchover(ctx, admin.RestartVMs)
		if err != nil && err.Error() != admin.ErrSwitchoverUnavailable.Error() {
			p.check(fmt.Errorf("switch over through %s: %w", target.name, err))
		}
		return err
	})
}

// damageBlocks overwrites up to four blocks within a range of an image of server, or
// flips one bit there. It spares the blocks that an outstanding write may replace.
func (p *pair) damageBlocks(server *node, offset, length int64) {
	// On an overloaded machine a node may have been excluded. A block then has no second copy to repair it from.
	p.waitUntilInSync()
	volume := p.load.volumes[p.random.IntN(len(p.load.volumes))]
	blockCount, flipsOneBit := 1+p.random.Int64N(4), p.random.IntN(3) == 0
	firstBlock := offset/history.BlockSize + p.random.Int64N(length/history.BlockSize-blockCount+1)
	busyBlocks := volume.checker.ListBusyBlocks()
	for block := firstBlock; block < firstBlock+blockCount; block++ {
		if busyBlocks[block] {
			continue
		}
		damage := history.Damage{Volume: volume.name, Node: server.name, Offset: block * history.BlockSize}
		p.expected.Injected = append(p.expected.Injected, damage)
		p.runStep(fmt.Sprintf("damage %+v", damage), func(context.Context) error {
			return damageBlock(server.config.ImagePath(volume.name), damage.Offset, flipsOneBit, p.random)
		})
	}
}

func damageBlock(path string, offset int64, flipsOneBit bool, random *rand.Rand) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	block := make([]byte, history.BlockSize)
	if _, err := file.ReadAt(block, offset); err != nil {
		return err
	}
	if flipsOneBit {
		block[random.IntN(len(block))] ^= 1 << random.IntN(8)
	} else {
		for index := range block {
			block[index] = byte(random.Uint32())
		}
	}
	_, err = file.WriteAt(block, offset)
	return errors.Join(err, file.Sync())
}
