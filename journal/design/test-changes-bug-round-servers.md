# Changes of `test/servers`

[The failures](slow-ci-machine.md) have the evidence. No timeout, load or seed of an existing test has changed.

| Test | Change | Reason |
|---|---|---|
| All | The nodes are the released program. Only the tests that inject a disk fault have the simulated disk, and `SetDiskFault` fails without one | It blocked the control loop on the real disk. No test here used its power loss. Its random delay of up to 4 ms for each sync is gone too |
| All | `make test` keeps their files on tmpfs | Over 30 pairs, witnesses and `/run` directories shared one disk. **Lost:** CI no longer migrates a guest on a real disk with direct I/O. `go test ./test/servers` and `bench/migration.sh` still do |
| `TestOneVMRunsWithEveryWriteAfterAFaultInAMigrationOnSlowDisks`, `TestBackupsOfAWritingGuestOnSlowDisks` | New: two of the six cases, and the same history with 5 backups, on disks that delay each operation by up to 40 ms | They keep slow storage covered, with the same checks. The witness's disk is not slow |
| `requireOneWriterOfEachVolume` | Its ten writes need both nodes in sync in one term with one primary, but no longer a witness that answers at each poll | One slow read of the witness restarted the count. The test still ends only once either node could take over, and neither has a problem |
| `TestBackupsOfAWritingGuestAcrossAMigrationAndAFailover` | It waits until the pair can fail over before it powers node a off | By reading: no takeover is promised otherwise |
| The steps of a migration | They fail at once, with the command's error, if `vms migrate` has ended | They showed only a timeout, 90 s later |
| The checks of consoles | The same patterns, but a failure prints only the matching line | It printed whole consoles |

## The second reader

A model that wrote none of them read every change of an existing test from bbcee094 to 9e22779b, also those in [the other list](test-changes-bug-round-flaky.md). No timeout is longer, and no failing test is repeated.
It found three changes **looser,** and judged each justified:

- `requireOneWriterOfEachVolume` tolerates lapses of the witness during its ten writes, and checks the health at the end.
- `test/servers` no longer has a real disk, or the default jitter of its syncs. Three cases with a slow disk partly make up for that.
- The backup test's `AwaitInSync` avoids a takeover that is not promised.

Two changes were in neither list. `TestWorkersFollowTheLoad` expects four workers instead of three, by [the new policy](main-job-on-disks.md). S655's expected failure on real processes has only unit and simulator tests as its successors.
