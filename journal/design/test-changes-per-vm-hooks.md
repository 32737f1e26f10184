# Tests that changed with per-VM hooks

| Test | Change | Reason |
|---|---|---|
| The tests in `test/attach` with `enableCheck` or `countChecks` | Their `on_check` hides its features. `waitForChecks` asks for the checks instead of awaiting them | They keep their histories and checks, for users' own hooks. `test/servers` has the shipped ones |
| `TestKillOfAPausedVMIsACrash`, `O04-paused-vm-killed-without-daemon.py` | Ported to `TestExitReasonIsKnownWithoutTheDaemon`, for both hooks | The hook tells the reason, and the node reads no exit status. **With a user's own `on_check`, that kill now counts as a power-off** |
| `O114-failed-switchover-starts-powered-off-reader.py` | Ported to `TestFailedSwitchoverLeavesAPoweredOffReaderOff` | The bug is fixed |
| `K21-vms-of-one-user-share-volumes.py`, `TestUserReachesOnlyTheVolumesOfItsVM`, `TestPolicyAllows` | The script is ported to the test, which now requires the refusal of an unlisted user's second process, and reads as a listed user | They demanded the leak |
| `TestSavedVMOnNBDIsRestoredOnlyOverItsOwnContent` | A restore without the object fails to start. One with the object and no saved IDs is added, and must not write | The node refuses it earlier |
| `TestRunningVMIgnoresAVhostDiskAddedToItsDefinition` | Requires the state `running` after one check, instead of no problem after two | Stricter |
| `TestOwnersAreListedWithoutADaemon`, `TestDemotionKillsTheStartOfAVM`, `TestHostsAreCompared` | Use the new names and types | |
| Three tests of `test/e2e/host_test.go` | No longer wait for `on_promote`, and format the volume before they define the VM | A promotion runs no hook, and a definition is started by itself |
| `O87-upgrade-forgets-idle-reader.py` | Ported to `TestDefinedDomainWithAHotPluggedDiskIsSuspendedAlthoughTheNodeDoesNotKnowIt` | The bug is fixed. The test gives the hook no list of processes, instead of running the upgrade |
