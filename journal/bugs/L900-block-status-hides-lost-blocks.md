# L900: block status called lost blocks zeros

**Fixed.** Found by two models that wrote none of the code, as L900 and L940.

A block whose read failed with `no-good-copy` was listed as zeros if the image had a hole there. So `backup create` stored zeros for flushed data and succeeded, and `backup prune` then deleted the last good backup.
`qemu-img convert` and snapshots trust the same list, and `backup restore --in-place` skipped such blocks, and left them unreadable. It takes a damaged image and a rejoin, or lost checkpoints and a forced promotion.

**Cause:** a lost checksum has two encodings: `Lost`, and `Unknown` in a bad block. `Replica.MapData` knew only the first, and only one of its three callers added the second.
By reading, a secondary that was a resync's source omitted its bad blocks too, so the primary accepted them as zeros.

**Fix:** `Replica.MapData` lists every bad block, except for the target of a resync. A target that has lost its checksums would otherwise make the resync read all its holes.

**Test:** `TestLostBlocksInHolesFailBackupAndAreRestored`, which fails without the fix. The secondary's case has no test of its own.
