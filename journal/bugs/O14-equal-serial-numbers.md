# O14: equal serial numbers

**Found by** a model that tested an earlier release. **State:** fixed.

**How it showed.** Two volumes whose names agreed in 20 bytes had one serial number, so a guest could mount the wrong one.

**Cause.** The serial number was the first 20 bytes of the name.

**Fix.** A new volume with a longer name gets its first 11 bytes, `+` and a digest of the whole name. An existing volume keeps its serial number unless another has the same.
Both then get the new form, and the catalog stores that before one of them is deleted.

**Cost.** An existing volume with a long name gets another serial number if it is created again, as for a restore.

**Test.** `TestSerialNumbersAreDistinctAndStable`.

**Rejected.** A digest only for the second of two such volumes would let the order of a restore swap the disks.
