# L126: the primary calls the pair healthy while the secondary's image is unlinked

**Found by** a model that tested the operator's tools.

**How it showed.** The secondary's open image was replaced by a rename. Only its own `status` said so. The runbook for maintenance checks the primary, so the switchover ran, and the former secondary served alone into the unlinked file. Its next restart lost those writes.

**Cause.** The fault was not in the health that each message carries, and a switchover did not look at it.

**Fix.** The health names the image. The primary's `status` has a problem, and `switchover` is refused on both nodes.

**The same after a takeover.** That fix left the secondary free to take over from a dead primary, since its open file is then the only copy. A model that wrote none of the code then showed the loss: the survivor acknowledged 100 blocks into the unlinked file, and its stop lost them all.
Now a node checks its paths before it serves alone, and fails each write to such a volume while it has no peer. Reads go on, and the excluded node still has every acknowledged write. Copying the open file at the stop was rejected, since a crash would still lose it.

**Cost.** That volume's guest gets I/O errors while the pair is degraded.

**Left.** A node that already serves alone looks at its paths only every 10 s. Writes that are in flight when it loses its peer are still acknowledged.

**Tests.** `TestPrimaryKnowsThatSecondarysImageIsUnlinked`, and `TestSoleNodeAcknowledgesNoWriteToUnlinkedImage`, which fails without the second fix.
