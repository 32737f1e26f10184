# S51: restart with slow witness

**Found by** a model that tested membership. **State:** open. No fix has been tried.

**How it shows.** With a slow witness, a clean restart of the primary causes a failover.

**Cause,** from reading the code. `Stop` in `pair/lifecycle.go` waits for the witness after it has closed the connection to the peer, and sends no notice of progress.

**Next step.** Bound that wait, or report progress.

**Test.** The expected failure `S51-restart-with-slow-witness-fails-over.py` in `test/knownbugs/scripts`.
