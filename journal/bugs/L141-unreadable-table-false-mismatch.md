# L141: a read error of the checksum table caused a false `checksum-mismatch`

**Found by** the simulator (`TestRandomFaultsWithDamagedChecksumFiles`, seed 908001519 with `-min-storage-faults 3`, on 68d94d3).

**How it showed.** A power loss undid an unflushed write on one node, and reads of both its checksum files failed during the resync. The block was copied correctly, but reported as damage.

**Cause.** An uncertain write without a checksum in the table counted as the trace of a failed sync, which erases that checksum. An unreadable table gives no checksum either.

**Fix.** Only a table that was read shows a failed sync (`hasErasedSum`). The report of a dropped write had the same mistake.

**Cost.** While the table is unreadable, a write that a failed sync has dropped is copied without a report.

**Test.** The case "An unreadable table does not make a write that a power loss has undone a failed sync" in `decisions.txt`.
