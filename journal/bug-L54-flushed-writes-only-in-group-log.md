# L54: flushed writes only in group log

**Found by** a model that tested the manual's limits. **State:** open. No fix has been tried.

**How it shows.** A sole node's newest flushed writes are only in its group log. If it crashes and loses its metadata, they are lost although the image is intact.

**Cause,** from reading the code. `payload/write_back.go` writes payloads to the image in the background, and a flush does not wait for that.

**Next step.** A flush or FUA waits for the write-back. Fix L53, L60, L61 and L72 first, since this fix hides them from their scripts.

**Test.** The expected failure `L54-flushed-writes-only-in-group-log.py` in `test/knownbugs/scripts`.
