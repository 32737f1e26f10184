# S1031: no volume could be created in a compressed btrfs directory

**Fixed,** and never released. Found by a model that wrote none of the code, when it tried to break the fix of [S802](S802-full-btrfs-stops-every-volume.md).

A new file inherits `chattr +c` or `+m` from its directory, and btrfs then refuses `FS_NOCOW_FL` with EINVAL. **Fix:** the inherited flags are cleared first.

**Test:** `TestOverwritesSucceedOnFullBtrfs` now uses such a directory, and fails without the fix.
