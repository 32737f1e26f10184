# The write path

## One connection and one event loop per volume

The starting design shards volumes over a few connections, with credits per volume so that one volume's flush cannot block the
others. Giving each volume a connection of its own removes the credits: the secondary stops reading when the volume has no
buffer, and TCP holds back that volume alone. It also lets any worker run any volume, since a volume shares nothing but the buffer
pool. At 20,000 writes/s over 40 volumes there is nothing to batch across volumes anyway.

The costs: 400 volumes mean 400 TLS handshakes on a reconnect (86 ms, see transport.md), and one volume's loop is limited to one
core. [Large writes](large-writes.md) has the measurements, and the lanes that lift that limit. A sharded design was not built.
[Waiting for Received](receipt.md) and [intent regions](intent.md) have entries of their own.

## Overlap is ordered on the primary only

The primary holds a write's block lock until both nodes have completed it. So at most one version of a block is in flight. The
secondary needs no overlap order, a replay after a reconnect is idempotent, and verify needs no sequence point: it takes the same
lock. Writes to one hot block cost a whole round trip each, which matters little: at `peak-4k` the hottest block of the busiest
volume gets about 250 writes/s.

## Checkpoints

A checkpoint every 500 ms, four volumes at a time, took 13 ms on the test disk, whose cache flush stalls all I/O. Under fio without
guest flushes, the server's own write p99 was 4,110 µs with checkpoints and 903 µs without. Now all volumes sync at once, a volume
that a guest has flushed is skipped, and the interval is 300 times the last sync's duration. The first cap on it was 4 s. The
simulator's test of a restored backup failed with that, rightly: the interval is also the age up to which an old disk goes
unnoticed. The cap is 2 s.

Eighty syncs at once still held the disk for several milliseconds, so they now start 2 ms apart. fio's p99 on disk, in three alternated runs of 3 s (commit cddf931
has the switches; all but the first row also ramp the workers up faster, which gained nothing by itself):

| Checkpoints | p99, µs |
|---|---|
| All at once | 1,909; 1,253; 1,303 |
| Spread over 60 ms, every second | 2,802; 1,090; 872 |
| Spread over 400 ms, every 2 s | 1,876; 938; 889 |
| None | 2,023; 1,843; 823 |

The first run of each follows the prefill. The last row shows how noisy this is, so the gain of about a quarter is likely but not certain. On tmpfs there was none (561 against 578).
The short spread was kept, because slow flushes then still overlap and merge. An earlier comparison showed a loss, but there one variant's last checkpoints ran during the next one's load.

## One mechanism for what may differ

A mirrored write is in doubt until a checkpoint. When mirroring stops, the in-doubt set joins the dirty set. Resync moves blocks
back into the in-doubt set instead of clearing them, so "clear a bit only after the target has synced" needs no code of its own.
A seal stores no bitmap, because the intent bits already cover it. That keeps an exclusion to one sync and two superblock writes.

## The control plane as coroutines

Handshake, resync and verify are long sequences of waits. As callbacks they would be unreadable, and as goroutines they would need
locks and could not run in a deterministic simulator. `iter.Pull` gives sequential code on the event loop. Its price is that a
worker may not lock its thread, and that a panic loses its stack unless the task records it.
