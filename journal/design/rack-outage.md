# A rack outage at peak

## Problem

`bench/rack-outage.sh` could offer only 10,000 writes/s: at 20,000 its disks were overloaded before the outage. And one earlier outage had left 10 `checksum-mismatch` reports that nobody had explained.

## Disks without holes

The images were reflinks of written zeros. A profile showed the cause: for each request, XFS looks up the shared extents under the lock of their allocation group.

| Option | Result |
|---|---|
| `FALLOC_FL_WRITE_ZEROES` | A loop device does not support it |
| ext4's `extent_max_zeroout_kb`, and one write to each preallocated extent | It converted only the first two extents |
| Preallocate, unmount, and mark the extents as written with `xfs_db` | **Chosen.** The sparse device reads as zeros, so the content is unchanged. It holds 20,000 writes/s |

## The reports

The script records the guests' requests before the outage. After the lost node has rejoined, it reads all touched blocks, which compares them. It then looks up the latest write of each reported block.

Eleven runs reported up to 223 blocks each. Six had `checksum-mismatch` among them, on up to 64 blocks. Every block had been written at most 6.4 ms before the outage.
So such a report is an unlisted write that had reached only one node, and was taken back. That fits the 10 earlier ones, whose history was not kept.

## The write p99 during the comparison

The machine is an otherwise idle 32-vCPU AMD EPYC VM. Each figure is one run's p99 during the comparison, over its p99 before the outage, which was 814 to 1,468 µs. The phase starts about 6 s after the outage.

| Code | Phase | Ratios | MB/s checked |
|---|---|---|---|
| 1c3f6bc | 6 s; 10 s | 1.69; 1.55, 1.57 | 215, 429 |
| An undecided block is not read before its comparison | 30 s | 1.60, 1.59 | 214, 143 |
| The same, and scans without a deadline may add 10 to 20% instead of 20 to 30 (**chosen**) | 30 s | 1.63, 1.19 | 143, 71 |
| The same with 5 to 15% | 10 s | 1.25, 1.50, 1.74 | Under 27 |

**The limit of 1.5 is not met reliably in the first 10 s.** The chosen variant had 3.40 and 1.29 there, and 1.08 to 1.30 in the four later periods of 10 s. The row before it had 1.33 to 1.67 in those.

The wrong guess was that the scan causes it all: in the last row the scan hardly runs. What remains is probably the guests' own first reads, each of which compares its blocks on both nodes.
A tenth of `peak`'s writes are smaller than a block, and must read first. Not tried: exempting the blocks that a guest has overwritten since the outage, which needs a change to the recovery rules.

Two further runs are invalid, because the host withheld CPU time. One had a p99 of 1.2 s during the comparison, and its cause was not confirmed. The other was overloaded before the outage.
All phases use one seed, so the comparison's first 3 s or so repeat requests whose blocks are already compared.

## The two scripts of S12

The row requires that the pair can lose a node within a minute. Neither script tests that any more.

| Script | Exit status, and why | With that changed |
|---|---|---|
| `S12-secondary-lost-after-outage.py` | 1. It requires the state `resyncing`, and kills b in it, 1.8 s after the start. A rebooted primary cannot serve alone before the listed blocks are compared, because only b may hold their good copies. In any other state the script exits with 2 | If it first waits for `can_fail_over`, which took 6.6 s, it exits with 0 |
| `S12-rack-power-loss.py` | 2, in its set-up. It replaces 40 images by partitions of 100 GiB, and allows 40 s for the start. A node must read such an image in full before it writes to it | With partitions of 2 GiB and a longer wait it exits with 0 |

`bench/rack-outage.sh` tests the row at its full size.
