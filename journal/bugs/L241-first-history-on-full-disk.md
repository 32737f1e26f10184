# L241: a volume's first client history is not stored on a full disk

**Found by** a model that tested the history of clients. It is what the fix of [L238](L238-client-history-on-full-disk.md) left. **State:** fixed in 0.5.0.

**How it shows.** Both data directories are full when a thick volume has its first VM, or its first device stop since the upgrade. The VM is saved, a second VM writes, and both nodes reboot cleanly.
The stale save is admitted, and overwrites a flushed block.

**Cause.** On a full file system, `WriteMirroredFile` can overwrite only an existing file, and `clients/ID` is created at the first stop, not with the volume. So the history exists only in memory.

**No fix was tried.** The finder's diagnosis suggests creating the history's files with the volume, and at the upgrade.

**Expected failure.** `L241-first-history-on-full-disk.py`. Its control boots a VM once before the disks fill.

**On Btrfs.** A model that tested the last fixes showed the same result with existing files, in 5 of 6 runs: the overwrite that [S173](S173-device-stops-drain-reserve.md) introduced needs space on a copy-on-write file system. Both disks were full, and both nodes lost power. That variant has no expected failure.

**Closed in 0.5.0,** by [tokens](../design/tokens.md). The save ID is an entry of the preallocated log, and a write waits until it is cleared. Tests: `TestFullDisksLetNoWritePassASaveID` in `test/simulation/attachments`, and `TestSaveOnFullDisksIsStaleAfterAWriteAndAReboot` in `test/e2e`, on ext4. Btrfs was not tried.
