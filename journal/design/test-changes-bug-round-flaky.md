# Tests changed for failures in CI

[The list of failures](flaky-tests.md#the-bug-round-after-050) has the evidence. No load, seed or check has been reduced.

| Test | Change | Reason |
|---|---|---|
| `TestBackupsOfALinuxGuest` | It waits for complete images and compares them, before `e2fsck` reads node b's | The raw image lacks a small write for 50 ms after its acknowledgement |
| `TestSlowThresholdListsSlowerRequests` | Its second run has new images | `--allow-torn-sectors` explains a torn sector only by zeros and by this run's writes |
| `TestOverwritesTakeNoThread` | It waits for an AIO context, as its neighbours do | Other processes can use up `fs.aio-max-nr` |
| `TestCampaignFindsADiskThatLosesWrites` | Its pair has a `takeover_timeout` of 2 minutes | It plants a fault in the secondary, and expects the rule that this breaks. No other campaign test changes |
| `TestBlankReplacementNode` | It waits until the pair is in sync before each kill | It expects a report of every block, which a resync would take for missed writes |
| The campaign's `switchOver` | It waits until the pair is in sync. It is repeated only if it was refused before its start, and the pair has left the sync or its term | A busy machine excludes a node after 500 ms, and the refusal is then right. The campaign's other commands already did this, after any error |
| `TestCampaignFindsADiskThatLosesWrites` | Its waits for an in-sync pair accept a status with problems | The product's continuous verify can report the planted fault first, and that problem never ends. The checkers must still find the same violation |
| `TestCommandsThatNeedNoDaemonAreAudited` | Its commands have a fixed order, and its pair delays the takeover | It ranged over a map. `volume complete` now rightly fails after `accept-image`, and for an excluded node |
| `TestFleetStatusHasUsageOfRunningPair` | It also waits until each node's report counts both volumes. Its assertions are unchanged | The nodes report independently, every 5 s |
| `TestGuestThatIgnoresThePowerButtonDoesNotPreventASwitchover`, one assertion each in `test/attach/name_reuse_test.go`, `test/attach/fencing_test.go` and `test/e2e/hooks_test.go`, and `TestWhollyDifferentDisk` | They wait for the log record that they required at once | A node writes its log asynchronously, and promises no order between a record and a reply |
