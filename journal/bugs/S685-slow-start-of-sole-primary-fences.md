# S685: a slow start of the primary fenced the peer's VMs

**Found by** a model that wrote none of the code. **State:** fixed. 0.5.0 has it.

**How it showed.** A sole primary that needed over 3 s to start sometimes ended the tokens of a peer that had been dialing it all the time.

**Cause.** The peer's silence counted from the start of the process, although no lane could deliver a call.

**Fix.** It counts from the moment at which the node accepts connections, and until the promotion each accepted lane is a contact.
A reset at each promotion, which was proposed, would have added `takeover_timeout` to the VMs' restart after each failover.

**Test.** `TestPeerIsNotSilentWhileItCannotCall` has both cases, and each fails without its half of the fix.

**Cost.** A node that starts beside a dead peer restarts that peer's VMs later, by the duration of its own start.
