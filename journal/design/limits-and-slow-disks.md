# Limits, slow disks and full disks

All figures are from single runs on a shared 32-vCPU AMD EPYC VM under other load.

## Where a request is throttled

A limit could wait before admission or after it. After it, waiting requests would hold pool buffers, count towards the
I/O hold timeout, and need a bound of their own. Before it, the front ends' existing back pressure does all that, so only this was built.
The cost is that requests in the guest's ring are invisible: at depth 32 and 2,000 IOPS the guest saw 16 ms, and `top` 1.3 ms.

The token bucket may go into debt, so a request larger than the burst passes. Lowering a rate scales the debt: otherwise one large
zeroing at the old rate would stop the volume for minutes at the new one.

| Limit, over 5 s with a burst of 100 ms | vhost-user | NBD |
|---|---|---|
| 2,000 IOPS | 9,998 writes | 9,994 |
| 50 MiB/s in 64 KiB writes (4,000 expected) | 4,000 | 4,000 |

The earlier statistics read the clock twice and used three atomics: 118 ns, and only with metrics on. With plain counters and the loop's turn time,
a request through both wrappers takes 26.5 ns against 9.8 ns for a bare null device. That misses the goal of a few nanoseconds.

## What counts as progress

With 1,280 writes queued on a disk of 200 IOPS, each waits 6.5 s. The rule "an operation is older than `disk_timeout`" restarted all 40 VMs.

| Option | Problem |
|---|---|
| Any completion of the same volume | In a FIFO queue a volume's 32 requests finish together, and then none for 6.4 s |
| Any completion on the node | Reads hide a frozen file system, and healthy devices hide a hung one |
| Completion of an operation at least half as old as the oldest (chosen) | A disk that is very slow but moving is never excluded; `status` warns |

The first two were rejected by reasoning, not built. With the third, the same load ran at 197 writes/s with no exclusion.

## Zeroing

Splitting at the front ends would have made a 100 GB discard thousands of replicated requests, each charged to the IOPS limit. The
store splits it instead, into steps of about 10 ms, since only there is the cost known. Zeroing 4 GiB at 400 MB/s then took 10.7 s, with no exclusion.

For a thick volume, writing zeros would make each `fstrim` write the whole free space. `FALLOC_FL_ZERO_RANGE` keeps the space and
costs nothing, but leaves unwritten extents. Without a write-zeroes command, reading first and overwriting only non-zero
blocks allocates nothing. `BLKDISCARD` would also free space, but the copies could then differ.

## A full disk

Each attempt to rejoin stalled guests for the 0.8 s of ENOSPC retries: 10 stalls in 30 s. Back-off alone only spaces them. Skipping
the retries while the disk is still full removes them: the longest stall in those 30 s was 0.05 s.

A full node then still could not rejoin after the guest had discarded everything, because the sparse volume's log had to grow to record the
discard. Metadata files now take space from the shared reserve. Logs have since become preallocated, but checksum tables still grow.

## A frozen disk

`status` hung because the control loop wrote the superblock by AIO, and `io_submit` waits on a frozen file system even with `RWF_NOWAIT`.
Its files now use threads.

## The stall scripts and their tests

On a real pair, over 5 s, limits of 2,000 IOPS and of 50 MiB/s gave 2,000.2 writes/s and 50.0 MiB/s through both front ends (a137c38).

The reproduction scripts exit with 0 on 8ebcf02 or 10eff10, except for these:

| Script | Exit | Why |
|---|---|---|
| S24 | 2 | The machine refuses `choom -n -1000`, for lack of `CAP_SYS_RESOURCE`. Only the unit file's setting is tested |
| S20 | 0, 1 and 0 | It compares its last rate with its best, which varied from 2,000 to 11,800 a second on a busy machine. In the third run, of 1.15 million failures, the rate began at 4,710 and ended at 4,153, and the state file had 839 bytes |
| S12, secondary lost | 1 | It requires the state `resyncing`. It exits with 0 if it first waits until the pair can fail over |
| S12, rack | 2 | Its set-up replaces 4 TB of images, which the nodes must read first. It exits with 0 on partitions of 2 GiB |

| Row | Test, without its prefix |
|---|---|
| S01 | StuckLinkExcludesSecondaryAlthoughHeartbeatsArrive |
| S02 | DeepQueueOnSlowDiskIsNoStall, SlowZeroingShortensItsSteps |
| S03 | CrashAfterLargeTrimLeavesLittleToCompare |
| S04 | DiskFillsUp, DiskThatIsStillFullIsNotRetried |
| S05 | BlockedOrClosedLogStopsNeitherNodeNorWitness, WhollyDifferentDisk |
| S06 | ScanYieldsOnSlowDisk |
| S07 | EightStalledClientsDelayNobody |
| S08 | MisalignedStreamRunsConcurrently |
| S12 | PairSurvivesLossOfNodeSoonAfterOutage |
| S13 | CleanRestartFailsNoNBDRequest |
| S14 | LeaseIsRenewedAtSlowWitness |
| S15 | SlowRestartOfPrimaryCausesNoFailover |
| S16 | ReservedMetadataGrowsOnFullFileSystem |
| S17 | ScatteredResyncBesideGuestsIsNoLongerThanTheOutage |
| S18 | DeepNestingIsRefusedBeforeItIsParsed, OnlySmallRegularFileIsRead, SizesMustFitInMemory |
| S19 | PairWithLargeDirtySetRejoins |
| S20 | CostOfRepeatedFailuresIsBounded |
| S21 | UnreadableImageAfterKillDuringLargeSyncLetsReplicaStart |
| S22 | SoleNodeWithFailingDiskServesUndamagedBlocks |
| S23 | MappedPagesStayBelowTheLimitAndKeepTheirContent |
| S24 | NodeIsSparedByOOMKiller |
| S25 | RequestsBeyondTheAdvertisedSegmentCountComplete |
| S26 | ReadOfLargeBlankDeviceShowsProgressAndLetsPeerTakeOver |
| S27 | PrimaryServesItsOtherVolumesIfOneImageCannotBeOpened |
| S28 | LargeZeroingWaitsInsteadOfOtherRequests |
| S29 | ForcedPromotionCompletesHeldRequests |
