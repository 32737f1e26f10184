# Changed and deleted tests: changed extents and snapshots

| Test | Change | Reason |
|---|---|---|
| `K20-discard-fails-snapshot.py`, `S90-alternating-zeroings-fail-snapshot.py` | Deleted | Both pass now. `TestLongDiscardFailsSnapshotOnlyIfOtherRequestsWait`, `TestSlowCopiesKeepADefaultSnapshot` and `TestQueuedZeroingsShareOneMaxDelay/two_clients_alternate` have their histories |
| `S50-queued-writes-wait-for-snapshot.py` | Passes `--max-delay 2s` | That was the default. It is still an expected failure |
| `TestQueuedZeroingsShareOneMaxDelay` | Sets the options of an explicit `--max-delay`, and each read takes 5 ms | Copies have twice the depth, so two clients ended before twice the limit, which the test requires them to exceed |
| The snapshot's other unit tests | `DefaultMaxDelay` is `defaultMaxScratchDelay` | The same 2 s. The fixture has the new defaults |
| `TestInterruptedCreationLeavesNoSnapshot` | Creates with `Track`, and checks the bitmaps too | |
| `runRandomFaults`, `TestRandomFaultsBesideOutdatedReplica` | Split, so that the random backups share their faults | They draw the same values |

**Second reader,** a model that wrote none of this: confirmed, from the deleted scripts, the differences and a run of the snapshot's tests.
The replacements have the scripts' histories in simulated time, and also check the snapshot's content. No test now discards on a slow image with real processes.
The split of the random faults keeps the order of the draws.
