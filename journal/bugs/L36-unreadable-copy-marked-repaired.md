# L36: a copy that stayed unreadable was marked as repaired

**Found by** a model that tested the disks.

**How it showed.** Reads of a range of the secondary's image failed, and writes succeeded. The report was `repaired` and the pair healthy, but every read of the range failed after a failover.

**Cause.** A repair counted when its write succeeded.

**Fix.** The written copy is examined again, and must be readable and have the source's digest. That also catches a write which the disk drops. It applies to every overwrite with a report,
and to every overwrite by verify, which resolves earlier reports. A resync's ordinary copies are not read back.

**Cost.** One more read and, on the peer, one more round trip for each repaired range of up to 128 KiB. The write path is unchanged.

**Tests.** `TestUnsuccessfulRepairStaysUnrepaired/unreadable_after_the_write` and `/dropped_write` in `test/simulation`.

**Rejected.** Fetching the peer's bytes, which doubles the traffic of refilling a restored image. Reporting single blocks of a run: the final report must have the range of the provisional one
to be announced, and the first recheck narrows it.
