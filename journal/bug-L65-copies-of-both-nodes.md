# L65: copies of both nodes

**Found by** a model that tested the manual's limits. **State:** open. No fix has been tried.

**How it shows.** Block-level copies of both nodes displace the running pair, or serve beside it. Afterwards all four stop.

**Cause,** from reading the code. Two rebooted nodes that agree with the witness's record serve without looking for signs of life from the originals.

**Next step.** Watch the originals' status keys after a reboot of both. If the originals are cut off from the witness, only a recorded identity of the host could tell.

**Test.** The expected failure `L65-block-level-copies-of-both-nodes.py` in `test/knownbugs/scripts`.
