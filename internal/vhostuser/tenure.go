package vhostuser

import (
	"errors"
	"fmt"
	"os"
)

// A front end is served only once it is known to belong to the current tenure.
// The stamp of its in-flight region normally decides that. But QEMU discards the
// region whenever the guest resets the device, so a front end without one needs
// other evidence:
//
//   - It reads the configuration space before it starts a queue. QEMU does that
//     on its first connection and never on a reconnection, so this is a new VM.
//   - Or the attachment record names its process and this tenure. A stale VM has
//     held its process ID since before the tenure, so that ID cannot be recorded.

// AttachmentSuffix is appended to Options.Path to name the attachment record. The
// record outlives the Server, and may be removed with the volume.
const AttachmentSuffix = ".attachment"

var (
	errStaleTenure   = errors.New("the VM attached before the last failover, and must be restarted")
	errUnknownTenure = errors.New("the front end neither read the configuration nor attached in this tenure: the VM must be restarted")
)

func (c *connection) formatAttachment() string {
	return fmt.Sprintf("tenure=%x pid=%d\n", c.options.Tenure, c.peerPID)
}

// checkAttachmentRecord accepts a process that has already attached in this tenure.
// The ID of a process in an unrelated PID namespace is 0, which identifies nothing.
func (c *connection) checkAttachmentRecord() {
	record, err := os.ReadFile(c.options.Path + AttachmentSuffix)
	c.isCurrent.Store(err == nil && c.peerPID != 0 && string(record) == c.formatAttachment())
}

// markCurrent records that the front end belongs to this tenure. The record needs
// no sync, because no front end survives a power loss.
func (c *connection) markCurrent() {
	if c.isCurrent.Swap(true) {
		return
	}
	if err := os.WriteFile(c.options.Path+AttachmentSuffix, []byte(c.formatAttachment()), 0o600); err != nil {
		c.options.Logger.Warn("cannot record the attachment: the VM is refused if it resets its disk during a daemon restart", "error", err)
	}
}

func (c *connection) requireCurrent() error {
	if !c.isCurrent.Load() {
		return errUnknownTenure
	}
	return nil
}
