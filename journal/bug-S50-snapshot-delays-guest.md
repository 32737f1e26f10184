# S50: snapshot delays guest

**Found by** a model that tested the operator's tools. **State:** open. No fix has been tried.

**How it shows.** A snapshot delays a write behind queued discards for longer than `--max-delay`.

**Cause,** from reading the code. `measureDelay` in `snapshot/device.go` times only the request at the head, and the front ends take no further request meanwhile.

**Next step.** Time the whole period for which the queue is held.

**Test.** The expected failure `S50-snapshot-delays-guest-beyond-limit.py` in `test/knownbugs/scripts`.
