# L48: `verify run` skipped an offline volume

**Found by** a model that tested the disks.

**How it showed.** The primary ran without one image. `verify run` said that the copies match, and reset the age of the oldest uncompared block.

**Cause.** The list of volumes for scans omits offline ones, and the commands took it for all volumes.

**Fix.** `verify run` and `repair` list an offline volume's part of their range as `unverifiable`, and such a run does not count as a cycle. It costs nothing.

**Test.** `TestVerifyRunReportsOfflineVolume` in `test/simulation`.

**Rejected.** Listing the volume for all scans and letting them fail. The image check takes a reported range for a checked one, so the peer's image would have passed unread.
