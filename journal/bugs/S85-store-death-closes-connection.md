# S85: the death of the store process closed a VM's connection

**Found by** a model that tested the clients. **State:** fixed.

**How it showed.** While VMs were paused and resumed, `fd-store` was killed repeatedly. After about 18 kills a QEMU read an end of file in place of a reply, and aborted.

**Cause.** Once that process had consumed a message, the daemon could not tell whether it had sent the reply, and so shut the socket down.

**Fix.** Each reply has a receipt, a shared file into which `sendmmsg` itself stores the length that it has sent. The daemon finishes the steps that are missing.

**Cost.** A memfd for each control message with a reply.

**Test.** `TestResponseOfAKilledProcessIsFinishedOnce`.
