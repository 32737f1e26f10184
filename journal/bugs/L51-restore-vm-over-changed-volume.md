# L51: restore vm over changed volume

**Found by** a model that tested the manual's limits. **State:** see the last paragraph.

**How it showed.** A saved VM that was restored after another VM had written its volume overwrote those writes.

**Cause.** The node admitted the restored VM as a new one.

**Fix.** The node counts each volume's writes in the run directory, and records the count and the queues' positions whenever a VM stops its device. A new VM whose queue does not start at 0 is a restored one.
It is admitted if its positions are those of a stop with the current count. Without a recorded stop, it is admitted until the first write of the term.

**Cost.** One atomic addition for each write. A save is refused once the role has moved away and back, even if nothing was written, and also after the disk was restored from a backup.

**Tests.** `TestRestoredGuestSeesAResizeAndIsRefusedAfterAWrite`, `TestRestoredVMIsAdmittedOnlyWithoutALaterWrite`.

**Wrong guess.** The dirty log does not show a save: QEMU starts none for a paused VM.

**Across a reboot or a promotion.** The record is volatile and local, so writes before those went unnoticed. Now each stop also enters a history that both nodes store, and is marked as stale by the first write after it.
A restored VM that matches only stale stops is refused. The history only ever adds refusals that a write justifies, so a lost or damaged one refuses no valid save, and the nodes merge theirs by union.
That first write waits up to 1 s for the file's sync and for the peer. Every write costs one more atomic load. `TestSavedVMIsCheckedAfterASwitchoverOrAReboot` shows it.

**Failed attempts.** The first version polled the write count every 100 ms, and the second sent the mark at once without waiting. A kill of the primary just after a tool's write beat the first in 1 of 1 runs, and the second in 1 of 6. With the wait, it did in 0 of 8.
The catalog was rejected as the store, without a trial: every boot of a VM would change its generation, and make a checkpoint.

**Left.** A save that precedes the volume's latest 64 stops, or the upgrade, is checked only against the writes of the current boot and term. So is one whose mark a crash has erased after that timeout, or whose volume had no history yet when the disk filled up.
On NBD, a restored VM sends the same messages as one that boots.

**Two histories on NBD.** A VM writes and is saved. A second one boots, writes and is saved. Then a third QEMU restores either the first save, which must be refused, or the second, which must be admitted.
A save sends the flush and the `NBD_CMD_DISC` of any exit, NBD has no state that enters a save, and libvirt passes the file as a descriptor after `-incoming defer`. So the node sees the same messages and arguments in both.

**Expected failure.** `L51-restored-nbd-vm.py` restores a Linux guest on NBD, which overwrites a later VM's block. On vhost-user it does not.

**Closed in 0.5.0,** by [tokens](../design/tokens.md). A save carries each volume's save ID, on both protocols, and the first later write clears it in the log. A save without IDs is refused until `volume allow-restore`. Tests: `TestSaveIsStaleHoweverManyVMsHaveStoppedSince` in `test/simulation/attachments`; `TestSavedVMOnNBDIsRestoredOnlyOverItsOwnContent` and `TestHiddenVMIsRestoredOnlyWithSaveIDsOrPermission` in `test/attach`. Two cases became assumptions of the manual: a saved VM behind a proxy, and one that has neither the object nor a command line that the node sees.

**Review of those two,** by a model that did not write the change, with QEMU 7.2.

| Case | Verdict |
|---|---|
| Behind a proxy | Class 3. A boot and a stale restore present the same URI and send the same messages. A `Load` arrives from a process that has no volume, as from any VM on other storage |
| Hidden, without the object | Refuted as stated: only the first queue was judged, and a guest that had used only its second overwrote a later block. With every queue at index 0 modulo 65,536, it is class 3 |

Twelve variants of L151, L242, S174 and S175 passed. Three more admitted a stale save, and are fixed: a visible QEMU with a URI, `loadvm` without the object, and `allow-restore` for only one of two volumes.
The first fix for `loadvm` judged each queue alone, and passed one that continued beside one at 0.

**Open** for those two cases, since a policy could end them: a URI of `volume attach` could end with its client's orderly close, and a hidden hypervisor without the object could be refused. Neither was tried.

**Expected failure in 0.6.0:** `L51-stale-save-behind-proxy.py` in test/knownbugs.
