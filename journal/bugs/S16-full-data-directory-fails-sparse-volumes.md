# S16: a full data directory fails the writes of sparse volumes

**Found by** a model that wrote none of the code, on an earlier release. 0.4.0 had fixed it, and it is back since format 5. **State:** open.

**How it shows.** Both data directories are full. Writes to new regions of a sparse volume fail, although its image is on another file system with space.

**Cause.** A sparse volume's checksum pages are allocated at their first write. Once the cache is full of pages that cannot be stored, the volume's writes fail.
Thick and adopted volumes allocate their tables in advance.

**Expected failure in 0.6.0:** `S16-full-data-directory-fails-sparse-volume.py` in test/knownbugs.
