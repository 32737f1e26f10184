package replication

import (
	"errors"
	"fmt"

	"twindisk/internal/block"
	"twindisk/internal/store"
	"twindisk/internal/task"
	"twindisk/internal/wire"
)

// This file executes the requests of scans and checkpoints, which no guest has issued.

// target selects the nodes that execute a scan's request.
type target uint8

const (
	onLocal target = 1 << iota
	onPeer
)

// errLinkLost fails a scan's request whose link has ended.
var errLinkLost = fmt.Errorf("%w any more", ErrNoLink)

func isLinkError(err error) bool { return errors.Is(err, ErrNoLink) }

// runScanRequest runs a scan's request on the nodes in targets, and returns the payload of the peer's reply.
func (v *Volume) runScanRequest(t *task.Task, targets target, header wire.Header, data []byte) ([]byte, error) {
	if targets&onPeer != 0 && v.link == nil {
		return nil, ErrNoLink
	}
	op := v.newOperation()
	op.header, op.data = header, data
	op.header.Flags |= wire.Unordered
	op.local, op.received, op.peerDone = localDone, targets&onPeer == 0, targets&onPeer == 0
	if targets&onLocal != 0 {
		op.local = localReady
	}
	if op.changesData() {
		v.requireCheckpointSync()
	}
	v.activeCount++
	v.assignSequence(op)
	t.Await(func(resume func()) {
		op.onFinish = func() { v.Defer(resume) }
		if targets&onPeer != 0 {
			v.send(op)
		}
		v.advance(op)
	})
	reply, err := op.reply, op.localErr
	if err != nil && op.peerStatus == wire.StatusNoSpace {
		err = fmt.Errorf("the peer has %w", block.ErrNoSpace)
	}
	v.freeOperation(op)
	v.endActivity()
	if errors.Is(err, block.ErrUnavailable) {
		err = errLinkLost
	}
	return reply, err
}

// syncImage makes the completed writes durable on this node.
func (v *Volume) syncImage(t *task.Task) error {
	_, err := v.runScanRequest(t, onLocal, wire.Header{Type: wire.Sync}, nil)
	return err
}

// answerScan executes a scan's request on the secondary, and returns the payload of the reply.
func (v *Volume) answerScan(t *task.Task, op *operation) ([]byte, error) {
	blocks := op.header.Blocks
	switch op.header.Type {
	case wire.Examine:
		return wire.EncodeStates(v.examineLocal(t, blocks, op.claim.Buffer, op.header.Argument)), nil
	case wire.Fetch:
		content := op.claim.Buffer[:blocks.Count*block.Size]
		return content, v.runOnImage(t, &store.Op{Kind: store.Read, Offset: blocks.First * block.Size, Data: content})
	case wire.Map:
		dataMap, err := v.mapLocal(t, blocks)
		return dataMap.Encode(), err
	default:
		return nil, v.markLost(t, blocks)
	}
}
