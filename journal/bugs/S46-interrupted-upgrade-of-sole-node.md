# S46: a sole node never served after an interrupted upgrade

**Found by** a model that tested the operator's tools. **State:** fixed.

**How it showed.** The first start of the new release on a sole node of 0.2.1 was killed, or failed on a missing image. No later start served without the peer or `promote --force`.

**Cause.** That the node had served alone in this boot was derived from the superblock of format 1, and kept only in memory. The superblock is migrated first,
and the run directory got the fact only after all volumes were converted.

**Fix.** The migrated superblock holds that boot's ID as `standalone_boot`. The first step of the membership stores the run directory, and then a superblock without it. There is no cost.

**Test.** `TestSoleNodeOfFormat1ServesAfterInterruptedUpgrade` in `internal/membership` fails without the fix. The finder's script passes with the kill and with the missing image.
