# Promise check of format 5

## Problem

Format 5 replaces the write path and recovery. Forced promotion, image identity and the witness's rules changed with it. The project's own tests
come from the authors of that code, so they share its assumptions. Before the merge, an independent checker, written by a model, recorded what
clients sent and received while real nodes failed under load, and checked the record and both raw images against each promise.
It shares no code with the product, and is not part of the project. [promise-check.md](promise-check.md) describes its earlier use.

## Method

A pair has 5 or 20 volumes. NBD and vhost-user clients send overlapping and unaligned requests of up to 10 MiB to both nodes, with bursts of 10,000.
One vhost-user write in eight is mutated in flight. Each node has an ext4 or XFS on a disk with a volatile cache, and one image has a second such disk.
A power loss drops all, some or none of the unsynced blocks, or tears them by sector. The log has 1 MiB or 256 KiB, so that it wraps.
A *round* injects overlapping faults, ends them, waits for the pair, and checks the images and the divergence reports.

These rules are stricter than for format 4:

- Every acknowledged write must survive any power loss, flushed or not. So must the content that a read has returned for an unanswered write.
- In class 1, `unverified` may name only a block whose write was unacknowledged during a power loss or a disk fault. Without a disk fault or damage, any other report fails the run.
- After a forced promotion of an excluded node, the writes that it had must be present, and those that the stopped peer took later must be absent.
- After a crash, some volumes get only reads. With continued writes, a lost write was often overwritten before anything read it.

## Promises

Numbers refer to [the guarantees](../../docs/reference/guarantees.md#promises).

| Promise | Check |
|---|---|
| 1, 2, 5: an acknowledged write is durable on every listed node, and reads return it | Every sector of every read; the raw images after a crash from in-sync, before any recovery; both images after each round |
| 2: no restore of a sole node undoes a flushed write unnoticed | No flush or FUA write succeeds for a write that followed the loss of the witness. A restored node that serves by itself has every flushed write |
| 3: identical copies, also of mutated buffers | Both images are equal after each round, and a mutated write reads the same each time |
| 4, 6: one writer, and none without a quorum; a VM that has lost its volume never writes | Clients keep their stale sessions, and try both nodes all the time |
| 7, 13: damage is reported and repaired, and replaces no intact copy; one damaged metadata file loses nothing | Overwritten blocks; a deleted, truncated or overwritten log, checkpoint or checksum file after a crash |
| 8: no false alarm | Verify runs during the faults and after each round |
| 9: no write ahead of an earlier flush | The raw image after a power loss |
| 10: no starved guest | Every request ends, and the buffer pool is empty after each round |
| 11: recovery without an operator | In sync within 60 s, and no error before `io_hold_timeout` |
| 12: an old or empty disk never serves | Restores of one node's disk, metadata or image, also with a power loss of both; erased nodes |
| Class 2: right answers or none | Restores of a sole node. A read may fail only for a block that a report names |
| A forced promotion selects one whole history, and is refused beside a serving peer | Promotions beside a dead, isolated or serving peer, and with an emptied witness; then `rejoin` |
| An upgrade from e2607a65 loses nothing, and a crashed directory is not converted | The witness, the secondary and the primary in turn, under load, and then crashes |

## The checker can fail

It detected all 12 fault points that were tried.

| Fault point | Detected as |
|---|---|
| `image-write-not-durable`, `zeroing-not-durable`, `acknowledge-before-done` | A lost write in a crashed node's image |
| `read-without-lease`, `ignore-published-position` | A read of old data |
| `no-freeze-copy` | A read of data that nobody wrote |
| `flush-before-publication` | A flush that succeeds without the witness |
| `write-before-record-commit`, `skip-adoption`, `checkpoint-retires-open-records`, `sole-write-not-dirty` | Reports without damage. The last two also failed requests |
| `no-epoch-wait` | A write ahead of a flush, but only in the third load that was tried, with 20% flushes on a slow disk |

The checker's disks execute writes nearly in order, so it is weak for promise 9. The lease's checkpoint number, which changes each second, often exposes a restore
by itself. So `ignore-published-position` showed only in the second attempt, with one flush directly between the backup and the power loss.

## Results

**No run found a violation by the product.** The commits were 85a5cb4f, df7f6556, a87cdcdc, c2aaacfe, e6851b2f, 1921c7b6 and 69b88b3a, each with a part of the histories.

| Count | Total |
|---|---|
| Rounds | 480, of which 19 on the last commit |
| Acknowledged writes, trims and zeroings | 1,557,247, of which 62,122 mutated and 83,352 on a sole node |
| Checked reads | 1,782,676 |
| Power losses of a node | 526, which dropped or tore 17,106 blocks |
| Images checked after a crash | 1,215 |
| Injected I/O errors; damaged blocks; damaged metadata files | 6,303; 28; 51 |
| Writes of a sole node without its witness | 5,343. No flush succeeded for them meanwhile |
| Restores of a sole node | 24. In 19 it waited, and in 5 it served |
| Forced promotions, each with a rejoin | 38 |
| Pairs upgraded from e2607a65 | 7 |

Commit 9d1a2e85, which adds attachment tokens, passed 53 further rounds with 171,547 writes. Those used no `volume attach`, save or migration.

Five kinds of alarm were faults of the checker. Each was corrected, and such histories ran again:

| Alarm | Cause |
|---|---|
| A read failed for a block that no report names | The node closes an NBD connection whose simple reply has started before a bad block. The checker kept using that connection |
| The pair needs an operator | The script promoted a node that it had not started. In another round it waited for `can_fail_over`, which is rightly false beside `no-good-copy` |
| The pair needs an operator after a restore of the witness | That is a listed wait. The checker now runs `confirm-pair` when `status` asks for it after such a fault, and then checks the data |
| Content changed between two reads | A race in the checker kept a read from the history that the promotion discarded |
| A flushed write was lost after a restore of a sole node's image | See the first item below. The checker now accepts old content only for a block with an interrupted write, and requires its report |

Two outcomes follow the design, and may surprise an operator:

- If a sole node loses power and only its image is restored, a block with an interrupted write serves the backup's bytes, although acknowledged writes followed them.
  It is reported as `unverified`. That is the first assumption of class 3. The other changed blocks fail their reads.
- After a forced promotion of a restored sole node, blocks that were being written at the backup can be `no-good-copy`, even if the backup is a consistent snapshot.
  A rolled-back replica ends its open records with their new checksums.

## Not checked

- Clones, another volume's disk, `accept-image`, hardware IDs, offline volumes, `volume import`, and formats 1 to 3.
- Real QEMU, hooks, isolation of users, the bound on memory, and `degraded_flush = "local"`.
- Latency, the length of stalls, and full-size volumes. The host was overloaded, and a volume's load covered at most about 20 MiB.
- The witness's own disk: it was killed, paused, emptied and restored, but lost no unsynced blocks.
- An upgrade of a degraded pair.
