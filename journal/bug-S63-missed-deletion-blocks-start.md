# S63: missed deletion blocks start

**Found by** a model that tested the operator's tools. **State:** open. No fix has been tried.

**How it shows.** A secondary that has missed a deletion does not start once that volume's device is gone.

**Cause,** from reading the code. `catalog/load.go` opens the stored list before any connection, and only a primary may have an offline image.

**Next step.** Start, and learn of the deletion from the peer.

**Test.** The expected failure `S63-missed-deletion-blocks-start.py` in `test/knownbugs/scripts`.
