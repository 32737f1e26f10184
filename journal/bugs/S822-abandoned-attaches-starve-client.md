# S822: after a failover, most guests of one process never restarted

**Found by** a model that wrote none of the code, through a failure of `TestPackagedDemo`.

**How it showed.** With 20 ms syncs on the survivor, about 11 of the 40 guests of `twindisk guest` restarted. The others reached their stall timeout.

**Cause.** A node executes the attachments of one process in series, each with a flush. The guest abandoned its handshake after 1 s and entered the queue again, which so never became shorter than 1 s.

**Fix.** The guest waits for a handshake and a first read that have not been refused, until its stall timeout. QEMU also waits for its handshake. The 1 s had also remained as the timeout of that connection's later reconnections, which now have the usual 5 s.

**Test.** `TestGuestsWaitForASlowAttachmentOnTheOtherNode`. The original script and its control pass.

**Not done.** The node still executes an attachment whose client has gone. Dropping those would not help a client with a short timeout: the first entry of the queue is the one nearest to its timeout. That is by reasoning, and was not tried.
