# L223: a sole node's acknowledged write stays unreadable beside its intact copy

**Found by** a model that tested the fixes of the recovery. **State:** open. 0.3.0 has it too.

**How it shows.** A sole node acknowledges an unflushed write of 128 KiB, and loses power before its log has the result. One block has a read error during the resync. The node then dies, and its peer takes over.
It returns with the block readable and intact, but reads fail and verify says `no-good-copy`. Nothing is overwritten, and no old data is served.

**Cause,** inferred and not traced. Only the former sole node's uncertain record has the write's checksum. The peer's rejection does not get it, and an excluded node is no authority.

**Attempts.** None.

**Test.** The expected failure `L223-sole-write-unreadable-after-transient-error.py`.
