package pair

import (
	"fmt"
	"slices"

	"twindisk/internal/base/task"
	"twindisk/internal/control/peer"
)

// This file keeps the role from moving to a node whose open image was removed or replaced.

// findUnlinkedImage returns the path of the first such image of this node, or "".
func (p *Pair) findUnlinkedImage() string {
	if index := slices.IndexFunc(p.volumes, func(v *volume) bool { return v.isUnlinked }); index >= 0 {
		return p.volumes[index].imagePath
	}
	return ""
}

// handleCheckImages precedes a handover, which must not rely on the periodic check.
func (p *Pair) handleCheckImages(t *task.Task, _ *session, _ peer.Empty) (peer.Empty, error) {
	p.checkImageLinks(t)
	return peer.Empty{}, p.checkSecondaryImages()
}

// checkSecondaryImages fails if the secondary would serve from an image that its next restart loses.
func (p *Pair) checkSecondaryImages() error {
	secondary, path := p.options.Self, ""
	if !p.machine.IsPrimary() {
		path = p.findUnlinkedImage()
	} else if p.session != nil {
		secondary, path = secondary.Peer(), p.session.GetPeerHealth().UnlinkedImage
	}
	if path == "" {
		return nil
	}
	return fmt.Errorf("%s on node %s was removed or replaced, so that node would lose the writes that it serves alone: move it back, or restart that node", path, secondary)
}
