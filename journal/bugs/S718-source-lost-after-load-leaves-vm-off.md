# S718: a VM stayed off if its source died at the end of a migration

**Fixed.** Found by a model that wrote none of the code.

The destination had loaded the save IDs, but not all of the state. Under libvirt the VM became `off`. Under `qemu-vms` it stayed `migrating`.

**Cause:** the destination claimed its volumes after the takeover, so it was no longer stray. libvirt later destroyed the transient domain without a reason, which counted as a power-off. Plain QEMU waited without a timeout.

**Fix:** `libvirt-domains` records `stopped` for as long as it sees a domain migrate. `qemu-vms` ends a destination whose monitor still says `inmigrate`, and whose connection has received nothing for 30 s.
The node does not kill a VM that has claimed, because that may be the only copy of its memory.

**Tests:** `TestDomainThatEndsAsADestinationMayStartAgain`, with a stub for `virsh domstate`, and `TestDestinationWithASilentSourceEnds`.

**Cost:** that VM restarts after about 30 s. A guest that powers off between its arrival and the next check boots once more.

**Left:** during its TLS handshake, QEMU 7.2 does not answer its monitor. The first version of the second test ran into that. A source that dies just then still leaves its destination to the node's own rule.
