# `repair --accept-loss` overwrote an intact copy that was briefly unreadable

**Found by** a model that reproduced suspected bugs. The command copied a damaged block over the intact copy, kept nothing, and said that neither node held the latest write.

**Cause.** The plan treated a block without a verdict like one without a good copy. Unreadable bytes cannot be kept in the quarantine.

**Fix.** The job fails before it changes its chunk, and names the node and the block. No number of retries tells a brief error from a lasting one, so the operator decides:
`--overwrite-unreadable` is the way out of a lasting bad sector.

**Cost.** A script that accepts a loss over a bad sector needs that flag.

**Tests.** `TestAcceptingLossLeavesUnreadableCopy`, and the history "But not over an unreadable copy, which may be good". `TestFlushFailsWhileOnlyCopyOfWriteIsUnreadable` covers the flag.
