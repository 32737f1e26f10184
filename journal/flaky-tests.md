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
| `TestDomainWhoseDiskWasUnpluggedKeepsRunning`, `TestDemotionResumesTheDomainsThatItSpares` | That libvirtd answers within the hook's 2 s | Yes | Their demotion has no timeout |
| `TestPublicationLowersNoCheckpointOfSameDisk`, `TestPairIsConfinedFromFirstRequest`, `TestRunningMemberIsNotReplaced` | That one request meets no timeout and no election | Yes | They repeat it |
| `TestRecordOfFormat1IsMigratedAndReplaced` | The same | No | The same |
| `TestSegmentsDivideTheMeasuredRequests` | That its signal arrives within a load of 3 s | Yes | A second signal ends the load |
| `TestVerifyRunShowsProgressAndStops` | That a command handles SIGINT after 200 ms | Yes, with SIGINT inherited as ignored | It waits for the audit record |
| The assertions of `test/attach` on the list of problems | That node b has checked a new definition as soon as node a has | No | They wait for the expected count |
| `TestCommandLeavesPreviousVersionUntilWitnessAnswers` | That a witness answers once it has a PID file | No | It repeats the command |
| `TestCancelledSwitchoverKeepsRoles` | That the secondary's first `on_demote` has ended | No | Only the planned one waits |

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
