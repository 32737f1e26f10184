# S146: a clean stop during a slow read of the probe stalled every guest

**Found by** a model that tested the fixes of the probe and the hooks. **State:** fixed. It came with the fix of [S128](S128-stop-beside-slow-sector.md), and was never released.

**How it showed.** A stop met a read of 20 s, and writes to a healthy volume paused for as long. With a hung image, the failover came after 30 s.

**Cause.** The pair meant to serve during that read, but the node had already suspended its clients. The simulator has no such suspension, so its test passed.

**Fix.** The node waits for the read first, and suspends its clients afterwards.

**Test.** `TestSlowReadOfProbeEndsBeforeClientsAreSuspended` covers the pair's part, and did not compile before the fix. Only the finder's script covers the order in the daemon.
