# S103: a node refused the restored backup of its stopped self

**Found by** the script of L12, which began to fail. The second fix of L57 had caused it. **State:** fixed.

**How it showed.** A stopped node's directory was copied, every written block was later overwritten, and the copy was restored without a reboot. The node did not start until `accept-image`.

**Cause.** The run directory extended the restored log, which then named a later state file. Beside unusable metadata the image had to match a checksum, but the table already had those of the later writes.

**Fix.** The exemption of [S79](S79-restored-directory-is-refused.md) also holds if the repaired log makes the metadata unusable.

**Cost.** As in S79, an unrelated file beside such metadata passes for the restored image.

**Test.** `TestRestoreOfStoppedNodeWhoseBlocksAllChangedNeedsNoOperator`.
