# Tests that failed on a busy machine

A flaky test had made CI refuse a whole submission. A model read the real-time tests that were new since 009fd02, and ran the test binaries
repeatedly on 8 cores at a load average of 130 to 300, beside `fsync` load. In most runs of the packages under `test/`, a seccomp filter failed each `io_setup`, as when `fs.aio-max-nr` is used up.
In the later runs, random processes were also paused for 50 to 700 ms.

## Faults of the product

| Fault | How it showed | Fix and test |
|---|---|---|
| A witness member that stopped before its goroutine had called `Serve` returned with its peer port still open | `TestFirstStartIgnoresTokenOfMemberThatWasEmptiedSince` restarts members in one process, and once got `address already in use` | `close` closes the listener. `TestCloseReleasesThePortBeforeServe` |
| `volume complete` read the witness once, with 1 s for the connection and the reply, although nodes allow a slow witness 5 s | By reading. With the witness paused for 2.5 s, the command refused before the fix, and got its answer after it | It repeats the read once, which costs 5 s more beside a silent witness. `TestWitnessReadOfOfflineCommandIsRepeatedOnce` |

## Faults of tests

| Test | It assumed | Failed in these runs | Now |
|---|---|---|---|
| `TestBusyFileLeavesQueueSlotsForOthers`, `TestIdleFileIsServedWhileOthersHoldEverySlot` | A free AIO context | Always without one | They wait for one |
| `TestDataPathDoesNotAllocate` | That it ends before the periodic residency check has allocated 200 objects | Yes | It ends that check first |
| `TestRunningNBDVMThatTheNodeDoesNotKnowIsNotWaiting` | That no other process is a domain named `web`. `test/e2e` has one | Yes | A unique name |
| `TestDomainWhoseDiskWasUnpluggedKeepsRunning`, `TestDemotionResumesTheDomainsThatItSpares` | That libvirtd answers within the hook's 2 s | Yes | Their demotion enforces no timeout, but must request 2 s |
| `TestPublicationLowersNoCheckpointOfSameDisk`, `TestPairIsConfinedFromFirstRequest`, `TestRunningMemberIsNotReplaced` | That one request meets no timeout and no election | Yes | They repeat it, the first only after a timeout or `Unavailable` |
| `TestRecordOfFormat1IsMigratedAndReplaced` | The same | No | It repeats the request |
| `TestSegmentsDivideTheMeasuredRequests` | That its signal arrives within a load of 3 s | Yes | A second signal ends the load |
| `TestVerifyRunShowsProgressAndStops` | That a command handles SIGINT after 200 ms | Yes, with SIGINT inherited as ignored | It waits for the audit record |
| The assertions of `test/attach` on the list of problems | That node b has checked a new definition as soon as node a has | No | They wait for the end of that problem, and require the count of the others at once |
| `TestCommandLeavesPreviousVersionUntilWitnessAnswers` | That a witness answers once it has a PID file | No | It repeats the command only after the refusal without a witness, with an unchanged image |
| `TestCancelledSwitchoverKeepsRoles` | That the secondary's first `on_demote` has ended | No | Only the planned one waits |

## A second review

Another model reviewed these changes, and showed with planted faults that four of them accepted too much: an error after a failed comparison of checkpoints, a query timeout of 1 ms,
a false problem for 60 s, and a `volume complete` that fails after its write. The table above shows the repaired tests, each of which fails with its planted fault.

It also found these races by reading. None was reproduced.

| Test | It assumed | Now |
|---|---|---|
| `TestSavedVMIsCheckedAfterASwitchoverOrAReboot` | That both nodes store the history within the node's own wait of 1 s | It waits for the files. `TestFirstWriteSendsTheStaleMarkBeforeItProceeds` and `TestWaitUntilSharedWaitsForThePeerAndTheFile` cover the node's wait, which no test of the real programs does any more |
| `TestFailedSwitchoverRestartsEachVMOfASharedVolume` | That the pair is in sync after `volume create` | It waits for that |
| `TestWholeWriteResolvesUndecidedReportDurably` | That the exclusion ends while a write is held | It waits for the exclusion |
| `TestRelatedFileBesideRestoredMetadataWaitsForQuarantine` | That the file is reported once the pair is in sync | It waits for the first report |
| `TestWriteThatResolvesUndecidedReportOutlastsOutage` | That no stall of 2 s excludes a node | Its `peer_timeout` is 10 s |

Two suspects needed no change. `restartPrimary` has a `takeover_timeout` of a minute. In `TestSegmentsDivideTheMeasuredRequests`, the runtime hands SIGUSR2 to every channel before the next signal, so the guest handles both in order.

## What remains

Each of these failed once, and is unchanged, since a fix would loosen its limit or change its workload.

| Test | Cause |
|---|---|
| `TestUnresponsiveMemberIsSkipped` | Two reads of one client timed out, beside the pauses |
| `TestMemberWithEmptyDiskMustBeReplaced` | No answer for a minute, beside the pauses. The three members had needed over 30 s to become ready |
| `TestDomainsStopWhileLibvirtIsStuck` | libvirtd got `EPERM` for the killed QEMU's process ID, which another user's process had probably reused. `pid_max` was 32,768 |
| `TestLibvirtHook` | A QEMU was still stopped after the resumption, probably by one of the pauses |
| The expected failures L151 and L194 | Each needed a second of its three attempts. L151's guest missed 220 s, and L194's probe probably preceded the end of the first rewrite |

Four tests of `internal/guest` still inject their fault into a load of 3 s. None of them failed.

`scripts/run-tests.sh` now runs four packages at once instead of six, which had used up `fs.aio-max-nr`. An expected failure has five attempts to show its bug instead of three.

## The bug round after 0.5.0

A model traced each failure below. [The changes of tests](test-changes-bug-round-flaky.md) are listed for a second reader.

### Known at the start

| Test | Cause | Fix |
|---|---|---|
| `TestBackupsOfALinuxGuest` | The test. The backup had passed its checks, and a guest had mounted the restored volume. The last `e2fsck` then read node b's raw image before the write-back of that guest's unmount | It waits for the write-back. With a write-back delay of 1 s, 2 of 2 runs failed before with CI's message, and 0 of 2 afterwards |
| `TestSwitchoverRestartsOnlyTheVMsThatRan` | The product | [O821](../bugs/O821-switchover-misses-vm-that-just-ended.md) |
| `TestPackagedDemo` | The load generator | [S822](../bugs/S822-abandoned-attaches-starve-client.md). The demo already waited for `WouldTakeOver` before its kill |
| `MakePrimary`, and two other switchovers | The product | [S960](../bugs/S960-one-slow-witness-call-refuses-switchover.md), and beside it [O961](../bugs/O961-switchover-skips-migrations.md) |
| `TestSlowThresholdListsSlowerRequests` | By reading, the test: on used images, a torn read of QEMU counts as data that was never written | New images. Not reproduced |
| `TestOverwritesTakeNoThread` | By reading, `fs.aio-max-nr` | It waits for a context. Not reproduced |
| `TestCampaignFindsADiskThatLosesWrites` | An unplanned takeover | A long `takeover_timeout`. Not reproduced |
| `TestBlankReplacementNode` | Probably a kill during an unplanned resync | It waits for the sync. Not reproduced |
| `TestForcedPromotionRestartsTheVMsThatItFences` | The product | Already fixed: [S500](../bugs/S500-fenced-vm-counts-as-current.md) |
| `TestCommandsOnThePrimaryApplyToForwardedClients`, `TestConnectionFloodsLeaveGuestsRunning`, `TestOfflineVolumeOfRunningVMIsNotDeleted` | The tests | Already fixed |
| Two tests of late images (O820), and `failing-syncs-primary` (S305) | The outdated replica | That has been deleted |
| The four under "What remains" | Three needed injected pauses, and one a reused process ID | Unchanged |

### New failures

| Test | Failed | Cause | Fix |
|---|---|---|---|
| `TestPairRejoinsWithEverySecondBlockDirty` | Once in the repeated runs, once in CI, then 4 of 4 | The product | [S963](../bugs/S963-fragmented-resync-ends-slowly.md) |
| `TestImport` | Once, with delays | The product | [O962](../bugs/O962-repeated-import-is-refused.md) |
| `TestCommandsThatNeedNoDaemonAreAudited` | Once | The order of a map, since `volume complete` checks more | A fixed order, and no takeover. 8 of 8 passed |
| `TestCampaignFindsADiskThatLosesWrites` | 1 of 2, on a slow disk | The product reported the planted fault first, probably through continuous verify, and the campaign waited for a status without problems | That wait accepts problems. A pause of 15 s after the fault did not reproduce it in 6 runs on tmpfs |
| `TestFaultsHaveNoDataRace` | Once | A refused switchover. Its logs were deleted, so it is unknown whether S960 or an unplanned exclusion caused it | Both are handled |
| `TestEveryFaultKeepsThePromises`, in `second-fault-on-rejoin-primary` | Once | Overload: six pairs shared 6 CPUs with three other packages, and heartbeats kept missing their 500 ms | None. The campaign then ran without other packages |
| `TestVersionIsThatOfTheChangelogAndThePackage` | Twice | The changelog was ahead of the version for a while | The version was raised |

### Limits of the machine

A node on a disk takes 1,024 of the 65,536 of `fs.aio-max-nr`, and one on tmpfs none. So CI, which runs one package at a time on a disk, leaves room, and a node without a context uses threads.
No failure pointed to loop devices, `/dev/shm`, ports or the files of an earlier run. `pid_max` is 32,768, so a reused process ID remains possible.

### Counts

The runs had 6 CPUs, on a machine with a load average of 90 to 210, and the code changed between them. **No package has had five runs on the final code.**

| Runs | Result |
|---|---|
| Whole packages in random order, on four commits | 6 of 205 failed, all listed above. Of the packages under `test/`, each that ran had one to three runs, and `storecontract` none |
| 11 system packages once, with a write-back delay of 400 ms and each release of a connection delayed by 100 ms | Only `TestImport` failed |
| 37 new tests of the system packages, three times each with those delays | None failed |
| CI at fe645a2f, beside other load | Failed after 1,464 s: S963, and five other tests, which were not traced here |

### Full CI runs

| Commit | Result | Failures and their causes |
|---|---|---|
| fe645a2f | Failed after 1,464 s, beside other load | `TestPairRejoinsWithEverySecondBlockDirty`: S963. `TestRandomImageFailures` and `TestRandomBackupsBesideFailedImage`: reads beside a failing image, which e305d535 and its neighbors had fixed meanwhile. `TestRandomLossOfMetadataOnBothNodes`: the check predated L748. The fault point `clean-stop-with-incomplete-image`: its test no longer met it after L1000. `TestSoleNodeServesOnceRebootedWitnessIsConfirmed`: the audit records of O753 were in the compared output |
| 71c87acb, only the simulator and the fault points | Failed | `TestPromotionServesNoBlockWhoseChecksumIsLost`: since S652 [its set-up](test-changes-bug-round-commands.md) could miss its state |
| fce70ab2 | Failed | `TestBlockHistories`: [O1110](../bugs/O1110-repeat-overtakes-its-report.md). `TestDegradedPairWaitsForConfirmationAtEmptiedWitness`: the repair of the test above had dropped the command's warnings from the output |
| 63f84316 | Passed in 966 s | |
| 63f84316 | Passed in 884 s | |
| 63f84316, on a slower CI machine | Failed after 1,248 s, before the linters | `TestFleetStatusHasUsageOfRunningPair`: [the test](#the-usage-in-fleet-status). `TestOneVMRunsWithEveryWriteAfterAFaultInAMigration` and `TestBackupsOfAWritingGuestAcrossAMigrationAndAFailover`: [their own entry](slow-ci-machine.md) |
| d3acb78f, with the new schedule | Passed in 1,205 s, beside other work on all CPUs | |

Each change of the core gives every seed another schedule. So a scripted test whose outcome depends on a race fails only after some unrelated commit, as two of these did.

## After the refusal of 63f84316

### The usage in `fleet status`

`TestFleetStatusHasUsageOfRunningPair` saw 0 promised bytes beside a positive write latency. **The test was wrong.** The latency is the higher one of the two nodes' reports, and the space is that of the node
with less to spare. Each node measures its space every second and reports every 5 s, so node b's report could still predate the volumes. Normally node a's is then chosen, since it promises 128 MiB more.
But the tests share `/dev/shm`, and if another one frees more than that between the two reports, node b seems fuller.

With node b's measurement delayed, and a file of 2 GiB removed after the start, 3 of 3 runs failed with CI's message. With the wait for both reports, 0 of 3 did.
A first attempt *created* that file instead, and reproduced nothing. That run's output lacks the reports themselves, so the match rests on the message.

`--fits` is thus as old as the documented reports, and never mixes the free space of one with the promises of another. The reference now says that it can overlook a new volume.

### The search for the next failure

A model read most of the real-time tests that are new since a9d18a25. It found one kind of race: five assertions required a log record right after a reply, although a goroutine writes the log.
None of them failed in any run. They now use `WaitForLogText`.

The runs had 4 CPUs and 4 to 10 tests at once, mostly at a load average of 75 to 180. Temporary patches added random delays.

| Slowdown | Packages | Result |
|---|---|---|
| Goroutine starts up to 200 ms, syncs and the log's writer 150 ms, publications 400 ms, the space measurement 800 ms, a loop's turn 40 ms | 14 under `test/`, `cmd/twindisk`, `packaging/hooks` and `internal/witness/server`, once each | All passed |
| Twice those delays, and also of the peer's messages, a client's release, hooks and the test's own steps | `api`, `backup`, `chains`, `forwarding`, `operations` and `volumes`, once each | All passed |
| The same | `verify` | Four tests failed, because the patch slept on the control loop for each of hundreds of notifications, and the node was rightly excluded. With at most one such sleep in 300 ms, all passed, and so did `e2e` |
| 8 ms on average for each sync | `campaign` and `race`, on tmpfs | Both passed |
| A disk that stalls for 3 s about every 23 s, or 6 s about every 36 s | `campaign` and `race`, once with each | All passed. The campaign took 610 s and 973 s with 4 pairs, against 413 s in the row above |
| The lowest priority, beside the campaign | The 67 other unit packages, three times each | All passed |
| None | The new tests on btrfs and ext4, 15 to 20 times each | All passed |

One run of a package says little about a failure that comes once in a hundred. The test above passed under these delays too, since it also needed a change of the shared free space.

### The schedule

| Change | Reason |
|---|---|
| The linters run beside the simulator, at a low priority | They ran alone at the end, and the refused run had not even reached them |
| So do the compilation of the tests and `test/pairtest`, which builds five variants and five releases | About 5 minutes of CPU time, with warm dependencies, ran in bursts beside tests with real timeouts, and held their slots |
| The unit packages run four at a time after the system packages, the slowest first | They took 350 s in all, mostly waiting, in two slots |
| `test/servers` runs on tmpfs | [Its changes](test-changes-bug-round-servers.md) |
| Each phase prints its end, and a failed CI ends with a summary | A viewer may show only the start and the end of the output |

From the packages' durations, the gain should be about 200 s on the slower one. In the run of d3acb78f, the phases ended after 390, 996 and 1,196 s.
A third slot for system packages was rejected: the campaign, at 525 s on that machine, would bound the gain to about a minute, at the cost of more contention.

### The run on an idle machine

90ef8f57 passed in 779 s. Its phases ended after 149, 617 and 770 s.
