# S43: unaligned discard needs space

**Found by** a model that tested the clients. **State:** open. No fix has been tried.

**How it shows.** An unaligned discard on a full disk fails, and frees nothing.

**Cause,** from reading the code. `zeroUnaligned` writes each edge block, even a hole, and stops at the first error, before the aligned part.

**Next step.** Skip an edge that holds zeros already, and do the aligned part first.

**Test.** The expected failure `S43-unaligned-discard-needs-space.py` in `test/knownbugs/scripts`.
