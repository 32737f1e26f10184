# S139: after an outage, a block stayed `no-good-copy` although the peer had returned

**Found by** a model that reviewed the checkers. **State:** fixed.

It showed only in the simulator. It is the second symptom in [L208](L208-torn-survivor-beside-unreadable-copy.md), which has its cause, the fix and the test, `TestSurvivorOfOutageWaitsForUnreadableCopy`.
