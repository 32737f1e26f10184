# L56: clone passes sample

**Found by** a model that tested the manual's limits. **State:** see the last paragraph.

**How it showed.** A clone of an image, with data of its own outside a 4 MiB sample, was taken for the image and overwritten.

**Cause.** The sample decided, and the repair went on when the quarantine was full.

**Fix.** A sample suffices only where a reboot or an upgrade explains the change of the medium. A disk that was attached anew within one boot, and another file of the image's name, are read in full before they are used.
After a reboot, no repair destroys a clone's data either, since it [waits for the quarantine](L55-repair-with-full-quarantine.md).

A file whose change time differs from that of the node's clean stop is read in full after a reboot too.

**Cost.** A node reads such an image before it starts, for example after a logical volume was activated again, or after its data directory was copied. `accept-image` skips that.

**What remains.** After a reboot, a device has no change token, and after a crash neither has a file. Such a clone that passes the sample is not refused, and a guest's write replaces its block unread. The kernel then shows nothing that tells it from the image, and reading every image before each boot's start would prolong an outage by hours.

**Tests.** `TestCloneThatIsAttachedWithoutRebootIsReadInFull`, `TestCloneThatChangedSinceCleanStopIsReadInFull`.

**Expected failure.** `L56-clone-passes-sample.py` kills b and reboots it with such a clone, and a guest then writes its 320 MiB. Without the reboot, nothing is lost.

**The remainder is an assumption** of [the rule of identity](../design/image-identity.md): after a reboot, a disk with the recorded identity is the image. That now includes a file that has changed since a clean stop, and repairs no longer wait for room to keep a clone's data. Within one boot a clone is refused, whatever it holds. Tests: `TestCloneThatIsAttachedWithoutRebootIsRefused`, `TestDiskWithRecordedIdentityNeedsNoOperatorAfterReboot`.

**Open,** by the verdict of an audit by a model that wrote none of the code. Only an exact clone is ambiguous. 0.4.0 refused an unrelated disk with the recorded identity, and read a file that had changed since a clean stop. A sample before the first write would do that again.

**Expected failure in 0.6.0:** `L56-clone-is-overwritten-after-reboot.py` in test/knownbugs.
