# Tests that forwarding has changed

| Test | Change | Reason |
|---|---|---|
| `attachment`: `TestReconnectingClientIsFencedByANewTermOrVolume`, `TestOtherClientsAreNotFenced`, `TestVMExcludesOtherWriters`, `TestOwnerThatDoesNotReconnectLosesTheVolumeForGood`, `TestDetachedVMResumesUntilAnotherAttaches`, `TestVhostClientThatHasLostItsVolumeIsNoNewVM`, `TestClosingAnotherConnectionDoesNotEndTheFencing`, `TestToolThatOnlyReadsDoesNotFenceDetachedVM`, `TestDetachedVMStaysFencedIfAnotherClientMayHaveWritten` | Ported to `holder/attach_test.go`, on the real arbiter and gate | `attachment.Registry` is deleted. A client that has closed its disk now loses it at another's write, and no longer at another's open |
| `attachment`: `TestDetachedVMIsRefusedWhileToolIsConnected` | Deleted | A claim waits for the tool's started writes, and then replaces it |
| `attachment`: `TestHiddenHypervisorKeepsItsVolumeBeforeItsFirstWrite`, `TestVMNeedsQualifiedNameOfReusedName` | Deleted | The holder does not distinguish a hidden VM, and `test/attach/name_reuse_test.go` has the second |
| `attachment`: `TestStampSufficesWithoutRecord`, `TestRecordIsLoadedOnceItCanBeMapped`; `vhostuser`: `TestStampSufficesWithoutAttachmentRecord` | Deleted | A client whose token is lost never gets another, which `TestVhostReconnectionNeverGetsANewToken` checks. The one record is mapped at the start, or that fails |
| `attachment`: `TestVMOfFormat1KeepsItsVolume` | Deleted | Only VMs of format 4 outlast the upgrade, since earlier formats need a full read |
| `attachment`: the tests of displaced VMs, users, stop requests, reader disks, NBD starts and attach times | Deleted | `vmhistory` has replaced that record |
| `vhostuser`, `throttle`, `test/qemuvm` | `test/granttest` admits the front ends | They have no node |
| `holder`: `TestGrantEndsWithTheLastOrderlyClose`, `TestLoadNeedsTheSameVolumes` | A closed vhost-user disk is reported as detached; one message differs | The VM may reconnect |
| `test/attach`: `failOverAndBack`, `TestHiddenProcessesWriteOnlyWithACurrentURI`, `TestQEMUBehindAProxyIsFencedAfterTheLossOfItsNodesDisk` | `switchover --restart-vms` | Without hooks, a plain one keeps the clients |
| `test/e2e`: `TestDiskFillsUp/*/primary`, `TestStatusNamesFullDisk` | The write on the full primary must now succeed, and its client continues | It is forwarded |
| `test/volumes`: `TestLimitsSurviveFailoverAndRestart` | The secondary's `top` must show the limits | It serves volumes |
| `simulation/attachments`: `TestToolsShareATokenUntilAVMReplacesThem` | The fenced tool's last write may fail with any error | The holder now refuses its reconnection, as the daemon always did |
| `simulation`: `TestStatusNamesSlowDiskThatMakesProgress` | Runs with `RequiresPeer` | Otherwise that disk is now excluded |
| `knownbugs`: `K20-slow-disk-is-not-excluded.py` | Deleted | Fixed. `TestSlowDiskIsNamedAndExcludedAndRarelyTriesToRejoin` replaces it |
| `simulation/attachments`: `TestVMsOutliveTheirNodesFailedDisk` | The log fails too | A failed image now stays within its volume |
