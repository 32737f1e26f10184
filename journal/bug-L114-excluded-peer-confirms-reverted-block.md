# L114: An excluded peer's old checksum confirms a block that has gone back (open)

**Found by** a model that tested the fix of L59.

**Symptom.** A sole node writes and flushes. While it is stopped, some of those blocks return to the version that its peer has, and their page in both of its checksum files is damaged.
After both nodes start, the old version is served. There is no report, or a `no-good-copy` that is marked as repaired.

**Cause.** In `recovery.Decide`, any checksum that the peer knows suppresses the `unverified` report, although the block is dirty, so that checksum may be outdated.

**What a fix needs.** The peer's checksum should count only if the block is dirty on neither node, as in `hasOnlyChecksum`. The oracle excuses this case for a degraded pair, and must stop doing so.
No fix was tried.
