# L103: `import` succeeded with a tail of zeros if the source was truncated during the copy

**Found by** a model that tested the fix of L92. **State:** fixed.

**How it showed.** A source of 256 MiB was cut to 200 MiB during the copy, from another host or after the lease had ended. The import exited with 0.

**Cause.** QEMU reads beyond the end of a file as zeros, in the copy and in the comparison alike. The length was checked only before the copy.

**Fix.** After the comparison, the file must have the length that it had at first.

**Test.** `TestFileThatIsTruncatedDuringTheCopyLeavesTheImportUnfinished` in `internal/importer` fails without the fix. The finder's script passes for raw and qcow2.
