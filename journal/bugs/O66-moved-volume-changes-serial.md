# O66: moving a volume of 0.3.0 with a long name changes its serial number

**Found by** a model that tested the fixes on the clients' side. **State:** open. The runbook warns of it.

**How it shows.** `customer-10234-server` has the serial number `customer-10234-serve`, and a digest after its import under the same name. The guest's `/dev/disk/by-id` path changes.

**Cause.** The fix for [O14](O14-equal-serial-numbers.md) gives each new long name a digest, and an import does not learn the source's serial number.

**Rejected.** With a digest only for the second of two names that begin alike, the order of the imports would decide, and a guest's path could lead to its other disk. Undoing O14 does the same. A fix needs an option or a protocol that carries the serial number.

**Expected failure.** `O66-moved-volume-changes-serial.py` shows it. A short name keeps its serial number.
