# Misaligned sequential writes

## Problem

In a partition that starts at sector 63, each write of a sequential stream shares a 4 KiB block with the next one. A write locks
whole blocks and reads the rest of its first and last block, so a stream at depth 32 ran one write at a time, with two reads each.
The target is 1.5 times the time of an aligned stream.

## Options

1. **Merge waiting writes into one.** An operation has at most 128 KiB, so two misaligned writes of 64 KiB do not fit. Not built.
2. **Lock sectors instead of blocks.** Two versions of a block would be in flight, which the secondary and recovery rule out. Not built.
3. **Hand the shared block over.** A write copies its part of its last block into its successor's buffer, and shrinks its lock.
   The two are then disjoint, and neither reads that block. The first is acknowledged when both are written.

## Decision

Option 3, in `internal/replication/partial_write.go`. It changes no frame, log entry or recovery rule.

- The successor must be the next one in that block's lock order, so overlapping requests keep their order. Neither write has been
  sent yet, so no flush lies between them.
- A FUA write hands over only to a FUA write.
- If the successor's last block has no good copy, it still writes its other blocks, so only it fails.
- A write takes over from one predecessor only. The first version lacked that check, and the simulator found a request that was never answered.
- Writes that lie within one block still run one at a time.

## Measurements

`make bench ROWS='stream shifted' SECONDS=2`: fio over NBD at depth 32 on one volume, on a virtio disk with ext4 and an otherwise idle
32-vCPU VM. Thousands of writes/s, medians of three alternated runs; ranges were kept for the aligned rows.

| Writes | Before (e303c52) | After |
|---|---|---|
| 4 KiB, aligned | 37.7 (33.1 to 43.7) | 34.0 (33.5 to 43.6) |
| 4 KiB, from sector 63 | 2.2 | 25.3 |
| 64 KiB, aligned | 11.4 (10.7 to 13.4) | 11.8 (10.4 to 11.9) |
| 64 KiB, from sector 63 | 1.9 | 9.4 |

Aligned writes were 17 and 6 times as fast, and are now 1.35 and 1.25 times as fast. In one round the 4 KiB ratio was 1.6. Where the
stream pauses, one write still reads its last block, and the next one waits for it.
