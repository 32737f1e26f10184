# L724: a migrated VM with a read-only disk did not own its other volumes

**Found by** a model that wrote none of the code. **State:** fixed. 0.5.0 has it.

**How it showed.** After `vms migrate` of a paused VM, `volume delete` deleted its root volume, and `qemu-io` could write to it.

**Cause.** The supervisor claims for an idle VM once all its grants are unopposed. The grant of a read-only disk is never reported, and so never unopposed.

**Fix.** Only the loaded grants count, also for choosing the one that starts the claim. Since [L690](L690-delete-ignores-forwarded-reader.md), a VM that has yet to claim also prevents a deletion.

**Test.** `TestIdleRestoredVMClaimsItsVolumeBesideAReadOnlyDisk` fails without the fix.

**Left as it is.** A saved source whose destination has claimed and exited claims only at its next request. A tool may write before that, and the source is then killed, which loses no acknowledged write.
