# S684: a crash loop kept its VMs' tokens

**Found by** a model that wrote none of the code. **State:** fixed. 0.5.0 has it.

**How it showed.** A daemon failed at each start, because its metrics address was taken. The peer took over, but never ended that node's tokens, so its VM ran on neither node.

**Cause.** Each process contacted the peer before it failed, by progress notices, and often by an answered heartbeat.

**Fix.** The run directory counts consecutive unfinished starts. After three, and once they have lasted for `takeover_timeout` (S1070), a node with VMs waits for `takeover_timeout` and `peer_timeout` before its next contact, and the peer sees an ordinary dead node.
The proposed limit at the receiver was not built: it may ignore notices, but not a heartbeat that it answers, since that renews the sender's lease.

**Test.** `TestVolumeOfANodeThatFailsEachStartIsReleased` fails without the fix.

**Cost.** Such a node's fourth start takes 4 s longer.

**Left as it is.** A daemon that crashes only after each finished start keeps its tokens. It also serves its VMs in between.
