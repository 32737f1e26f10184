# L93: the upgrade from 0.2.1 repaired damage on a crashed secondary with no report

**Found by** a model that tested the fix of L70. **State:** fixed.

**How it showed.** The secondary of 0.2.1 had crashed with a marked region, and the primary got the runbook's SIGKILL. A damaged block of that region on the secondary was repaired, and its bytes were kept, but no report named it.

**Cause.** A dirty block without an unconfirmed checksum counted as a known write, which explains any content on the peer. But the conversion makes the whole region dirty, and the sole node confirms each block that matches.

**Fix.** It counts as a write only if its content differs from the peer's last known one.

**Test.** The case "a dirty block with the other's last content is no such write" of `TestDecideOnEvidenceOfEarlierFormats` fails without the fix. The finder's script passes.
