# L92: `import` succeeded with a mixture if another host wrote the source

**Found by** a model that tested the fix of L43. **State:** fixed.

**How it showed.** The source was on a FUSE file system or a shared block device, and was rewritten from the other side during the copy. The import exited with 0.

**Cause.** The kernel grants a lease on a FUSE file that holds off only local writers, and L43's fix trusted it. For a device, the second reading came from the page cache that the first had filled.

**Fix.** No lease is trusted. Every source is compared with the volume after the copy, and its cached pages are dropped first.

**Cost.** Every import reads its source twice.

**Test.** `TestFileThatChangesDespiteItsLeaseLeavesTheImportUnfinished` in `internal/importer` fails without the fix. Only the finder's script covers the page cache. It passes in both variants.
