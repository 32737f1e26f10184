# A named image that is restored without its metadata

The probes that this page describes were replaced by [unchecked images](unchecked-images.md).

## Problem

A named device, such as an LVM volume, can be restored from a snapshot while the metadata on another disk stays current. The
checkpoint number then exposes nothing, and the start-up sample passes, since most blocks match. The node counted as in sync
until verify reached the stale blocks, up to a day later. If its peer died first, those writes were lost.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A marker in the image | Rejected: images are raw, and adopted ones have no spare byte |
| Inode, change time or disk sequence number | Rejected: a block device has none that a restore changes and a reboot keeps |
| Compare a named image in full after each restart | Rejected: hours without failover after each upgrade |
| **Check recently written blocks** | Any restore that loses data reverts the latest write that is not dirty, so a few such blocks suffice |

The blocks are sampled at each checkpoint, so a write costs nothing. Older samples are thinned rather than dropped, since a long degraded
period makes the newest ones dirty. Two mismatches are required, so that one damaged block cannot stop a sole node. Images in the data
directory are not checked: they are restored together with the metadata, and damage there should be reported with its own cause.

## A wrong guess

The first version took probes from any source. To look for false alarms, a build probed every image in `TestRandomFaults`, and panicked
at one mismatch. Seed 6108 of 4,000 did: the source had received a write and crashed before storing its intent bit, so it vouched for a block that
the target had rightly overwritten. Probes now come only from a source that has tracked every write. Seeds 5,001 to 13,000 then had no mismatch.

## The sample was not enough

In 0.2.0 a restored image passed in 3 of 80 kills. `TestRestoredImage*` in `test/simulation` reproduces three causes.

| Cause | Change |
|---|---|
| The state file stores the in-doubt set as dirty, and is rarely written. After a kill it covers the hot blocks, which are also the probes, and the target skipped those | The target excuses no probe. A source that has tracked every write knows all that may differ |
| One mismatch passed | One from the peer makes the disk old. One at start-up makes the written zones dirty, so damage still stops no sole node |
| No usable probe passed. The sample was lossy, and also held blocks that a resync had only compared | The last write of each zone is kept, and only real writes count. Zones written after the newest probe are compared |

| Option | Verdict |
|---|---|
| Keep the stored dirty set exact | Not built: a synced write per volume and checkpoint, and the source's set is exact already |
| Compare in full whenever no probe is usable | Not built: a guest that overwrites its working set during an outage would cause it every time |
| Keep the probes' checksums from before the outage | Not built: it needs a lookup before each overwrite, and fails for blocks that were in doubt |
| **The last write of each zone, in order** | It is complete in 64 KiB per volume. Recording runs at the checkpoint, for named images only, at about 8 ns per write (`BenchmarkRecordLastWrite`, on a busy machine) |

A crash makes the last writes of the suspect regions unknown. At first they stayed so, and a later resync from that node compared those
regions whenever all newer writes were dirty. The source now sends its list to the target. Each row is 300 kills and clean stops of one node
with intact images, under the campaign's load. The named volume has 32 MiB, and all guests together write 8 MiB.

| Build | Disks marked as old | Resyncs that covered the whole named volume | Largest resync |
|---|---|---|---|
| 0.2.0 | 0 | 0 | 8 MiB |
| Zones, with simulated power loss | 0 | 35 | 36 MiB |
| Zones and the source's list, with simulated power loss | 0 | 0 | 8 MiB |

With `--extents 256 --volume-size 256MiB`, the median, 90th percentile and largest resync were 3.9, 36 and 84 MiB, against 4.0, 36 and 85 MiB for 0.2.0.
In 120 restarts of a pair with one node of 0.2.0, no disk was marked as old. A build that probed every image in `TestRandomFaults`, and panicked
at one mismatch, did not panic in seeds 10,001 to 30,000.

With detection required at the moment the pair is in sync, 0 of 200 `kill-and-old-image-*` and 0 of 200 `old-image-*` faults passed
unnoticed; 0.2.0 had missed 2 of 120 kills. An earlier run of 240 had no miss, but two switchovers timed out while the overloaded machine
stalled the campaign's proxies for 12 s.

## A tie-break after both nodes crash: built and removed

After both nodes crash, the primary wins the tie, so its restored image overwrites the good copy (20 of 20 trials). Commit 12a3aaa stored up to 64
checksums at each checkpoint, and preferred the node that still matched more of them. That missed 0 of 400 restores of a backup that was 8 s old, and 57 of
284 that were 3 s old. But a block that fails such a checksum can be newer as well as older, and that lost writes which the plain rule keeps:

- A restored **secondary** won if its backup lacked only the writes of the last two checkpoints, whatever its age. A reviewing model reproduced that in the simulator.
- With no restore at all, a secondary that had failed a sync won against an intact primary (campaign seed 90522, commit 826424b). The primary had seen
  a link's reset before the secondary's report of the failure, so both had the same rank. That it lost the tie by holding newer writes is inferred.

A rule that loses a write without any mistake by an operator is worse than the gap that it closes, so it was removed. The race between the reset and the report
remains. It is harmless while the primary wins ties, and a secondary always reads a failed primary's report, because only its control connection ends its session.
