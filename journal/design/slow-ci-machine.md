# `test/servers` on a slower CI machine

`TestOneVMRunsWithEveryWriteAfterAFaultInAMigration` and `TestBackupsOfAWritingGuestAcrossAMigrationAndAFailover` failed on a slower CI machine, where the package took 257 s instead of 72 s.
Their messages were cut off. The witness had logged reads of 100 to 190 ms. **So the cause below is the one that reproduces both failures, and is not proven to be theirs.** No run showed a lost write or a wrong backup.

## Method

`TMPDIR` was ext4 on a loop device, whose file a FUSE program served with delays and stalls. The tests had 5 CPUs.

| Storage and load | The two tests (7 cases in a round) |
|---|---|
| tmpfs, up to 14 cases at once | 21 of 21 passed |
| A slow disk, at times with stalls of up to 4 s, on which a case took 3 to 10 times as long | Two failed, 4 and 5 below, both once the witness needed over a second. 23 passed |
| A fast disk that stalls for up to 9 s, every 6 to 15 s | 10 of 14 failed, in both tests: each at a migration |

## Findings

**1. The simulated disk silenced the primary (the test).** All nodes were built with the tag `powerloss`, although only two tests inject disk faults. Before each write, that disk reads the old content, synchronously and on the event loop.
During a stall, the primary's control loop was blocked in `pread` of the superblock. After `takeover_timeout` the peer closed the connection, and each running `vms migrate` failed with `EOF`.

| Two guests migrate in a loop, and the disk stalls for 6 s of every 13 | Failed commands |
|---|---|
| With the simulated disk | 7 of 9 |
| The same, with `/run` on tmpfs | 3 of 9 |
| The released program, with and without a journal, and with either `/run` | 0 of 38, and no missed heartbeat |

The tests now run the released program. The campaign has the same exposure, and passed beside stalls of 3 s.

**2. [O1290](../bugs/O1290-rollback-after-vms-stop-is-refused.md) (the product).** A rollback right after `vms stop` could be refused.

**3. [O1291](../bugs/O1291-switchover-returns-before-restart.md) (the product).** `switchover --restart-vms` could return early. Slow CPUs showed it, in another test.

**4. A wait restarted at each slow reply of the witness (the test).** `kill-daemon-of-destination` timed out while each guest had one process and had made over 60 further writes.

**5. A sole node was too slow (the environment).** After the failover, each flush waited for a witness whose syncs took up to 4 s, and the node suspended its guest whenever the lease ran out, as documented.
The guest made two of its three steps in 90 s.

## Decision

The fixes leave 5, which remains possible on any disk that 30 pairs and their witnesses share. So `make test` also runs the package on tmpfs, and three new cases have slow simulated disks.
[The changes of tests](test-changes-bug-round-servers.md) are listed for a second reader. A failure now prints the nodes' last warnings right after its assertion.

Rejected: an asynchronous read in the simulated disk, which would have to keep the order of operations, and would change what the campaign tests.

## Wrong guesses

- `/run` on the disk, with its mapped files. It caused no failure with the released program.
- A migration that never converges on slow CPUs, and the guest's crash of [S524](../bugs/S524-guest-oops-after-an-emulated-migration.md). Neither showed. S524 remains open, and can still fail these tests.

## After the changes

| Run | Result |
|---|---|
| The package on tmpfs, with 8, 14 and 12 tests at once, before the fix of O1291 | One failure in three runs: O1291 |
| The package on tmpfs with all fixes, 6 tests at once beside a full CI run | Passed. The three new cases have passed in 6 of 6 runs. The slow backups take 80 to 90 s, and are the longest test |
| The tests without a simulated disk, on a slow disk with 19 stalls of over 4 s | All passed. The two of `TestGuestsMigrateBackAndForthBesideLoad` ended only once the delays were removed: their load exceeded the disk's rate, and had queued for 500 s |
| `test/knownbugs`, 12 scripts at once. Their pairs were on tmpfs already | Each showed its bug in the first attempt |
