# S692: held writes blocked forwarded reads

**Found by** a model that wrote none of the code. **State:** fixed. 0.5.0 has it.

**How it showed.** With `degraded_writes = "refuse"`, a forwarded read of an idle volume waited 12.9 s behind the held writes of six others.

**Cause.** The forwarding pool had no part for reads.

**Fix.** Both ends of the lanes split their pools as the volumes do, by `Options.CreatePools`.

**Test.** `TestHeldWritesDelayNoForwardedRead` fails without the pools for reads.

**Left as it is.** The primary starts one volume's requests in order. So a read still waits if a write of its own volume has found the volumes' pool full.
