# O66: moving a volume of 0.3.0 with a long name changes its serial number

**Found by** a model that tested the fixes on the clients' side. **State:** fixed.

**How it shows.** `customer-10234-server` has the serial number `customer-10234-serve`, and a digest after its import under the same name. The guest's `/dev/disk/by-id` path changes.

**Cause.** The fix for [O14](O14-equal-serial-numbers.md) gives each new long name a digest, and an import does not learn the source's serial number.

**Rejected.** With a digest only for the second of two names that begin alike, the order of the imports would decide, and a guest's path could lead to its other disk. Undoing O14 does the same. A fix needs an option or a protocol that carries the serial number.

**Fix.** A volume can be created with a serial number, which its catalog entry stores. `volume list` shows the one that guests see, and the runbook passes it to `volume import --serial`.
A backup stores it too, and a restore under the same name applies it. NBD has no field for a serial number, so an import cannot learn it from its source: without the option, a long name still gets a digest.

**Tests.** `TestMovedVolumeKeepsItsSerialNumber` replaces the expected failure. It has the same source (0.3.0) and name, and Linux guests read the number on both pairs, on the new one after a switchover.
It differs in passing `--serial`. `TestRestoreKeepsSerialNumberOnlyUnderTheSameName` covers backups.

**Second reader,** a model that wrote none of this: confirmed, by reading. The new test is stricter, since real guests read the number. The deleted script would still fail, because it passes no `--serial`, but the runbook's move does.
