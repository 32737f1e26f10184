# L61: replay into copy

**Found by** a model that tested the manual's limits. **State:** open. No fix has been tried.

**How it shows.** A sole node crashes, and starts once on a copy of its image. The replayed writes then exist only in that copy.

**Cause,** from reading the code. `Recover` in `replica/open.go` retains payloads only for an image that it knows to be restored.

**Next step.** After a replay into a file with a new identity, keep the payloads.

**Test.** The expected failure `L61-replay-into-copy.py` in `test/knownbugs/scripts`.
