# S12: secondary lost after outage

**Found by** a model that tested an earlier release. **State:** open. No fix has been tried.

**How it shows.** After an outage of both nodes, the secondary dies again during the resync. The primary does not serve.

**Cause,** from reading the code. Until the resync ends, the rebooted primary does not know that it has every acknowledged write.

**Next step.** Serve, or show that it cannot know.

**Test.** The expected failure `S12-secondary-lost-after-outage.py` in `test/knownbugs/scripts`.
