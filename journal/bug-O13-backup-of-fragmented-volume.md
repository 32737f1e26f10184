# O13: backup of fragmented volume

**Found by** a model that tested an earlier release. **State:** open. No fix has been tried.

**How it shows.** The backup of a fragmented volume is so slow that its snapshot can run out of space.

**Cause,** from reading the code. Each query of block status lists 1 GiB, although the client asks for one extent.

**Next step.** List only as much as the reply needs.

**Test.** The expected failure `O13-backup-of-fragmented-volume.py` in `test/knownbugs/scripts`.
