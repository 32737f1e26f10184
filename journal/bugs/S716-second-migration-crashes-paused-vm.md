# S716: the second migration of a paused domain crashed its QEMU

**Fixed.** Found by a model that wrote none of the code.

QEMU 7.2 aborted in `bdrv_inactivate_recurse`, and the VM's memory was lost. Rebooting both servers in turn was enough.

**Cause:** under libvirt, a destination activates its block nodes only when it first runs, and QEMU cannot migrate inactive ones.

**Fix:** `libvirt-domains` refuses that migration, and names the remedy. It asks QEMU itself: a device on an inactive node has no permissions in `x-debug-query-block-graph`.
A record of "has run since it arrived" would depend on a check that sees it run. Resuming the domain in the hook would let a paused guest write.

**Test:** `TestDomainThatHasBeenPausedSinceItArrivedKeepsItsProcess`.

**Cost:** such a domain stays on its server until an operator resumes it for a moment, also on a QEMU without the bug. A direct `virsh migrate` still crashes it.
