# S122: the quarantine fills the primary's data directory

**Found by** a model that tested the fix of K16's loss by `accept-image`.

**How it showed.** The secondary was rebuilt on a used disk, while the primary had 200 MiB free. The foreign bytes filled that space, a guest's write to a sparse volume failed, and the primary was excluded.

**Cause.** The quarantine knew only its limit of 256 MiB. Keeping the bytes of an accepted image made that reachable in an ordinary rebuild.

**Fix.** It takes no more than the space that it leaves free.

**Cost.** On a nearly full disk it keeps less, and the repairs that must keep their bytes wait earlier.

**Test.** `TestQuarantineLeavesHalfOfTheFreeSpace`.
