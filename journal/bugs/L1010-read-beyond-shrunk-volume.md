# L1010: a client could read beyond a volume that a forced promotion had shrunk

**Found by** a model that wrote none of the code, as a lead, and then reproduced on real processes. **State:** fixed. 0.5.0 has it.

**How it showed.** Node a grew a volume alone, and an NBD tool opened it. Node b was promoted by force, with the earlier size. After a rejoin and `switchover --role-only`, the tool's read at 900 MiB of that 16 MiB volume succeeded.
That range is not part of the volume, and neither node has initialized it.

**Cause.** An NBD connection checks the size that it has negotiated. Forwarded requests were checked against the primary's size too, and local ones were not.

**Fix.** A local request beyond the size takes the path of forwarded ones, and fails there.

**Test.** `TestRequestOutsideTheExportsFails` now sends that request on both nodes.
