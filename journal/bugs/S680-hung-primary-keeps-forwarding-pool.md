# S680: a former primary's hung disk kept its forwarding buffers

**Found by** a model that wrote none of the code. **State:** fixed. 0.5.0 has it.

**How it showed.** The peer took over from a primary whose disk hung, but that node's VM got no reply until the disk returned.

**Cause.** The requests that the old primary had received kept the buffers that its own Routers now needed.

**Fix.** The two ends of the lanes have pools of their own. Cancelling the feeders at a demotion would not have freed the buffers of started reads.

**Test.** `TestFormerPrimaryForwardsWhileItsDiskHoldsThePeersWrites` fails with one shared pool.

**Cost.** A node that has forwarded under full load in both roles keeps up to three times `buffer_pool_size`, instead of twice. Two pools of half the size would have let two stalled volumes block all others.
