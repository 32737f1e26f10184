# Tests changed with the wiring of tokens

| Test | Change | Reason |
|---|---|---|
| All of `control/clienthistory`; `attachment`'s `stop_history_test.go`, `first_write_test.go` and `forwarded_reboot_test.go`; `metrics`' write gate | Deleted | Their code and files are gone |
| `TestRestoredVMIsAdmittedOnlyWithoutALaterWrite`, `TestSavesAtEqualPositionsAreDistinguished`, `TestStaleSaveIsRefusedIfItsGuestRunsBeforeTheQueueStarts` | Deleted | Nothing compares positions. `test/simulation/attachments/bugs_test.go` has their histories |
| `TestForwardedClientIsFencedWhateverItsProcess`, `TestForwardedReaderThatHasDetachedLeavesTheNameUsable` | Deleted | A client behind a proxy always needs a URI |
| The tests of saved VMs in `test/attach` | QEMU gets the `dbus-vmstate` object. The refusal has another text, and nothing waits for a history | A restore without the object is refused |
| `TestQEMUBehindAProxyIsFencedByAFailover`, `TestCopyBehindAProxyDoesNotContinueWithALaterSnapshot` | The client gets its name from `volume attach`, or from the refusal | The same |
| `TestQEMUBehindAProxyIsFencedAfterTheLossOfItsNodesDisk` | The same. The case of a client that has exited is gone | A new client needs a new URI in either case |
| `TestHeldWriteOfEndedSessionPrecedesLaterRead` | The writer attaches before writes are held, and the reader's handshake may wait. The read must now also be pending for 1 s | A new token needs a durable entry. The check of the data is the same |
| The scripts of L51, L151, L237, L241, L242, K14, L153, S174 and S175, and `S93-hidden-reader-blocks-vm.py` | Deleted | Each bug's file names the Go tests with its history |
| `O31-old-save-misses-resize.py` | Only the save without save IDs remains, and runs `volume allow-restore` | The other two cases are fixed |
| `S91-save-during-boot.py` | QEMU gets the `dbus-vmstate` object | A restore without it is refused |
