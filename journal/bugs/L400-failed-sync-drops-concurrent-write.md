# L400: a failed sync dropped a concurrent write, which was acknowledged

**Fixed,** and never released.

A durable write to a hole ran as `pwrite` and `fdatasync`, outside the inode's lock. If another caller's sync failed between the two and dropped the device's cache, the write's own sync succeeded.
A sole node then acknowledged a write that no image had. A disk whose single syncs fail reproduced that within 8 rounds.

Counting the failed syncs is not enough, because the failing call may return after the successful one.
**The rule:** such a write, and a `Sync`, succeed only after every sync and durable write of the file that was in flight beside them has ended. If one has failed, the write is repeated (`platform/store/confirmer.go`).

`TestDurableWriteIsRepeatedAfterFailureOfConcurrentSync` has the history. An overwrite with `RWF_DSYNC` still relies on the kernel's result alone, and a failed sync of another file on the same device is not noticed.
