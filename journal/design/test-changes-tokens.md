# Tests changed with the wiring of tokens

| Test | Change | Reason |
|---|---|---|
| All of `control/clienthistory`; `attachment`'s `stop_history_test.go`, `first_write_test.go` and `forwarded_reboot_test.go`; `metrics`' write gate | Deleted | Their code and files are gone |
| `TestRestoredVMIsAdmittedOnlyWithoutALaterWrite`, `TestSavesAtEqualPositionsAreDistinguished`, `TestStaleSaveIsRefusedIfItsGuestRunsBeforeTheQueueStarts` | Deleted | Nothing compares positions. `test/simulation/attachments/bugs_test.go` has their histories |
| `TestForwardedClientIsFencedWhateverItsProcess`, `TestForwardedReaderThatHasDetachedLeavesTheNameUsable` | Deleted | A client behind a proxy always needs a URI |
| The tests of saved VMs in `test/attach` | QEMU gets the `dbus-vmstate` object. The refusal has another text, and nothing waits for a history | A restore without the object is refused |
| `TestQEMUBehindAProxyIsFencedByAFailover`, `TestCopyBehindAProxyDoesNotContinueWithALaterSnapshot` | The client gets its name from `volume attach`, or from the refusal | The same |
| `TestQEMUBehindAProxyIsFencedAfterTheLossOfItsNodesDisk` | The same. The case of a client that has exited is gone | A new client needs a new URI in either case |
