# S79: a node refused its own restored data directory

**Found by** the script of an earlier bug, which began to fail. The fix of L57 had caused it. **State:** fixed.

**How it showed.** A running node's metadata and images were copied, every written block was then overwritten, and the copy was restored without a reboot. The node did not start until `volume accept-image`.

**Cause.** L57's fix compares the images of a copied directory with the checksums. But the run directory repairs the restored log, so the checksums were those of the later writes, and no block matched.

**Fix.** A mismatch does not count against the image of a copied directory whose log was repaired in that way. The image stays unchecked, and is repaired from the peer.

**Later changes.** This exempted an unrelated file too, so [L57](L57-unrelated-file-beside-copied-metadata.md) now requires some matching data, or room in the quarantine.

**Test.** `TestRestoreOfRunningNodeWhoseBlocksAllChangedNeedsNoOperator` in `test/volumes` fails without the fix.
