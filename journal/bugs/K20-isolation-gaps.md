# K20: a slow disk or one client delays or fails other work

**Suspected by** the models that built and measured [vhost-user](../design/vhost-user.md), [NBD](../design/nbd-stalled-clients.md), [snapshots](../design/snapshots.md), [bursts](../design/bursts.md), [links](../design/separate-machines.md) and [slow disks](../design/disk-tail.md). **State:** open, but for a slow disk, and the discard.

**How it shows.** A guest's large discard, as by `fstrim`, fails a snapshot and so its backup. A disk that is very slow, but makes progress, is never excluded, and `status` says nothing while every write waits for it.

**Cause.** A discard must wait until the snapshot has copied its range, and the snapshot fails at `--max-delay`. A disk counts as failed only after `disk_timeout` without progress.

**Failed fix of the discard.** It was declined as unsupported once it had waited for half of `--max-delay`. Linux and QEMU report that as a success, so [old data stayed](L150-discard-leaves-old-data.md), and the fix was undone.
With copy-before-write, a discard cannot both leave zeros within the limit and keep the snapshot. Deferring it needs a durable, replicated record of the ranges that read as zeros, which was not tried.

**Fix of the discard.** It [waits for its copy](../design/snapshots.md#discards). By default the snapshot fails only if that holds another request for 20 s, and the copy does not count against its space.
`TestSlowCopiesKeepADefaultSnapshot`, `TestLongDiscardFailsSnapshotOnlyIfOtherRequestsWait` and `TestDefaultSpaceGrowsOnlyForZeroings` show it.

**Fix of the slow disk.** Once operations of over 0.5 s add up to 5 s, that node's `status` names its disk, and the primary's names the peer. It is also [excluded](../design/slow-copy.md), whether it has a long latency or few IOPS (S197).
`TestStatusNamesSlowDiskThatMakesProgress`, `TestSlowDiskIsNamedAndExcludedAndRarelyTriesToRejoin` and `TestSlowDiskWithAShortQueueIsExcluded` show it.

**Tried.** One script discards 256 MiB while each read takes 100 ms, and the snapshot failed in 3 of 3 runs. Another delays each write of the secondary by 2 s, and the pair stayed in sync without a problem or a warning in 4 of 4. Both controls pass.
A vhost-user client made its call eventfd block five times in a row, in one run. Another volume's longest write took at most 0.13 s, as in the control. That run did not confirm that the worker had blocked. These were not tried:

- Stalled NBD clients hold kernel memory that no account sees.
- Without limits, one guest's flushes or trims hold the others for 0.6 s on a slow disk.
- A saturated link stalled volumes for 8.7 s.
- `io_submit` blocks the worker on ext4. It no longer blocks the volume's loop.

**Second reader,** a model that wrote none of this: both closings are confirmed, from the six tests and a run of them. The discard's is narrower than "never": it still fails a snapshot if it holds a flush or a write for 20 s, as the guide says.
