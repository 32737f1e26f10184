# L91: a repeated adoption reverted the primary's image

**Found by** a model that tested the fixes of L33 and L34.

**How it showed.** An adoption was cancelled, and the VM ran on the original image again. The repeated command succeeded, and had reverted every changed block that the first attempt had copied.
The opposite was left from L34: an origin that was overwritten in place overwrote the peer wherever it had no checksum yet.

**Cause.** Nothing noticed a write in place. With a checksum, it was taken for damage and repaired from the peer. Without one, it was taken for the adopted content.

**Fix.** An adoption never writes to its origin, and copies only blocks that match a stored checksum.

- With a peer, each attempt first reads the whole origin, stores the missing checksums durably, and compares the others. Until then, no resync touches the volume.
- The catalog holds the change token of a regular file. It is compared before and after that pass, and after the copy.
- A mismatch, another token or a truncation sets `is_origin_replaced`, so the way out is that of L34: delete the volume, and adopt it again.

**Cost.** With a peer, the origin is read twice, and the progress starts again for the copy. A `chmod`, `chown` or rename of the file during an unfinished adoption counts as a change, and so does damage.
One more field in the catalog.

**Tests.** `TestRepeatedAdoptionRefusesChangedOrigin` and `TestOriginThatChangesDuringAdoptionIsNoSource` in `test/simulation`.
`TestCancelledAdoptionOverwritesNothingFurther` now slows the target's writes. Its copy had been slow only because the pacer still yielded to the guests, and the first pass now uses up that time.

**Rejected.**

- Dropping the checksums at a repetition. Damage or zeros on the origin would then overwrite the peer.
- The change token of a block device. It changes at a reboot, and with writes to other logical volumes of the same disk.
- Polling the cancellation every 10 ms, to keep that test unchanged. Its whole copy could take less.

**What remains.** On a block device, or a file system without fine change times, a write only to blocks that the first pass has never read is taken for the adopted content.
No stored evidence separates it from a write before the command. A write to a device's block after its copy is damage, as after the adoption.

**The remainder is an assumption:** only twindisk writes to the images. A device is open with `O_EXCL` and QEMU's locks from the start of its adoption, as it was before, so only a writer that ignores both gets through. Test: `TestDeviceIsOpenedExclusively`.
