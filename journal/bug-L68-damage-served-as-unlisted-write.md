# L68: damage served as unlisted write

**Found by** a model that tested the manual's limits. **State:** open. No fix has been tried.

**How it shows.** After an outage of both nodes, a long-flushed block that is damaged on both is served, and reported as `unverified`.

**Cause,** from reading the code. While a region is marked, `recovery/accept.go` cannot tell damage from a write that no log lists.

**Next step.** Make a write's record durable before its data reaches the image, at a cost in latency. That should also end K03 and K04.

**Test.** The expected failure `L68-damage-served-as-unlisted-write.py` in `test/knownbugs/scripts`.
