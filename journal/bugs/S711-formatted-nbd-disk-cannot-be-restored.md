# S711: a VM with LUKS or qcow2 on an NBD volume could be neither restored nor migrated

**Fixed.** Found by a model that wrote none of the code.

The destination failed with "Could not read encryption header", or at its L1 table. A save of such a VM was therefore useless.

**Cause:** a read beyond the first block before `Load` counted as a start without save IDs. Those drivers read their metadata when they open the volume.

**Fix:** a process whose command line selects one of them may read its NBD disks before `Load`. Every other VM keeps the strict rule, as do an unlisted user and a volume under `allow-restore`.

**Tests:** `TestDomainWithQCOW2OnAVolumeMigrates` and `TestOnlyAFormatDriverReadsBeyondTheFirstBlockBeforeLoad`.

**Cost:** if such a VM was saved without the object and is restored with it, it reads the present volume until its first write fences it. Nothing shows the end of QEMU's start, so those reads cannot be told apart. No shipped hook does such a restore.
