package vhostuser

import "errors"

// A front end is served only once the attachment.Registry has granted it the volume. The
// stamp of its in-flight region normally proves that. But QEMU discards the region whenever
// the guest resets the device, so a front end without one needs other evidence:
//
//   - It reads the configuration space before it starts a queue. QEMU does that
//     on its first connection and never on a reconnection, so this is a new VM.
//   - Or the registry names its process as the owner.

var errNotGranted = errors.New("the front end neither read the configuration nor owns the volume: the VM must be restarted")

func (c *connection) requireGrant() error {
	if !c.session.IsGranted() {
		return errNotGranted
	}
	return c.acquireGrant()
}
