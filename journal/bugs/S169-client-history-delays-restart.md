# S169: the client history delays a daemon restart until the peer takes over

**Found by** a model that tested the fixes for saved and proxied VMs. **State:** fixed. It came with the history of L51, and was never released.

**How it showed.** On a disk whose cache flush takes 50 ms, 40 VMs were paused and resumed, and the primary's daemon was restarted. The peer took over, and every VM lost its disk.

**Cause.** Each device stop queues a file write. The daemon waited up to 5 s for that queue after its last progress notice, and `takeover_timeout` is 3 s.
Two more steps had no notice: a start read every volume's file before its first one, and a stop waited up to 1 s for a write that was waiting for the history.

**Fix.** Every wait of a stop or start for this store is either covered by heartbeats or notices, or does not happen.
A stop first waits up to 5 s for the queue while it still serves. It then cancels the clients' waits. At its end it waits up to 3 s for later changes, and up to 3 s for the write in progress, and both count as progress.
A start reads the files after its first notice, and each is a step. A switchover exchanges the histories in memory. A demotion waits only for clients, each of which waits up to 1 s, in parallel.

**Cost.** With a backlog, a stop takes up to 11 s longer, of which the VMs wait up to 6 s. Changes that are still queued then survive only on the peer and in the run directory.

**Tests.** `TestClosedStoreStartsNoWriteAndDelaysNoClient` covers the store. Only the finder's script covers the notices, since it needs a slow block device.

**Rejected without a trial.** Parallel writes: on a full file system they would queue ahead of the other metadata for the reserve.
