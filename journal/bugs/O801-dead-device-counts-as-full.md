# O801: a dead device was called full and damaged

**Fixed.** Found by a model that wrote none of the code, on 0.5.0.

Linux fails a write beyond a device's capacity with ENOSPC, which `status` called a full disk. Each read returned zeros, and was reported as a `checksum-mismatch`.

The cause, the fix and the test are those of [L800](L800-dead-device-acknowledges-discards.md).
