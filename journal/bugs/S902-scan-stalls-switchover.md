# S902: a switchover beside a scan held all guests for 13 s, and failed

**Fixed.** Found by a model that wrote none of the code.

It takes a scan that saturates the disk, such as `verify run`.

**Cause:** a switchover pauses the guests, and waits until a volume has no activity. The scan kept starting chunks, which count.

**Fix:** a scan starts no chunk while its volume is paused. The guests still wait for the chunks in flight, which took 5 s in the simulator on a disk of 1.3 MB/s.

**Test:** `TestSwitchoverDoesNotWaitForTheEndOfAScan`, which fails without the fix.
