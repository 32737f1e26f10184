# O62: "Replace a disk" gives up the only good copy of a block

**Found by** a model that tested the operator's tools. It is a remainder of L67.

**How it showed.** The primary had a bad sector that no repair could rewrite, and `status` had a problem for it. Step 1 asked only that the primary serves. After the secondary's disk was replaced, reads of the block failed.

**Cause.** The runbook named only one of the states in which the old disk is still needed. "Replace a server" even erased the disks first.

**Fix.** Step 1 names each such state, and both runbooks keep the old disk until the pair is healthy.

**Test.** None: the fix is prose. The finder's script has the old step in its code, and so still fails.
