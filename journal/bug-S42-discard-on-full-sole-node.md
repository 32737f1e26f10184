# S42: discard on full sole node

**Found by** a model that tested the data path. **State:** open. No fix has been tried.

**How it shows.** A full sole node fails discards with `ENOSPC`, and cannot readmit a peer that has space.

**Cause,** from reading the code. A zeroing first writes back all pending payloads, also those that it would erase.

**Next step.** Drop the payloads that a zeroing covers.

**Test.** The expected failure `S42-discard-on-full-sole-node.py` in `test/knownbugs/scripts`.
