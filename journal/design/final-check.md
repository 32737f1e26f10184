# Repeating the promise check on the final code

## The manual and the package, release 0.5.0

A model followed the pages below from their text, with the package of 2ea8977b, built from a `file://` clone. Each of nine hosts was a Debian 12 container with its own systemd,
address, sshd and libvirt 9.0: an operator, three witness members, two pairs and a spare. The guests ran Linux under emulation, and synced a counter on ext4 each second.
A "power loss" killed a container, and kept the page cache. The load average was 170 to 290, so no time here is a measurement.

| Page | Followed | Stumbled, and changed |
|---|---|---|
| First pair, Running VMs | All, with libvirt, a written definition and a template | Right after `cluster up`, `fleet status` showed the nodes' first reports. Nothing said to create `domains/` |
| Planned work | All three | The peer says `no-quorum` for a moment before `degraded` |
| Backups | All four, by the systemd unit, without a guest agent | Nothing said to create `backups/`, or that a suffix changes the serial numbers |
| Customers | All three | Removing a definition before the stop left the domain defined in libvirt. The runbook now stops first, and `vms undefine` forgets the stop. A migration needs the primary's host name |
| Disks and servers | All five; one copy by a full disk | A new address also belongs in `control_address`. `scp -r` turned a generated link into a file, which `status` named |
| A divergence report | A repaired block, and `no-good-copy` | |
| A slow pair | Steps 1 to 4, and the route | The container refused the `sysctl` |
| No node serves | All six. Of the confirmations, the lost record; `TestArchivesOfCurrentFormatOpenWhole` has the other | A node that had served alone and lost its disk still needs a forced promotion after `confirm-witness` |
| Repairing the witness | All three; `reclaim-space` on a witness that was not full | The operator's `fleet.toml` was not copied after a change of address |
| Stolen keys | A node's key, a member's, and the CA | A pair that could not fail over was therefore not restarted, and lost the witness with the old CA. The page demands every host |
| Upgrade | From the package of 0.4.0, under a running guest; `fleet restart` | For about a second after the primary's start, `vms list` showed its running VM as `down`, from the peer's list. **Not changed** |

Not followed: Moving from DRBD, plain QEMU, an external etcd, releases before 0.4.0, and Prometheus.
After each failover, move and upgrade the guest found its last synced counter, or ran on. After a rollback, a restore or a forced promotion it found the expected earlier one.

`make demo` passed in the clone, and `twindisk demo` from the installed package, although the busy machine sustained only 6,000 of its 20,000 writes a second there.
Unpacked from a package that was built in the checkout at 439c6cdf, it passed on 12 idle cores, with 19,975 writes a second.
40 mutating guests of `twindisk-guest` also ran on an installed pair, at 2,000 writes a second, without an error or a divergence.
All 30 fuzz targets ran for 10 s each with one worker, and found nothing. That is only 258 and 485 inputs for the two of vhost-user. [The witness's load](fleet-status.md#measurements) has its own page.

Of the operator trial's friction, one row remains: the `Unchecked` line shows progress, but no time left. `vms start` with a wrong name says so, though inside the hook's error.
`deadcode` lists only what tests and models use: the blocking client of the load generator, four small helpers, and table A's two functions.

## One machine, release 0.2.1

A model that wrote none of the code ran the check twice, because the first candidate, 826424b, lost a write. Each was built from an archive
of its commit. All campaigns used `--extents 16 --volume-size 32MiB`, and each seed ran once.

| Run | Size | 826424b: seed, violations | 6e5bf5b: seed, violations |
|---|---|---|---|
| 30 pairs | 2,530 faults | 90521, 0 | 90531, 0 |
| Simulated power loss and disk faults, 24 pairs | 1,072 faults | 90522, **1** | 90532, 0 |
| On disk, 8 pairs | 550 faults | 90523, 0 | 90533, 0 |
| Lanes, simulated power loss and disk faults, 8 pairs | 469 faults | 90524, 0 | 90534, 0 |
| The same on disk, 7 pairs | 402 faults | 90525, **1** | 90535, 0 |
| Only `failing-syncs-and-kill-both-*` | 600 faults on 24 pairs, then 1,000 on 16 | 90527, **4** | 90537, 0 |
| Rolling upgrade from 0.2.0 and downgrade, 6 pairs | 12 cycles | 90526, 0 | 90536, 0 |
| `TestRandomFaults` | 100,000 seeds | From 9000001, **1** | From 9100001, 0 |
| `TestRandomWitnessLosses` | 20,000 seeds | From 9000001, 0 | From 9100001, 0 |
| Planted faults of the campaign | 15 | All caught | All caught |

The runs overlapped. The load average peaked at 91 in the first check and at 138 in the second, where it was at most 52 during the run that gives the published stalls.

An upgrade cycle replaces the witness, the secondary and then the other node, under load, and returns to 0.2.0 in the same way. While the pair is mixed,
the primary is killed and the witness emptied once with each release as primary, and every check of the campaign follows each step. On 6e5bf5b the worst stall
was 0.38 s for a replacement and 3.13 s for a failover. That kind of fault was added for these runs, and is not in the repository.

### What failed

| Where | Cause | Change |
|---|---|---|
| `lost-write` during `failing-syncs-and-kill-both-secondary`, seed 90522, and 4 times in 300 such faults with seed 90527 | **A product fault, not in any release.** The secondary failed a sync and could not store that. The primary saw a volume's link close before it read the report, and ended the session. Both daemons were killed, and the new tie-break chose the secondary as the source. Two of the four cited `lost-durable-write`, presumably because a resumed session flushed after the restart. | fce250b [removes the tie-break](restored-images.md). The primary can still miss the report, but it wins the tie. A secondary does not end its session for a link. |
| `lost-write` during `kill-both`, seed 90525 | The checker was wrong. Both nodes had lost power 0.12 s after the unflushed write. A later write, acknowledged while the read was outstanding, made that loss look too early. | 6e5bf5b judges a read by the writes acknowledged before its submission. `TestReadIsNotJudgedByWritesAcknowledgedAfterItsSubmission` |
| The second reading of that change | It left a hole: after such a read, the checker also accepted later reads of the old version, although the concurrent write had replaced it. | d6de369, after the runs above. With it, 240 `kill-both` faults with power loss and lanes passed (seed 90538). |
| `TestRandomFaults`, seed 9081862, on both commits | **A stated limit of promise 1**, by its trace. The secondary's daemon crashed. The primary's sync failed 1.8 ms later and dropped an unflushed write, and its daemon crashed after another 0.14 ms. It won the tie, and overwrote the secondary's copy. | None. The simulator's checker does not excuse this limit, so the seed still fails. |

The developers' 1,150,000 seeds of `TestRandomFaults` on the product code of 826424b had found neither loss. Seeds 1250271 and 1253674, below, [are fixed](witness-rollback.md).

### Promises that the campaign does not check

The campaign checks the five promises of the design and the twelve in [the manual](../../docs/reference/guarantees.md), except for these parts.

| Promise | What the campaign lacks | Checked elsewhere |
|---|---|---|
| Continuous verify reports a divergence within one cycle | It requests a cycle, and sets `verify_rate`, so the new pause for queued requests never applies | `test/verify`, `test/simulation` |
| Every divergence is reported, whatever its cause | Unreadable blocks, truncated images, and damage on both nodes | `test/verify`, `test/simulation` |
| 4 TB are verified within 24 hours, for under 10% of throughput | Its volumes have 32 MiB | `bench/verify-4tb.sh` |
| In-flight memory is bounded | It measures no memory | `bench/soak.sh` |
| Held requests fail after `io_hold_timeout` | It requires only that no write is acknowledged | Not examined |
| `degraded_writes = "refuse"`, forced promotion, and clocks that drift | It uses none | `test/simulation` |
| Growing a volume under load, and the hooks that restart VMs | It uses neither | `test/volumes`, `test/e2e` |
| A restored image catches up | A restore after both nodes crashed, which is a [stated limit](../../docs/internals/format.md#replaced-and-restored-images) | None |

Fuzzing, saturation and the simulator's planted faults were not part of this check.

## Why the check is repeated

The published campaign figures came from several commits, and the scheduler, the heartbeat and the start-up checks changed
after some of them. On separate machines, only 89 of the 713 faults were distinct injections, and only 33 of those were random.

## One machine, release 0.2.0

The campaign did not reach three things that had changed: its requests were too small for lanes, none of its images was
named and so probed, and it ran on tmpfs, which bypasses AIO. It gained `--large-percent`, a count of the bytes on lanes, named
images, eight kinds of fault (`cut-connection`, `reset-connection`, `old-witness*`, `old-image-*`, `kill-and-old-image-*`) and three planted faults.

### What failed

| Where | Cause | Change |
|---|---|---|
| `TestRandomFaults`, seed 999087 of 900001 to 1000000, commit 8662590 | **A product fault, also in 0.1.0.** The primary's disk failed its syncs, and so could not store its own failure. The witness allowed no exclusion, and both daemons crashed. The primary then won the tie as the source, and overwrote an acknowledged, unflushed write. | c75adf7: the peer stores the failure too. `TestFailedDiskIsNoSourceAfterBothCrash`. The window remains if the peer never hears of it. |
| A first form of `old-image-*`, 3 times in 80 faults | **The manual promised too much.** After a kill, the target's stored dirty set was outdated, and covered the probed blocks. The pair counted as in sync with stale blocks. | The product is unchanged, since a sample can always miss. The runbook again says to move the metadata away. `old-image-*` requires detection after a clean stop, and `kill-and-old-image-*` only correct reads and a repair by verify. |
| `false-divergence` after a restored image, in trials and once on disk on 8662590 | The checker rejected correct `checksum-mismatch` reports of the restored blocks, and later reports that had merged with them. | It accepts those for the restored node and images. |
| `lost-write`, once in 212 faults on disk with power loss and lanes, seed 90325, c75adf7 | The checker was wrong. Both nodes had lost power 4 ms after the unflushed write. A later write, acknowledged only after the checked node had stopped, made that loss look too early. | An image is judged by the writes acknowledged until `Retain`. `TestImageIsNotJudgedByWritesAcknowledgedAfterRetain` |
| `TestRandomFaults`, seed 1250271, c75adf7 | **An open product fault**, by its trace. The witness was emptied and later rolled back to empty. Two of the primary's swaps that had timed out, a restoration and an exclusion, took effect after that. The primary had forgotten the exclusion, and mirrored without syncing each write, while the record listed it alone. Both disks held the writes. | None |
| `TestRandomFaults`, seed 1253674, c75adf7 | By its trace, the checker's error. A sync failed and dropped a write on one disk 0.2 ms before its acknowledgement, and the injector had just forgotten that this disk was bad. The peer held the write. | None |
| `bench/soak.sh` for 6 minutes, c75adf7 | Anonymous RSS peaked at 74, 78, 94 MiB (primary) and 71, 88, 100 MiB (secondary) in each third. It rose after 300 s, when intent bits are first cleared. The run had no error or divergence in 23 million writes. | None. A run of 12 minutes passed, and its live heap stayed at 146 MB from the third minute on. A shorter run includes that step in its last third. |

### Runs on commit c75adf7

The nodes were built from an archive of the commit. All campaigns used `--extents 16 --volume-size 32MiB`.

| Run | Seeds | Size | Violations |
|---|---|---|---|
| 30 pairs | 90321 | 2,491 faults | 0 |
| Simulated power loss, 24 pairs | 90322 | 1,007 faults | 0 |
| On disk, 8 pairs | 90323 | 530 faults | 0 |
| Lanes and simulated power loss, 8 pairs | 90324 | 424 faults | 0 |
| The same on disk, 4 pairs | 90325 | 212 faults | 1, the checker's error above |
| The same on disk, 7 pairs, with the corrected checker | 90326 | 371 faults | 0 |
| `TestRandomFaults` | 1100001 to 1200000 | 100,000 seeds | 0 |
| `TestRandomFaults` | 1200001 to 1400000 | 200,000 seeds | 2, above |
| Planted faults of the campaign and of the simulator | | 10 and 73 | All caught |
| Fuzzing | | 10 targets, 1 minute each | 0 |

## Runs on commit 94af880

All were built from an archive of the commit, used new seeds, and ran once. No check was changed.

| Run | Seeds | Size | Violations |
|---|---|---|---|
| Separate machines, 8 pairs | Faults 80301 to 80303, guests 80321 to 80328 | 405 injections, 405 pair-level faults | 0 |
| One machine, 30 pairs | 80311 | 2,100 faults | 0 |
| One machine with simulated power loss, 24 pairs | 80312 | 840 faults | 0 |
| `TestRandomFaults` | 200001 to 300000 | 100,000 seeds | 0 |

## Separate machines

Applying each fault to all pairs gave many faults, but few distinct ones. This time a seeded generator drew a schedule for each
pair: the kind, node or role, duration and gap. The hypervisor injected 113 faults (power loss, partitions, loss, delay and disk
limits), and `bench/fleet/node.sh` the other 292. The hypervisor allows one partition at a time and a limited number of steps, so
the rarer network faults have only 3 to 9 samples each. Its steps ran up to 4 s late, so gaps between faults differ from those drawn.
The generator is specific to that hypervisor, and is not in the repository.

- About 8 faults struck a pair that was not in sync, most of them by design.
- The checker saw 13 rollbacks of unflushed writes. `judge` accepted each, because both nodes had lost power in its interval.
- Nodes lost power 87 times. In four cases the node was not in sync, so those images have no order to check.
- `judge` needed 10 to 25 s for each crash image, so the images were also divided among the idle nodes to finish sooner.
- `verify run` found no difference at the end, and every stored report was `unclean-restart`.
- The emptied disks gave no report. The manual had said that an empty disk is reported as `old-disk`, and was corrected.
- The worst stall after a SIGSTOP of the primary, 5.8 s, came while the pair was still repairing an unclean restart of both nodes.

Not repeated on this commit: machine replacement, witness failures on separate machines, the fleet of 402 pairs, scaling,
saturation and fuzzing.

## Earlier runs

| Run | Commit | Size | Violations |
|---|---|---|---|
| [Separate machines](separate-machines.md) | Three commits | 713 pair-level faults from 89 injections, 174 million writes | 0 |
| Two rehearsals of the new schedule | 718575e, 12f23ed | 25 and 87 faults | 0 |
| One machine, seed 5, 42 kinds | After the fixes in [promise-check.md](promise-check.md) | 2,100 faults, 8.9 million writes | 0 |
| Simulated power loss, without `cut-everything-long` | Not recorded | 820 faults, 151 MB of unsynced changes destroyed | 0 |
| Simulated power loss, seed 11, 45 kinds | a431e1f | 2,025 faults, 586 MB destroyed | 0 |

## Second reading of the checker's changes for 0.2.0

A model that wrote none of them read these changes, and ran nothing. The first four left holes, which were closed for 0.2.1.

| Change | Verdict | Correction, and the evidence that it can fail |
|---|---|---|
| An image is judged only by the writes acknowledged until its node stopped (2454137) | The old check was wrong, and the new one is slightly less strict. `crashNodes` calls `Retain` before the stop. A write acknowledged in between, and missing from the image, passes if its sector already had an excused rollback. | The witness proxy calls `Retain` just before it passes the next reply to the peer, which can exclude no node without one. Freezing the node or holding back the swap would have changed the fault. The planted fault `drop-writes-while-stopping` passed 45 faults of 45 with `Retain` before the stop, and now fails the first. |
| `checkReports` excuses reports on a restored image | Too broad. It accepts any `checksum-mismatch` on that image, also for blocks unchanged since the backup, and `old-disk` on both nodes and all volumes. The content checks are unchanged. | The image is read before and after the restore. A report may cover only blocks that differ, and earlier reports of the same cause and node, and must predate in-sync. An emptied disk permits none. `TestReportsOfARestoreMustCoverOnlyOutdatedBlocks`, and the planted faults `equal-blocks-reported-as-old` and `old-disk-blames-no-node`. |
| `kill-and-old-image-*` | Verify runs before the images are checked, so it can repair a write that resync omitted. Nothing makes the restored node serve reads first; a switchover would. | Every restore now checks the images at in-sync, switches over and reads the working set. Commit df235e5 failed that 2 times in 160 faults, and 2 times in 23 with power loss. One of those showed only as a report 7 ms after in-sync, because the stale blocks were repaired before the images were read. |
| `old-image-*` | Strict, but it checks nothing with a single volume. | A single volume is a named image. `TestEveryVolumeCountHasANamedImageToRestore` |
| The refactorings and the simulator's new scenarios | Nothing is weakened. | None needed |

With these checks, the disk faults and `peer-restart-and-old-image-*`, commit 93525a5 passed 1,500 faults of 67 kinds with simulated
power loss (seed 90401, 32 pairs, 6.7 million writes).

## A refused switchover on two cores

With the whole test suite on two cores, `TestEveryFaultKeepsThePromises` failed on 0.2.1: a switchover of `old-disk-primary` was refused, because the
primary did not drain and reach two checkpoints within 3 s. The machine was starved: storing one term had taken 0.65 s. The pair stayed in sync, with its roles.
That made the test a speed limit, which no promise states. It now tries that one refusal up to five times. The switchover must still succeed, and the same checks follow.
A second model accepted that, with a cost: an intermittent hang of the drain would now show only in `faults.log`, and the logs do not prove that this drain finished.
The retry is gone in 0.3: the drain and the sync of a switchover may now each take as long as a working disk may.
